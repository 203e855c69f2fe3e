// Package place decides what runs on which machine. Nothing here does anything but compute.
//
// Want says what each machine should have, given a View of the site and one app. Moves
// turns that into the starts and stops that one Budget allows now. Rollouts, reverts,
// healing, drains and holds differ only in what Want returns.
package place

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// View is all that the leader knows of a site and of one app there, at one moment.
type View struct {
	Site
	*App
	*Clock
	// Waiting lists the versions that may go to no further machine until it is known where the
	// app's data is. DataObstacle says why, and is only repeated in a Reason.
	Waiting      []*order.Version
	DataObstacle string
	// Untimely, if it is set, says why the calendar keeps the generation from its first act.
	Untimely string

	// ignoresGroups leaves out the room that is kept only for a group's revert.
	ignoresGroups bool
}

// Site is the part of a View that all apps share.
type Site struct {
	Machines []Machine
	// Size counts the machines that belong to the site. Any beyond it are as if retired.
	Size     int
	Controls known.Controls
	// InDoubt is set while keepers that the crew gave up may know of more than the others do.
	InDoubt bool
	// Rebuilt is the last declaration, or 0 if the crew made that, and so said that the silent keepers are gone.
	Rebuilt uint64
	// Level is the least that an agent needs in order to read a spec.
	Level level.Level
	// Apps has every app, since they compete for ports and for the emptiest machines.
	Apps map[string]*App
}

// Machine is what the leader knows of one agent.
type Machine struct {
	// Up is true while it has a session. Present is true once it has answered in that
	// session, and Heard once it has answered this leader at all.
	Up, Present, Heard bool
	// Since is when it last went down, or 0 if it never did.
	Since time.Duration
	// Departures counts the times that it has gone down, each within an hour of the last.
	Departures int
	// Rejoined is when it last came back after more than Clock.Grace, or 0.
	Rejoined time.Duration
	Slots    []*Slot

	// The rest is as it last told this controller, if Told is set.
	Told         bool
	Incarnation  uint64
	Host         string
	Addresses    []string
	Labels       map[string]string
	Level        level.Level
	Architecture spec.Architectures
	MostEntries  int
	// Offer is what apps may reserve, and Hardware what it has.
	Offer, Hardware spec.Resources
	// FirstEpoch and StartEpoch are as in order.FromAgent.
	FirstEpoch, StartEpoch uint64
	// Upgraded is set if its agent is not the installed program.
	Upgraded bool
	// Copied is set while its agent runs on data that was last used elsewhere.
	Copied bool
}

// GoDown notes the end of a machine's session.
func (m *Machine) GoDown(now time.Duration) {
	if now-m.Since > time.Hour {
		m.Departures = 0
	}
	m.Up, m.Present, m.Since, m.Departures = false, false, now, m.Departures+1
}

// Retired reports whether a machine has been given up, with its data.
func (s *Site) Retired(machine int) bool {
	return machine >= s.Size || s.Controls.Duties[machine].Action == message.Retire
}

// Excused reports whether a machine is drained or retired.
func (s *Site) Excused(machine int) bool {
	return s.Retired(machine) || s.Controls.Duties[machine].Action == message.Drain
}

func (s *Site) atHand(machine int) bool {
	return machine < len(s.Machines) && s.Machines[machine].Present
}

// originalAtHand is false for a copy, whose original may still run its stateful replicas.
func (s *Site) originalAtHand(machine int) bool {
	return s.atHand(machine) && !s.Machines[machine].Copied
}

// App is one app's record, and what the leader has seen of its instances.
type App struct {
	Name   string
	Record *app.Record
	// Known is the app's value as this leader last had it recorded.
	Known known.App
	// Slots holds what each machine last said, amended by the orders since. Only Open,
	// Forget and ForgetAll add or remove any.
	Slots   map[int]*Slot
	inOrder []*Slot
	// Settling holds the homes that are on their way to the record.
	Settling []int
	// Progressed is when the generation began, or last proved an instance on a further machine.
	Progressed time.Duration
	// Awaited is when another app's start first waited for this one, since an instance was last proven.
	Awaited time.Duration
}

func byMachine(s *Slot, machine int) int { return cmp.Compare(s.Machine, machine) }

// Open adds the slot of a machine that has none.
func (a *App) Open(s *Slot) {
	if a.Slots == nil {
		a.Slots = map[int]*Slot{}
	}
	at, _ := slices.BinarySearchFunc(a.inOrder, s.Machine, byMachine)
	a.Slots[s.Machine], a.inOrder = s, slices.Insert(a.inOrder, at, s)
}

// Forget drops a machine's slot.
func (a *App) Forget(machine int) {
	delete(a.Slots, machine)
	a.inOrder = slices.DeleteFunc(a.inOrder, func(s *Slot) bool { return s.Machine == machine })
}

// IsPlaced reports whether any machine had a version when it was last heard.
func (a *App) IsPlaced(version *order.Version) bool {
	return slices.ContainsFunc(a.inOrder, func(s *Slot) bool { return s.Version == version.ID })
}

// ForgetAll drops every slot.
func (a *App) ForgetAll() { a.Slots, a.inOrder = nil, nil }

// Present lists the app's slots on the machines in reach, in order of machine.
func (v *View) Present() []*Slot {
	return slices.DeleteFunc(slices.Clone(v.inOrder), func(s *Slot) bool { return !v.Machines[s.Machine].Present })
}

// slot is a machine's slot, or an empty one if it has never had the app.
func (v *View) slot(machine int) *Slot {
	if s := v.Slots[machine]; s != nil {
		return s
	}
	return &Slot{Machine: machine}
}

// OnHold reports whether the crew holds the app.
func (v *View) OnHold() bool { return v.Controls.Holds[v.Name] != "" || v.Controls.Holds[""] != "" }

func oneIf(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

func count(slots []*Slot, counts func(*Slot) bool) (n int) {
	for _, s := range slots {
		n += oneIf(counts(s))
	}
	return n
}
