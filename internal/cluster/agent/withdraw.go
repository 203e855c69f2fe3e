package agent

import (
	"errors"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Withdrawer is a Runtime whose instances set things going outside the machine,
// which outlive them.
type Withdrawer interface {
	Runtime
	// Withdraw takes down what an app with no instance here left, unless a later generation has
	// taken it over. After any error but ErrCalledOff it is called again. left says what may have outlived it.
	Withdraw(w Withdrawal, done func(left string, err error))
	// Confirm says, perhaps again, that an instance's version is the last good one,
	// so that no failure will need what earlier ones left.
	Confirm(id string)
}

// Withdrawal is what Withdraw is to do.
type Withdrawal struct {
	App        string
	Generation uint64
	// Data has it delete what holds data too.
	Data bool
	// Undoes is set if it is no removal, but the end of an install that never was good.
	Undoes bool
	// GivesBack has it give back what was handed over to the app, as Undoes does. Its hooks are still a removal's.
	GivesBack bool
	// Abandon is set if its own generation was submitted with --abandon.
	Abandon bool
	// Yields is set if a later one was. If it is stuck, it then ends with ErrCalledOff.
	Yields bool
}

// ErrCalledOff ends a withdrawal that no machine will take any further.
var ErrCalledOff = errors.New("it was called off")

// isLastGood reports whether no failure can bring back a version from before this one.
func (s *slot) isLastGood(version *order.Version) bool {
	return version.ID == s.Settled.Good && !s.Settled.Revocable
}

func (s *slot) stepConfirmation() {
	if s.instance == nil || !s.isLastGood(s.instance.version) {
		return
	}
	if runtime, ok := as[Withdrawer](s.instance.runtime); ok {
		runtime.Confirm(s.instance.id)
	}
}

// withdrawal is a call of Withdraw that has yet to succeed.
type withdrawal struct {
	Generation uint64 `cbor:"1,keyasint"`
	Data       bool   `cbor:"2,keyasint,omitempty"`
	// Then is the generation of another that follows, and leaves the data.
	Then      uint64 `cbor:"3,keyasint,omitempty"`
	Undoes    bool   `cbor:"4,keyasint,omitempty"`
	GivesBack bool   `cbor:"520,keyasint,omitempty"`
	// Releases may have the images of its hooks, so they stay until it ends. The first is fetched, if it can be.
	Releases []digest.Sum `cbor:"110,keyasint,omitempty"`
	files    *preparation
}

// withdraw replaces the slot's withdrawal. It comes before the order changes the slot's versions.
func (s *slot) withdraw(w withdrawal, named digest.Sum) {
	if !named.IsZero() {
		w.Releases = append(w.Releases, named)
	}
	for _, version := range []*order.Version{s.Good, s.Version} {
		if s.Version != nil && version != nil && version.Spec.Runtime == s.Outside {
			w.Releases = append(w.Releases, version.Release)
		}
	}
	if old := s.Withdrawal; old != nil {
		old.files.cancel()
		w.Releases = append(w.Releases, slices.DeleteFunc(old.Releases, func(id digest.Sum) bool { return slices.Contains(w.Releases, id) })...)
	}
	s.Withdrawal = &w
}

// hasFiles waits for a withdrawal's release. One that cannot be had holds up no removal.
func (s *slot) hasFiles(w *withdrawal) bool {
	if len(w.Releases) == 0 {
		return true
	}
	if w.files == nil {
		w.files = s.prepare(order.Fetch{Release: w.Releases[0], Runtime: s.Outside})
	}
	if w.files.stuck != "" {
		w.files.cancel()
	}
	return w.files.ready || w.files.cancelled
}

// noteWithdrawal sees whether an order ends the app's life in such a runtime. A
// bare Stop does not: the app may be moving to another machine.
func (s *slot) noteWithdrawal(o order.Order) {
	switch {
	case o.Withdraw:
		s.Outside = spec.Kubernetes
		if w := s.Withdrawal; w != nil && w.Data && !o.WithdrawData { // a purge comes first
			w.Then = o.Generation
		} else {
			s.withdraw(withdrawal{Generation: o.Generation, Data: o.WithdrawData, Undoes: o.WithdrawUndoes, GivesBack: o.WithdrawGivesBack}, o.WithdrawRelease)
		}
	case s.Outside == "":
	case o.Purge:
		s.withdraw(withdrawal{Generation: o.PurgedBy, Data: true}, digest.Sum{})
	case o.Settled == nil, o.Settled.Revocable:
	case (o.Run == nil || o.Run.Spec.Runtime != s.Outside) && s.Withdrawal == nil:
		s.withdraw(withdrawal{Generation: o.Generation, Undoes: o.Run == nil && o.Settled.State == message.Failed, GivesBack: o.Settled.GivesBack}, digest.Sum{})
	}
}

func (s *slot) stepWithdrawal() {
	w := s.Withdrawal
	if w == nil || s.withdrawing || s.instance != nil && s.instance.version.Spec.Runtime == s.Outside {
		return
	}
	runtime, able := as[Withdrawer](s.agent.runtime(s.Outside))
	if able && !s.hasFiles(w) {
		return
	}
	finish := func() {
		s.withdrawing = false
		s.changed()
	}
	done := func(left string, err error) {
		s.withdrawalStuck = ""
		if errors.Is(err, ErrCalledOff) {
			s.CalledOff, s.edited = w.Generation, true
		} else if err != nil {
			s.withdrawalStuck = "cannot take the app down: " + err.Error()
			s.agent.loop.Log().Warn("cannot take an app down", "app", s.app, "error", err)
			s.agent.loop.After(s.agent.wall(refusalRetry), finish)
			s.changed()
			return
		}
		if s.Withdrawal == w {
			s.Withdrawal, s.edited = nil, true
			if w.Then != 0 {
				s.Withdrawal = &withdrawal{Generation: w.Then}
			} else {
				s.Left = order.Brief(left)
				if w.Data && err == nil {
					s.Outside = ""
				}
			}
		}
		finish()
	}
	s.withdrawing = true
	if able {
		runtime.Withdraw(Withdrawal{
			App: s.app, Generation: w.Generation, Data: w.Data, Undoes: w.Undoes, GivesBack: w.GivesBack,
			Abandon: s.Abandon == w.Generation, Yields: max(s.Abandon, s.CallOff) > w.Generation,
		}, done)
	} else { // the machine is no longer set up for it
		done("", nil)
	}
}
