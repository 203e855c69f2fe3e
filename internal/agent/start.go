package agent

import (
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/digest"
	"lodestar/internal/lan"
	"lodestar/internal/loop"
)

// Wall-clock times.
const (
	// lease is how long after asking a permit may be used. It is shorter than
	// the silence after which a controller gives a machine up.
	lease = 2 * time.Second
	// settling is how long the sessions must have stood before an agent
	// believes that the caretakers are all the controllers in reach.
	settling = 3 * time.Second
	// savePatience is how long a start waits for the disk. A full one must not
	// keep apps down.
	savePatience = time.Second

	firstRetry   = 500 * time.Millisecond
	lastRetry    = time.Minute
	refusalRetry = 5 * time.Second
)

// preparation gets a release's files ready, and keeps trying until it has.
type preparation struct {
	release digest.Sum
	ready   bool
	// stuck is the error, once there have been two. One may be a damaged chunk
	// that the next fetch repairs.
	stuck     string
	failures  int
	cancelled bool
	retry     loop.Timer
}

func (s *slot) prepare(release digest.Sum, runtime Runtime) *preparation {
	a, p := s.agent, &preparation{release: release}
	var attempt func()
	finish := func(err error) {
		if p.cancelled {
			return
		}
		p.ready, p.stuck = err == nil, ""
		if err != nil {
			a.loop.Log().Warn("cannot prepare a release", "app", s.app, "release", release.Short(), "error", err)
			if p.failures > 0 {
				p.stuck = err.Error()
			}
			p.retry = a.loop.After(a.wall(min(lastRetry, firstRetry*time.Duration(1+p.failures/2))), attempt)
			p.failures++
		}
		s.changed()
	}
	attempt = func() {
		if a.config.Depot.Has(release) {
			runtime.Prepare(s.app, release, finish)
			return
		}
		a.config.Depot.Fetch(release, func(err error) {
			if err != nil || p.cancelled {
				finish(err)
				return
			}
			runtime.Prepare(s.app, release, finish)
		})
	}
	// The slot's next step retains the release, and must come first.
	s.changed()
	p.retry = a.loop.After(0, attempt)
	return p
}

func (p *preparation) cancel() {
	if p != nil {
		p.cancelled = true
		p.retry.Stop()
	}
}

// launch is the way to one start: the files are checked, then a controller is
// asked, and the start follows its permit at once.
type launch struct {
	files *preparation
	ask   uint64
	asked time.Duration
	// permits holds each caretaker's answer.
	permits [lan.Replicas]*order.Permit
	vigil   *vigil
}

func (l *launch) cancel() {
	if l != nil {
		l.files.cancel()
	}
}

func (l *launch) asking() uint64 {
	if l == nil {
		return 0
	}
	return l.ask
}

// request asks for a permit. The slot is saved first, so that a power cut just
// after the start cannot make the machine forget its number.
func (s *slot) request(l *launch) {
	if l.files.ready && l.ask == 0 && !s.edited && s.saving == nil {
		l.ask, l.asked = s.agent.draw(), s.agent.loop.Elapsed()
	}
}

type verdict uint8

const (
	undecided verdict = iota
	granted
	// expired means that the launch must begin again, files and all.
	expired
)

// weigh takes one permit. The leader's is enough; without one, every
// controller in reach must agree, and the newest generation counts.
func (l *launch) weigh(a *Agent, controller int, permit order.Permit) (verdict, order.Permit) {
	switch a.sessions[controller].role {
	case order.Follower:
		return undecided, permit
	case order.Caretaker:
		l.permits[controller] = new(permit)
		for index, s := range a.sessions {
			if s.up && (s.role != order.Caretaker || l.permits[index] == nil) {
				return undecided, permit
			} else if s.up && l.permits[index].Generation > permit.Generation {
				permit = *l.permits[index]
			}
		}
		if a.loop.Elapsed()-a.rewired < a.wall(settling) {
			return expired, permit
		}
	case order.Leader:
	}
	if a.loop.Elapsed()-l.asked > a.wall(lease) {
		return expired, permit
	}
	return granted, permit
}
