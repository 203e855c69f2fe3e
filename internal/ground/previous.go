package ground

import (
	"fmt"

	"lodestar/internal/content/patch/version"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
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

// checkSplicesVolumes refuses a hotfix of settings that release 4.0 would run with the new file's volumes. A cluster splices that spec itself.
func checkSplicesVolumes(fix hotfixed) error {
	if fix.level < level.Fifth && !fix.ofCode() && spec.MovesVolumes(fix.settings, fix.old) {
		return fmt.Errorf("the file has other volumes, and below level %v the hotfix could not leave that release its own", level.Fifth)
	}
	return nil
}

// mostSealed bounds the bytes of one deploy's sealed secrets. A replica of 4.0 refuses more by itself,
// while another saves them, and could not copy or back up their record.
func mostSealed(ground level.Level) int {
	if ground < level.Fifth {
		return 8 << 20
	}
	return 64 << 20
}
