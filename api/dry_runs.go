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
