package known

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestar/internal/protocol/message"
)

// Value is a site's value and those of some apps.
//
// Generations, hooks and purges bear the ground's numbers, which no loss in the cluster resets.
// Homes, runs, restarts, controls, voters and rosters are the cluster's own choices, ordered by
// counts that begin again when the keepers forget them. So a declaration ends every earlier choice:
// a disk that returns from before it could otherwise outrank what has been chosen since.
type Value struct {
	Site *Site          `cbor:"1,keyasint,omitempty"`
	Apps map[string]App `cbor:"2,keyasint,omitempty"`
	// Declared is the declaration under which its choices were made.
	Declared uint64 `cbor:"3,keyasint,omitempty"`
}

// Declaration is what a site remembers of its last one.
type Declaration struct {
	// Controls is the last change to them that the declaration knew of.
	Controls message.Change `cbor:"1,keyasint,omitzero"`
	// ByHand is set if a person has said that the silent keepers are gone.
	ByHand bool `cbor:"2,keyasint,omitempty"`
	// Holds has a holdLine for each that the person's declaration knew of.
	Holds string `cbor:"520,keyasint,omitempty"`
}

func holdLine(app, reason string) string { return fmt.Sprintf("\n%q %q\n", app, reason) }

// Knew reports whether a hold was in force at a declaration that was made by hand.
func (d Declaration) Knew(app, reason string) bool {
	return strings.Contains(d.Holds, holdLine(app, reason))
}

func (d Declaration) compare(o Declaration) int {
	return cmp.Or(d.Controls.Compare(o.Controls), oneIf(d.ByHand)-oneIf(o.ByHand), cmp.Compare(d.Holds, o.Holds))
}

// Under is what the value still says once a declaration has been made.
func (v Value) Under(declared uint64) Value {
	if v.Declared >= declared {
		return v
	}
	return v.restate(declared, App.Prohibitions, func(site *Site) {
		site.Rosters, site.Controls, site.Voters, site.Declaration = nil, Controls{}, Voters{}, Declaration{}
	})
}

// Prohibitions is the value without its choices. What is left says what has happened, and so can only bar a start.
func (a App) Prohibitions() App {
	a.Restart, a.Homes, a.Run, a.Worked = 0, Homes{}, Run{}, Worked{}
	return a
}

// Declare makes a declaration from all that the nodes in reach know. It keeps their choices, but
// for the homes: a replica may have moved since, so only the data's own tags can say where it is.
func (v Value) Declare(declared uint64, byHand bool) Value {
	return v.restate(max(declared, v.Declared+1), App.forgetHomes, func(site *Site) {
		site.Declaration = Declaration{Controls: site.Controls.Change(), ByHand: byHand}
		for _, app := range slices.Sorted(maps.Keys(site.Controls.Holds)) {
			if byHand {
				site.Declaration.Holds += holdLine(app, site.Controls.Holds[app])
			}
		}
	})
}

func (a App) forgetHomes() App {
	if len(a.Homes.Machines) > 0 || a.Homes.Revision > 0 && a.Floor.Generation > a.Purge {
		if !a.HomesForgotten() { // a purge may have ended the last search
			a.Homes.Sought = 0
		}
		a.Homes.Sought = max(a.Homes.Sought, len(a.Homes.Machines))
		a.Homes = a.Homes.Revise(Site{}, nil)
		a.Homes.Forgotten = max(a.Begun.Generation, a.Floor.Generation)
	}
	return a
}

func (v Value) restate(declared uint64, app func(App) App, site func(*Site)) Value {
	next := Value{Declared: declared, Apps: map[string]App{}}
	for name, value := range v.Apps {
		next.Apps[name] = app(value)
	}
	if v.Site != nil {
		next.Site = new(*v.Site)
		next.Site.Declared = declared
		site(next.Site)
	}
	return next
}

// LostHolds names the holds of a site's value from before this one's declaration, which
// that did not know of. They have ended without the crew's word.
func (s Site) LostHolds(before Site) (lost []message.Loss) {
	old, restated := before.Controls, s.Declaration.Controls
	if before.Declared >= s.Declared || old.Change().Compare(restated) <= 0 {
		return nil
	}
	for _, app := range slices.Sorted(maps.Keys(old.Holds)) {
		if s.Controls.Holds[app] != old.Holds[app] {
			text := fmt.Sprintf("the crew's hold (%s) was lost with the cluster's disks, and is no longer in force", old.Holds[app])
			lost = append(lost, message.Loss{Kind: message.LostHold, App: app, Text: text, Occasion: s.Declared})
		}
	}
	return lost
}
