package ground

import (
	"lodestar/internal/content/patch/version"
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
