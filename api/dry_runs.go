package api

import "slices"

// InDryRun is the caller as a request that saves nothing takes it: a deployer wherever a grant allows dry runs.
func (c Caller) InDryRun() Caller {
	c.Grants = slices.Clone(c.Grants)
	for i, grant := range c.Grants {
		if grant.DryRuns && grant.Role == Viewer {
			c.Grants[i].Role = Deployer
		}
	}
	return c
}

// MayGuess reports whether the caller may learn if a value is an app's secret. Whoever can deploy there can have the app print it.
func (c Caller) MayGuess(app string, clusters []string) bool {
	c.Grants = slices.DeleteFunc(slices.Clone(c.Grants), func(grant Grant) bool { return grant.DryRuns })
	return c.Check(Deployer, app, clusters) == nil
}
