package place

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// placeOthers sees to the instances on machines that neither the target nor the last good version has taken.
func (d *draft) placeOthers() {
	var others, staying []*Slot
	for _, s := range d.slots {
		if s.occupied() && d.taken(s) {
			staying = append(staying, s)
		} else if s.occupied() && !d.stray(s) {
			others = append(others, s)
		}
	}
	noService := d.target == nil || !d.target.Spec.IsService()
	if len(others) == 0 || d.pace == free && noService {
		return
	}
	slices.SortStableFunc(others, d.seniority)
	// A rollout takes nothing away before all its replicas are proven, so that a revert has little to start.
	unproven := func(s *Slot) bool { return !d.passes(s) }
	decided := d.pace == free && (d.Record.Phase != app.Rolling || !slices.ContainsFunc(d.seats, unproven))
	d.left = d.leftVersions()
	for _, s := range others {
		seated := d.placed[s.Machine] != 0
		fate := stays
		switch {
		case seated && d.pace == free: // its turn will come
		case decided:
			fate = d.fateOnceDecided(s)
		default:
			fate = d.fateMeanwhile(s, staying)
		}
		if fate == stops && s.HasStandIn() { // that verdict was on its own version
			fate = extra
		}
		if fate == stays {
			staying = append(staying, s)
		}
		if fate != stops {
			p := d.place(s)
			p.Run, p.Extra = s.version(), fate == extra
			if p.Extra && s.HasStandIn() && s.Outgoing.Version == app.IDOf(d.target) {
				p.Run = d.target // nothing starts, and the failed successor gets no more connections
			}
		}
	}
}

type fate uint8

const (
	stays fate = iota
	// extra is as in Place.
	extra
	stops
)

// seniority puts first the instances with the best claim to stay. One whose machine
// has been away never displaces one that has served meanwhile.
func (d *draft) seniority(x, y *Slot) int {
	own := app.IDOf(d.target)
	return cmp.Or(
		oneIf(d.Excused(x.Machine))-oneIf(d.Excused(y.Machine)),
		cmp.Compare(d.Machines[x.Machine].Rejoined, d.Machines[y.Machine].Rejoined),
		oneIf(y.Version == own)-oneIf(x.Version == own),
		cmp.Compare(y.OrderedBy, x.OrderedBy),
		cmp.Compare(y.Phase, x.Phase),
	)
}

// leftVersions lists those that displaced or held rollouts have left on machines. One may
// differ from another, or from the last good one, only in its replicas or their machines.
func (d *draft) leftVersions() []*order.Version {
	r := d.Record
	if r.Phase == app.Running || len(r.Left) == 0 {
		return nil
	}
	var seen []*order.Version
	for _, s := range d.slots {
		alike := func(v *order.Version) bool {
			return v.ID == s.Version && v.Spec.Replicas == s.Detail.Spec.Replicas && maps.Equal(v.Spec.Machines, s.Detail.Spec.Machines)
		}
		if s.Detail != nil && !slices.ContainsFunc(seen, alike) {
			seen = append(seen, s.Detail)
		}
	}
	return slices.DeleteFunc(seen, func(v *order.Version) bool { return !slices.Contains(r.Left, known.Lineage(v)) })
}

// isOf reports whether a slot has one of some versions, whether or not a restart or new files have reached it.
func (a *App) isOf(s *Slot, versions ...*order.Version) bool {
	return s.Detail != nil && slices.ContainsFunc(versions, func(version *order.Version) bool {
		return a.Known.Alike(s.Detail, version)
	})
}

// fateOnceDecided lets an instance serve until the target has replaced it, as in a drain or a
// revert. A stateful replica stands in for no other, and two releases must not share Kubernetes.
func (d *draft) fateOnceDecided(s *Slot) fate {
	if !s.Up() || s.Detail == nil {
		return stops
	}
	if s.Version == d.target.ID {
		return extra
	}
	clashes := app.RunsInKubernetes(s.Detail) || s.Detail.Spec.Stateful && d.target.Spec.Stateful
	// A drain is how an operator ends a failed release that nothing can replace.
	drained := d.Excused(s.Machine) && !d.isOf(s, d.target) && d.Record.Phase != app.Rolling && (!s.proven() || d.revertBlocked())
	obsolete := !d.isOf(s, d.target, d.Record.Version, app.Serving(d.Record)) && !d.isOf(s, d.left...)
	if clashes || drained || s.Failure != nil || obsolete {
		return stops
	}
	return extra
}

// fateMeanwhile is for a rollout that has yet to prove its replicas, and for a held failure.
func (d *draft) fateMeanwhile(s *Slot, staying []*Slot) fate {
	own := s.Version == app.IDOf(d.target)
	// Only while some version may make up for it is an instance given up for being down.
	madeUpFor := d.pace == free || d.healing
	if own && s.Version != app.IDOf(app.Serving(d.Record)) {
		madeUpFor = d.pace != paused || d.Record.Phase != app.Held && !d.mayPlace(d.target, s.Machine)
	}
	// The order may have been given just before the generation's hook was claimed.
	yetToStart := !own && !s.Ran && !s.HasStandIn() && (s.Newcomer || !s.HasData())
	if yetToStart && d.barsOldCode() {
		return stops
	}
	if replaced := d.replaced(s, staying); !s.mayServe() && (madeUpFor || replaced) {
		return stops
	} else if replaced {
		return extra
	}
	if !d.healing {
		// Nothing can replace it, and its machine has been given up. Only the last to serve stays.
		retired := d.Retired(s.Machine) && d.Name != spec.SelfApp
		if retired && d.barsOldCode() && slices.ContainsFunc(staying, (*Slot).proven) {
			return stops
		}
		return stays
	}
	// What a rollout has added stays, though the last good version has no seat for it.
	added := own || d.isOf(s, d.left...)
	if !added || d.Excused(s.Machine) && !app.IsStateful(s.Detail) {
		return extra
	}
	return stays
}

// replaced reports whether the instances that stay leave no room for another. They count
// only once proven, unless its machine was given up and has come back with nothing running.
func (d *draft) replaced(s *Slot, staying []*Slot) bool {
	if s.Detail == nil {
		return false
	}
	room := d.room(s)
	if len(staying) < room {
		return false
	}
	rejoined := d.Machines[s.Machine].Rejoined
	givenUp := s.Phase == order.Idle && rejoined != 0 && d.Now-rejoined < d.Grace()
	return room <= count(staying, func(other *Slot) bool {
		return (givenUp || other.proven()) && d.interchangeable(s, other)
	})
}

// room is the most replicas of any version in play that a slot has or could have, or else those of its own.
func (d *draft) room(s *Slot) (room int) {
	replicas := func(version *order.Version) int {
		atHome := version.Spec.Stateful && slices.Contains(d.HomesOf(version), s.Machine)
		if atHome || version.Spec.Replicas == spec.All {
			return math.MaxInt
		}
		return int(version.Spec.Replicas)
	}
	for _, version := range append([]*order.Version{d.Record.Version, d.Record.Good}, d.left...) {
		if version != nil && (version.ID == s.Version || d.Misfit(version, s.Machine) == "") {
			room = max(room, replicas(version))
		}
	}
	return cmp.Or(room, replicas(s.Detail))
}

// interchangeable is false if one of two instances moves the app to other machines. It has then replaced nothing.
func (d *draft) interchangeable(x, y *Slot) bool {
	return x.Version == y.Version || y.Detail != nil && d.Eligible(x.Detail, y.Machine) && d.Eligible(y.Detail, x.Machine)
}
