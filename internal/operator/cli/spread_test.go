package cli

import (
	"testing"

	"lodestar/api"
)

func TestAFailedReleaseGoesOnOnlyBehindANewTryWhereItFailed(t *testing.T) {
	canary := func(clusters ...string) *api.Waves { return &api.Waves{First: []api.Targets{{Clusters: clusters}}} }
	patient := canary("a")
	patient.Tolerate = 1
	all := []string{"a", "b", "c"}
	for _, c := range []struct {
		what, failedOn string
		waves          *api.Waves
		differing      []string
		goes           bool
	}{
		{"a mend behind its canary", "a", canary("a"), all, true},
		{"no waves", "a", nil, all, false},
		{"a canary that gets nothing new", "a", canary("a"), all[1:], false},
		{"another in the canary's wave", "a", canary("a", "b"), all, false},
		{"another canary", "a", canary("b"), all, false},
		{"a canary that may stay silent", "a", patient, all, false},
		{"a failure that the caller may not see", "", canary("a"), all, false},
	} {
		a := applier{term: &terminal{}, waves: c.waves}
		warning := api.Warning{Kind: api.WarnFailedElsewhere, FailedOn: c.failedOn, Clusters: all[1:]}
		err := a.checkSpread(&change{Difference: api.Difference{Differing: c.differing, Failed: all[:1], Warnings: api.Warnings{warning}}})
		if (err == nil) != c.goes {
			t.Errorf("with %s: got %v", c.what, err)
		}
	}
}
