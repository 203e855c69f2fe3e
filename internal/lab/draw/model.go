package draw

import "lodestar/internal/lab/usage"

// changeModel deploys the model, alone or in one change with its user, or takes it back.
func (c *commandDrawer) changeModel(kind string, user usage.Command) {
	model := user
	model.App = usage.Model
	if kind == "model-back" {
		model.Verb, model.LastGood = usage.Rollback, c.chance(0.3)
		c.add(pick(c.drawer, model, model, usage.Command{Verb: usage.Revert, App: usage.Model, Clusters: user.Clusters[:1], Crew: true}))
		return
	}
	model.Verb, model.Version, model.Leads = usage.Deploy, c.last[usage.Model].Version+1, kind == "with-model"
	model.Settings.Program = pick(c.drawer, "", "", "", "", usage.Fails, usage.Sick, usage.Leaks, usage.Errs)
	c.add(model)
	if model.Leads {
		c.deploy("deploy", user)
	}
}
