package spec

import (
	"regexp"
	"slices"
	"strings"

	"lodestar/internal/platform/yamlfile"
)

// Lodestar upgrades itself as the app SelfApp, on the runtime Self. Its command
// names the new program, with $ARCH standing for each node's architecture.
const (
	SelfApp         = "lodestar"
	Self    Runtime = "lodestar"
)

// Label is the label of a machine that is set up for the runtime.
func (r Runtime) Label() string { return "runtime/" + string(r) }

var userAndGroup = regexp.MustCompile(`^[\w.$-]+(:[\w.$-]+)?$`)

// AsksForRoot reports whether a container's user is root. A container whose
// spec does not say so never runs as root, whatever its image calls that user.
func (a App) AsksForRoot() bool {
	name, _, _ := strings.Cut(a.User, ":")
	return name == "root" || name != "" && strings.Trim(name, "0") == ""
}

// Privilege says how the app could reach beyond what is its own, or is empty.
func (a App) Privilege() string {
	switch {
	case a.Runtime == Kubernetes:
		return "a kubernetes app has all the rights of the agents' kubeconfig"
	case a.AsksForRoot():
		return "a container's root is its machine's root"
	case len(HostVolumes(a)) > 0:
		return "a volume can be any of its machine's files"
	case len(a.Devices) > 0, slices.ContainsFunc(a.Overrides, func(o Override) bool { return len(o.Devices) > 0 }):
		return "a device can be its machine's disk"
	case len(a.Capabilities) > 0:
		return "a capability is a part of its machine's root"
	}
	return ""
}

// checkRuntime refuses the fields that the app's runtime would ignore.
func (a App) checkRuntime() error {
	switch {
	case a.User != "" && a.Runtime != Container:
		return yamlfile.Field("spec.user", "only a container chooses its user")
	case a.User != "" && !userAndGroup.MatchString(a.User):
		return yamlfile.Field("spec.user", "expected a name or number, such as app or 1000:1000, not %q", a.User)
	case a.Runtime != Kubernetes:
		return nil
	}
	for _, field := range []struct {
		name    string
		set     bool
		instead string
	}{
		{"command", len(a.Command) > 0, "a container's command"},
		{"replicas", a.Replicas != 1, "a workload's replicas"},
		{"health", a.Health.checks() > 0, "a readinessProbe"},
		{"hooks.beforeRollout", len(a.Hooks.BeforeRollout) > 0, "a Job or an init container"},
		{"port", a.Port != 0, "a Service"},
		{"resources", !a.Resources.IsZero(), "a container's resources"},
		{"stateful", a.Stateful, "a StatefulSet"},
		{"discover", len(a.Discover) > 0, "a Service"},
		{"files", len(a.Files) > 0, "a ConfigMap"},
		{"stop", a.Stop != Stop{}, "terminationGracePeriodSeconds"},
		{"volumes", len(a.Volumes) > 0, "a hostPath volume"},
		{"devices", len(a.Devices) > 0, "a device plugin's resource"},
		{"capabilities", len(a.Capabilities) > 0, "a securityContext"},
	} {
		if field.set {
			return yamlfile.Field("spec."+field.name, "a kubernetes app says this in its manifests, with %s", field.instead)
		}
	}
	return nil
}
