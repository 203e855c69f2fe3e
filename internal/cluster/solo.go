package cluster

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// soloOutcomes is how many earlier generations a Solo's status repeats, in place
// of waiting for a receipt.
const soloOutcomes = 3

// Solo is the program of a relay or the ground, which have no controller. Its
// generations follow a record's rules, like any app's. Only the form in which
// they are kept differs, since a relay stores this one and the ledger gives it.
type Solo struct {
	Status message.AppStatus `cbor:"1,keyasint,omitzero"`
	// Current is the generation that has begun, and Good the last that proved itself.
	Current message.Intent `cbor:"2,keyasint,omitzero"`
	Good    message.Intent `cbor:"3,keyasint,omitzero"`
	// Waiting holds the newer intents, oldest first.
	Waiting []message.Intent `cbor:"4,keyasint,omitempty"`
	// Floor may have begun and been forgotten, so nothing older does.
	Floor uint64 `cbor:"-"`
}

func versionOf(intent message.Intent) *order.Version {
	if intent.Release.IsZero() {
		return nil
	}
	return order.NewVersion(intent.Release, intent.Spec, 0)
}

func (s *Solo) record() *app.Record {
	status := s.Status
	r := &app.Record{App: spec.SelfApp, Good: versionOf(s.Good), Waiting: []message.Intent{s.Current}}
	if status.Generation > 0 {
		r.Begin(s.Current, 0)
	}
	if status.State.Settled() {
		r.Phase = map[message.State]app.Phase{message.Running: app.Running, message.Failed: app.Failed, message.Removed: app.Removed}[status.State]
		r.Settled, r.Note = status.Generation, status.Note
	}
	r.Generation, r.Intent, r.Waiting = status.Generation, status.Intent, slices.Clone(s.Waiting)
	return r
}

// Accept files an intent.
func (s *Solo) Accept(intent message.Intent) {
	r := s.record()
	r.Floor.Generation = s.Floor
	r.Accept(intent, 0)
	s.Waiting = r.Waiting
}

// Learn takes up what the ground knows and this site may have forgotten.
func (s *Solo) Learn(floor message.Floor) {
	known := s.Status
	// An old disk may bring back a trial that had succeeded, and fail it.
	outdated := known.State == message.RollingOut || known.State == message.Failed && floor.State != message.Failed
	if floor.Settled > known.Generation || floor.Settled == known.Generation && outdated {
		s.Status = message.AppStatus{App: spec.SelfApp, Generation: floor.Settled, Intent: floor.Intent, State: floor.State, Note: floor.Note}
		s.Current, s.Good = message.Intent{Generation: floor.Settled, LastGood: true}, message.Intent{}
	}
	if floor.Good != nil && floor.Good.Generation > s.Good.Generation && s.Status.State != message.Removed {
		s.Good = *floor.Good
	}
	s.Floor = floor.Generation
	s.Waiting = slices.DeleteFunc(s.Waiting, func(w message.Intent) bool { return w.Generation <= s.Status.Generation || w.Generation < s.Floor })
}

// Target is the version that the site should run, or nil for the installed program.
func (s *Solo) Target() *order.Version { return s.record().Target() }

// Advance begins the newest generation that can begin. now is in Unix seconds.
func (s *Solo) Advance(now int64, has func(digest.Sum) bool) {
	r := s.record()
	obstacle := func(intent message.Intent) (message.Reason, bool) {
		return r.Obstacle(intent, has, func(when int64) bool { return when <= now })
	}
	for _, intent := range slices.Backward(r.Waiting) {
		if _, waits := obstacle(intent); waits {
			continue
		}
		outcomes := s.Status.Outcomes
		if was := s.Status; was.Generation != 0 {
			if !was.State.Settled() {
				was.State = message.Superseded
			}
			outcomes = append(slices.Clone(outcomes[max(0, len(outcomes)+1-soloOutcomes):]), message.Outcome{Generation: was.Generation, State: was.State, Time: now, Note: was.Note, Intent: was.Intent})
		}
		r.Begin(intent, now)
		s.Current, s.Waiting = intent, r.Waiting
		s.Status = message.AppStatus{Generation: r.Generation, Intent: r.Intent, State: r.Phase.State(), Outcomes: outcomes}
		break
	}
	s.Status.App, s.Status.Waiting = spec.SelfApp, nil
	for _, intent := range s.Waiting {
		reason, _ := obstacle(intent)
		s.Status.Waiting = append(s.Status.Waiting, message.Waiting{Generation: intent.Generation, Reason: reason, Revision: intent.Revision})
	}
}

// Finish settles the current generation: every node runs its Target, or one has failed to.
func (s *Solo) Finish(failure string) {
	r := s.record()
	if failure != "" {
		r.Phase, r.Note = app.Reverting, failure
	}
	r.Finish(0)
	s.Status.State, s.Status.Note = r.Phase.State(), r.Note
	if r.Good == nil {
		s.Good = message.Intent{}
	} else if r.Phase == app.Running && !s.Current.LastGood {
		s.Good = s.Current
	}
}
