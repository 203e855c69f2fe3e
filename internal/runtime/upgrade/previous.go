package upgrade

import (
	"fmt"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// This program runs beside release 25c844c and no older one. So a candidate that could come to
// meet 7496711 fails its own trial, before it has changed any data, and its judge takes the site back.

// tooEarly is short, since a judge quotes only the start of a candidate's last line.
func tooEarly(cause string) error {
	return fmt.Errorf("too early: %s; first install release 25c844c, restart, and run `lodestar levels raise --all`", cause)
}

// sentAsUpgrade is false for an installed program, since all of a fleet's may be replaced together.
func (u *Upgrader) sentAsUpgrade() bool {
	release, _, due := u.Due()
	return due && !release.IsZero()
}

// checkAdjacent is for a candidate. counts says whether the installed program counts starts, as 7496711 does not.
// A relay may keep that package, since it has no peers and any program reads its data.
func (u *Upgrader) checkAdjacent(site Site, kept level.Level, counts bool) error {
	switch {
	case !u.sentAsUpgrade(), site == OnRelay:
	case !counts:
		return tooEarly("the package is 7496711")
	case site == OnCluster && max(u.mu.state.Trial.Level, kept) < level.Previous:
		return tooEarly("this cluster is at level 1")
	}
	return nil
}

// CheckLevels fails a candidate if one of some sites is at the first level. It is for a relay and
// the ground, which know the levels only once they have read their data.
func (u *Upgrader) CheckLevels(sites ...message.Member) error {
	for _, site := range sites {
		if u.judge != nil && u.sentAsUpgrade() && site.Level < level.Previous {
			return tooEarly(site.Name + " is at level 1")
		}
	}
	return nil
}
