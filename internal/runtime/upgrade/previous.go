package upgrade

import (
	"fmt"
	"strconv"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// This program runs beside release 2.0 and no older one. So a candidate that could come to
// meet 1.0 fails its own trial, and its judge takes the site back.

// tooEarly is short, since a judge quotes only the start of a candidate's last line.
func tooEarly(cause string) error {
	return fmt.Errorf("too early: %s; first install release 2.0, restart, and run `lodestar levels raise --all`", cause)
}

// installedLevel reads the installed program's word, which release 2.0 does not give.
func installedLevel(said string) level.Level {
	number, err := strconv.Atoi(said)
	if err != nil {
		return level.Previous
	}
	return level.Numbered(number)
}

// sentAsUpgrade is false for an installed program, since all of a fleet's may be replaced together.
func (u *Upgrader) sentAsUpgrade() bool {
	release, _, due := u.Due()
	return due && !release.IsZero()
}

// checkPackage is for a candidate. counts says whether the installed program counts starts, as 1.0 does not.
// A relay may keep that package, since it has no peers and any program reads its data.
func (u *Upgrader) checkPackage(site Site, counts bool) error {
	if u.sentAsUpgrade() && !site.Relay && !counts {
		return tooEarly("the package is 1.0")
	}
	return nil
}

// CheckLevels fails a candidate if one of some sites is at the first level.
func (u *Upgrader) CheckLevels(sites ...message.Member) error {
	for _, site := range sites {
		if u.judge != nil && u.sentAsUpgrade() && site.Level < level.Previous {
			return tooEarly(site.Name + " is at level 1")
		}
	}
	return nil
}
