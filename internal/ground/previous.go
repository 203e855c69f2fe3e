package ground

import (
	"lodestar/api"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/level"
)

// patchFormat is the newest that a site is sure to read. A wiped node runs its installed package until
// it has been upgraded, and an upgrade is not encrypted. That may be release 1.0 on a relay that has not reported.
func patchFormat(reported version.Number, encrypted bool, site level.Level) version.Number {
	switch {
	case !encrypted && reported <= version.First:
		return version.First
	case !encrypted:
		return version.Second
	case site < level.Fourth:
		return version.Third
	}
	return version.Fourth
}

// adaptsCharts reports whether a site knows spec.Derived.Adapts. Release 3.1 would run such a generation otherwise, and so repeat its hooks and Jobs.
func adaptsCharts(site level.Level) bool { return site >= level.Fourth }

// runsLikeDocker reports whether a site knows spec.Derived.LikeDocker. One that went back to release 3.1 would run such a container otherwise.
func runsLikeDocker(site level.Level) bool { return site >= level.Fourth }

// checkKeepsOwnValues refuses what a replica of release 3.1 would store without its files, devices and fingerprints.
func checkKeepsOwnValues(fleet *ledger.Fleet, what string) *api.Error {
	return needFourth(fleet, what, fleet.Spec.Ground.Name)
}

// checkReadsTrees refuses a signature that release 3.1 would take for one of another release.
func checkReadsTrees(fleet *ledger.Fleet, clusters []string) *api.Error {
	return needFourth(fleet, "a signature of each cluster's own values", append([]string{fleet.Spec.Ground.Name}, clusters...)...)
}

func needFourth(fleet *ledger.Fleet, what string, sites ...string) *api.Error {
	for _, site := range sites {
		if has := fleet.Level(site); has < level.Fourth {
			return api.Errorf(api.Conflict, "%s needs level %v, and %s has level %v; upgrade it, and run `lodestar levels raise %[3]s`", what, level.Fourth, site, has)
		}
	}
	return nil
}
