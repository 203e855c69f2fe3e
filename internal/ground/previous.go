package ground

import (
	"lodestar/internal/content/patch/version"
)

// patchFormat is the newest that a site is sure to read. A wiped node runs its installed package until
// it has been upgraded, and an upgrade is not encrypted. That may be release 1.0 on a relay that has not reported.
func patchFormat(reported version.Number, encrypted bool) version.Number {
	switch {
	case !encrypted && reported <= version.First:
		return version.First
	case !encrypted:
		return version.Second
	}
	return version.Fourth
}
