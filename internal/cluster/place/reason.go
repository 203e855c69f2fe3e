package place

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

// Reason says what keeps the app from its target, if anything does.
type Reason struct {
	Text string
	// Stuck is true if a rollout or a schedule cannot go on by itself.
	Stuck bool
	// About is set for a reason that the ground decides by.
	About message.NoteKind
}

func note(format string, args ...any) string {
	return order.Truncate(fmt.Sprintf(format, args...), app.LongestNote)
}

func (d *draft) reason() Reason {
	r, tally := d.Record, d.tally(d.slots)
	switch {
	case r.Phase.InProgress() || app.Scheduled(tally.Version):
		text := d.blocker()
		if text == "" {
			return Reason{}
		}
		if besides := cmp.Or(crashing(d.slots), d.awaitedNeed().Text); besides != "" {
			text = note("%s; %s", text, besides)
		}
		return Reason{Text: text, Stuck: true}
	case tally.Healthy < tally.Replicas:
		shown := tally.Version
		return Reason{Text: cmp.Or(d.DataObstacle, d.withholding(shown), stuck(d.slots), d.blockedRevert(), crashing(d.slots), d.lackedHome(shown), d.awaitedPort(shown), d.lackedRoom(shown), d.awaitedNeed().Text)}
	}
	return Reason{Text: d.awaitedNeed().Text}
}

// blocker says why the target cannot have its machines, if it cannot.
func (d *draft) blocker() string {
	r, target := d.Record, d.target
	if target == nil {
		return cmp.Or(stuck(d.slots), d.Untimely)
	}
	stateful, seatless := target.Spec.Stateful, r.SeeksMachines() && len(d.seats) == 0
	switch {
	case d.DataObstacle != "":
		return d.DataObstacle
	case d.suspected():
		return note("machines %v went silent while they tried this release, so no other gets it; bring one back, retire them, or roll back", d.lostInService())
	case d.crowdedOut, seatless && !stateful && len(d.Best(target, 1, nil)) == 0:
		return cmp.Or(d.awaitsGroupsRoom(), d.awaitedRoom(target), "no machine in reach has the spec's labels and port free, and its runtime, and is not drained")
	case seatless && stateful && len(d.Best(target, 1, r.Homes)) == 0:
		return cmp.Or(stuck(d.slots), d.lackedHome(target), d.homeAway(target))
	case seatless && !r.Phase.InProgress() && d.misfitHome(target) != "": // a job stays with its data, though another machine is free
		return d.misfitHome(target)
	case seatless && stateful, r.Phase == app.Hooking && r.Hook == nil && d.dataAway(d.seats):
		return cmp.Or(stuck(d.slots), d.homeAway(target))
	}
	return cmp.Or(d.withholding(target), stuck(d.slots), d.hungSeat(), d.runLacksNeed(), d.Untimely)
}

// withholding says why replicas are withheld, if any are.
func (d *draft) withholding(version *order.Version) string {
	if d.withheld(version, d.slots) == 0 {
		return ""
	}
	crashed, _ := d.crashed(version)
	return note("machines %v went silent soon after they started this release, so no other gets it; bring them back, retire them, or roll back", crashed)
}

// hungSeat names a machine that the target cannot do without, and that says nothing of why it is so slow.
func (d *draft) hungSeat() string {
	for _, s := range d.seats {
		if d.hung(s) && d.passed(max(s.Ordered, s.Asked), d.wall(HungAfter+time.Duration(s.Grace))) {
			return note("machine %d has not got the release ready in %.0f minutes; its disk may hang", s.Machine, HungAfter.Minutes())
		}
	}
	return ""
}

// blockedRevert says why a failed generation has not given way to the last good release.
func (d *draft) blockedRevert() string {
	if d.Record.Phase != app.Failed {
		return ""
	}
	if s := Failing(d.slots, d.target); s != nil {
		return note("the revert is blocked on machine %d: %s", s.Machine, s.Failure.Problem)
	}
	return ""
}

// awaitedPort says so, if a version lacks a machine and one would otherwise do.
func (d *draft) awaitedPort(version *order.Version) string {
	if version.Spec.Stateful || missingOf(version, d.slots) <= 0 {
		return ""
	}
	for machine := range d.Machines {
		if other := d.portPromised(version, machine); other != "" && d.atHand(machine) && d.Eligible(version, machine) {
			return note("machine %d keeps port %d for a replica of %s", machine, version.Spec.Port, other)
		}
	}
	return ""
}

// crashing gives the cause, and the last words, of an instance that keeps failing or has fallen sick.
func crashing(slots []*Slot) string {
	for _, s := range slots {
		if f := s.Failure; f != nil && s.Phase < order.Healthy {
			if tail := bytes.TrimSpace(f.Tail); len(tail) > 0 {
				return note("machine %d: %s; its last line: %s", s.Machine, f.Problem, tail[bytes.LastIndexByte(tail, '\n')+1:])
			}
			return note("machine %d: %s", s.Machine, f.Problem)
		} else if s.Sick != "" && s.Phase == order.Unhealthy {
			return note("machine %d: %s", s.Machine, s.Sick)
		}
	}
	return ""
}

func stuck(slots []*Slot) string {
	for _, s := range slots {
		if s.Stuck != "" && s.Version == 0 {
			return note("machine %d %s", s.Machine, s.Stuck)
		} else if s.problem() != "" {
			return note("machine %d cannot take the release: %s", s.Machine, s.problem())
		}
	}
	return ""
}
