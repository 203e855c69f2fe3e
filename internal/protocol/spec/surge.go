package spec

import "lodestar/internal/platform/yamlfile"

func (a App) checkSurge() error {
	const path = "spec.rollout.maxSurge"
	switch most := a.Rollout.MaxSurge; {
	case most == 0:
		return nil
	case most < Percent(100):
		return yamlfile.Field(path, "expected up to 100%%, not %v", most)
	case a.Stateful:
		return yamlfile.Field(path, "a stateful app has none, since two instances would write one replica's data")
	case a.Port != 0:
		return yamlfile.Field(path, "a successor starts on the same machine, so it cannot have a fixed port; drop port, and reach the app through needs or discover")
	case a.Resources.HasDevices():
		return yamlfile.Field(path, "a successor starts on the same machine, where the old instance still has the devices")
	case a.Job:
		return yamlfile.Field(path, "a job runs to its end on one machine, and has none")
	case a.Runtime == Kubernetes:
		return yamlfile.Field(path, "a kubernetes app says this in its manifests, with a Deployment's strategy")
	case a.Runtime == Self:
		return yamlfile.Field(path, "an upgrade of Lodestar has none, since a machine has one agent")
	}
	return nil
}
