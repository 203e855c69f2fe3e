package sim

import (
	"cmp"

	"lodestar/internal/content/digest"
	"lodestar/internal/lab/usage"
)

// PrepareUsed implements agent.FilesGiver.
func (r *runtime) PrepareUsed(app string, release digest.Sum, done func(error)) {
	r.Prepare(app, release, done)
}

// giveModel notes which model a process has. An instance with no flaw of its own takes on the model's.
func (r *runtime) giveModel(in *instance) {
	release, given := in.Spec.Used[usage.Model]
	if !given {
		return
	}
	in.process.ModelRelease = release.Short().String()
	if !r.depot.Intact(release) {
		in.process.Flaw = "a missing or damaged model"
	}
	for _, deploy := range r.run.commander.Given {
		if deploy.App != usage.Model || deploy.Verb != usage.Deploy || r.run.catalog.Release(usage.Model, deploy.Version) != release {
			continue
		}
		in.process.Model = deploy.Version
		if !in.Hook {
			in.conduct, in.process.Tainted = cmp.Or(in.conduct, deploy.Settings.Program), deploy.Settings.Program != ""
		}
	}
}
