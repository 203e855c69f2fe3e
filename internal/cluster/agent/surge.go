package agent

import (
	"slices"

	"lodestar/internal/cluster/order"
)

// With rollout.maxSurge, an instance's successor starts beside it, on the same machine, so a site needs
// none to spare. The controller takes its turns as ever. The old instance serves until the new one is
// proven, and the slot counts as proven once the old one has gone.

// Drainer is a Runtime that can see an instance's connections.
type Drainer interface {
	Runtime
	// Drain is Stop, once the instance's address has been withdrawn and its clients have left.
	Drain(id string)
}

// Preferrer is a Runtime in which instances that run together have logs of their own. Tail reads that of
// the latest to start, and while an exit is being told, that of the one which has exited.
type Preferrer interface {
	Runtime
	// Prefer makes an instance count as the latest.
	Prefer(id string)
}

func (in *instance) stop(drains bool) {
	if in.stopping {
		return
	}
	in.stopping, in.asked = true, !in.ending
	if drainer, can := as[Drainer](in.runtime); can && drains && in.mayServe() {
		drainer.Drain(in.id)
	} else {
		in.runtime.Stop(in.id)
	}
}

func (in *instance) mayServe() bool { return !in.ending && (in.phase >= order.Healthy || in.unchecked) }

// occupied reports whether any instance is alive, or a restore's command.
func (s *slot) occupied() bool {
	return s.instance != nil || len(s.outgoing) > 0 || s.restore.loading != nil
}

// standIn is the one outgoing instance that has not been told to stop, or nil.
func (s *slot) standIn() *instance {
	if at := slices.IndexFunc(s.outgoing, func(in *instance) bool { return !in.stopping && !in.ending }); at >= 0 {
		return s.outgoing[at]
	}
	return nil
}

// stepSurge makes way for a version that overlaps the last, and ends the stand-in once that is of no use.
func (s *slot) stepSurge() {
	if in := s.instance; in != nil && !s.current() && order.Overlaps(in.version, s.Version) && in.version.ID != s.Version.ID {
		s.setOutgoing(in)
		s.instance = nil
	}
	if in := s.instance; in != nil { // a stand-in may have been reinstated, or a survivor adopted
		if preferrer, can := as[Preferrer](in.runtime); can {
			preferrer.Prefer(in.id)
		}
	}
	isProven := s.current() && s.instance.phase == order.Proven
	if standIn := s.standIn(); standIn != nil && (isProven || s.Purge || !order.Overlaps(standIn.version, s.Version)) {
		standIn.stop(true)
	}
}

// relieve follows a brief proof. A release that is being undone is not kept for a long one.
func (s *slot) relieve() {
	if standIn := s.standIn(); standIn != nil && s.current() && !s.instance.ending {
		standIn.stop(true)
		s.changed()
	}
}

// setOutgoing makes an instance the stand-in, unless it cannot serve, or a proven one already does.
func (s *slot) setOutgoing(in *instance) {
	if s.standIn() != nil || !in.mayServe() {
		in.stop(true)
	}
	s.outgoing = append(s.outgoing, in)
	s.agent.listeners[in.id] = func(event Event) {
		switch s.changed(); {
		case event.Exited:
			s.recordOutdated(in, event)
			s.outgoing = slices.DeleteFunc(s.outgoing, func(other *instance) bool { return other == in })
			s.launch.outdate()
		case event.Ending:
			in.ending = true
		default:
			in.note(event)
		}
	}
}

// reinstate follows a change of the slot's version. If that is the stand-in's, as in a revert, nothing need start.
func (s *slot) reinstate() {
	standIn, failed := s.standIn(), s.instance
	if standIn == nil || s.Version == nil || standIn.version.ID != s.Version.ID {
		return
	}
	if failed != nil {
		s.setOutgoing(failed)
	}
	s.outgoing = slices.DeleteFunc(s.outgoing, func(in *instance) bool { return in == standIn })
	s.instance, s.agent.listeners[standIn.id] = standIn, s.hear
}

// adoptBeside takes over a second survivor. It reports false if that is to be the slot's own instance, for which it has made way.
func (s *slot) adoptBeside(survivor *instance) bool {
	if s.current() || s.Version == nil || survivor.version.ID != s.Version.ID {
		s.setOutgoing(survivor)
		return true
	}
	s.setOutgoing(s.instance)
	s.instance = nil
	return false
}

func (s *slot) describeSurge(status *order.Slot) {
	for _, in := range s.outgoing {
		status.Busy, status.Phase, status.Grace = true, min(status.Phase, order.Healthy), max(status.Grace, 2*in.version.Spec.Stop.Grace)
	}
	if in := s.standIn(); in != nil && in.mayServe() {
		status.Outgoing = order.Outgoing{Version: in.version.ID, Port: in.port}
	}
}
