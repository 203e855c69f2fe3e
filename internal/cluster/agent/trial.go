package agent

import (
	"cmp"
	"fmt"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/spec"
)

const (
	// mostCrashes is how often a version may exit before it has failed,
	// without waiting for its deadline.
	mostCrashes  = 3
	firstRestart = time.Second
	lastRestart  = 5 * time.Minute
	// leastDeadline is in wall time, since a faster fleet clock does not make
	// a program start sooner.
	leastDeadline = 10 * time.Second
)

// trial is the record of a slot's version on this machine.
type trial struct {
	deadline, proof loop.Timer
	// relief ends the stand-in before the proof, if the permit goes back to a version that has served.
	relief  loop.Timer
	hurried bool
	overdue bool
	// blind is set while the instance cannot be checked, and the deadline stands still.
	// It had run for spent before it was last set going, at resumed.
	blind          bool
	spent, resumed time.Duration
	// due is when it became overdue, and checkBegan when the last check that has ended did begin.
	due, checkBegan time.Duration
	crashes         int
	// checked is the last verdict's Checked. Such an instance has lasted once minHealthy
	// has passed, and its next check proves it: the one that is under way may hang.
	checked, lasted bool
	// lapsed is true if it has been healthy, and lost that before its proof.
	lapsed bool
	// proved is true if any instance of the version has been proven here.
	proved  bool
	problem string
	// refusal is why the machine could not make the last start, or check.
	refusal string
	// round changes with each proof, which voids a tail that is being read.
	round   int
	failing bool
	failure *order.Failure
}

func (t *trial) end() {
	stop(&t.deadline)
	stop(&t.proof)
	stop(&t.relief)
	t.blind, t.spent = false, 0
}

// note takes a check's result. A version that has been proven is started again at its deadline, whatever ails it.
func (t *trial) note(event Event) {
	t.checked, t.lasted = event.Checked, t.lasted && event.Healthy
	t.problem, t.blind, t.refusal = event.Problem, event.Refused && !t.proved, ""
	if t.blind {
		t.refusal = event.Problem
	}
}

func (s *slot) hear(event Event) {
	s.changed()
	current := s.current()
	if current {
		s.trackRelapses(event)
		s.record(event)
	} else {
		s.recordOutdated(s.instance, event)
	}
	if !event.Refused && !event.Ending {
		s.lateStarts = 0
	} else if event.Exited && s.agent.loop.Elapsed() > s.startBy {
		s.lateStarts++
	}
	if event.Exited {
		s.agent.freePort(s.instance.version.Spec.Port)
		if s.instance.stopping {
			s.noteEnd()
		}
		s.instance, s.trial.lasted = nil, false
		s.launch.outdate()
		if current && event.Refused {
			s.trial.end()
			s.trial.refusal = event.Problem
			s.restFor(s.agent.wall(refusalRetry))
		} else if current {
			s.crashed(cmp.Or(event.Problem, "exit status 0"))
		}
		return
	}
	if event.Ending {
		s.instance.ending = true
		if current {
			stop(&s.trial.proof)
		}
		return
	}
	if current && !event.Healthy && !s.trial.proved && s.instance.phase == order.Healthy {
		s.trial.lapsed = true
	}
	s.instance.note(event)
	if current {
		s.trial.checkBegan = s.agent.loop.Elapsed() - event.Took
		s.trial.note(event)
		if s.trial.lasted {
			s.prove()
		}
		s.judge()
	}
}

// note takes a check's result.
func (in *instance) note(event Event) {
	in.port, in.unchecked, in.unpruned = event.Port, false, order.Brief(event.Unpruned)
	in.overwritten, in.unrestarted = order.Brief(event.Overwritten), order.Brief(event.Unrestarted)
	if !event.Healthy {
		in.phase = order.Unhealthy
	} else if in.phase == order.Unhealthy {
		in.phase = order.Healthy
	}
}

// judge sets the timers that the current instance's health calls for.
func (s *slot) judge() {
	t, rollout, now := &s.trial, s.Version.Spec.Rollout, s.agent.loop.Elapsed()
	switch s.instance.phase {
	case order.Unhealthy:
		stop(&t.proof)
		stop(&t.relief)
		if t.blind {
			t.standStill(s.agent.limit(rollout.Deadline))
			return
		}
		if t.overdue && s.awaitsCheck() {
			return
		}
		if t.overdue && t.lapsed {
			s.fail(fmt.Sprintf("not healthy within %v, since it did not stay healthy for %v: %s", rollout.Deadline, rollout.MinHealthy, t.problem))
		} else if t.overdue {
			s.fail(fmt.Sprintf("not healthy within %v: %s", rollout.Deadline, cmp.Or(t.problem, "no answer to its health check")))
		}
		if t.deadline == nil {
			t.resumed = now
			s.agent.awake(&t.deadline, max(0, s.agent.limit(rollout.Deadline)-t.spent), s.missDeadline)
		}
	case order.Healthy:
		if t.proof == nil && !t.lasted && !s.instance.ending {
			s.agent.awake(&t.proof, time.Duration(rollout.MinHealthy), s.last)
		}
		if t.hurried && t.relief == nil && s.standIn() != nil {
			s.agent.awake(&t.relief, order.BriefProof, s.relieve)
		}
	case order.Idle, order.Proven:
	}
}

// RemoteChecker is a Runtime whose checks go through a server that is no part of the release.
type RemoteChecker interface {
	Runtime
	// TellsEveryCheck reports whether each check that fails is an event, with its Took.
	TellsEveryCheck() bool
}

// awaitsCheck reports whether an overdue version is still to be judged by a check that began after its
// deadline. Until one has ended, a server that hangs looks like a release that is slow.
func (s *slot) awaitsCheck() bool {
	runtime, isRemote := as[RemoteChecker](s.instance.runtime)
	isStale := s.trial.checkBegan < s.trial.due && !s.trial.proved
	return isRemote && runtime.TellsEveryCheck() && isStale
}

// standStill stops the deadline as of the start of the check that could not be made.
func (t *trial) standStill(limit time.Duration) {
	if t.overdue && t.checkBegan < t.due {
		t.overdue, t.spent = false, max(0, limit-(t.due-t.checkBegan))
	} else if t.deadline != nil {
		t.spent += max(0, t.checkBegan-t.resumed)
	}
	stop(&t.deadline)
}

// last follows minHealthy of good health.
func (s *slot) last() {
	s.trial.lasted = s.current()
	if !s.trial.checked {
		s.prove()
	}
}

func (s *slot) prove() {
	if !s.current() || s.instance.ending {
		return
	}
	s.trial.end()
	s.trial = trial{proved: true, round: s.trial.round + 1}
	s.instance.phase, s.instance.inherited = order.Proven, false
	if s.replica > 0 {
		s.inspect(func() {})
	}
	s.Proved, s.edited = s.Version.ID, s.edited || s.Proved != s.Version.ID
	s.changed()
}

// judgeAfresh forgets what is held against the version, since a new generation's hook may
// have mended the cause. An instance from before can prove the generation, and cannot fail it.
func (s *slot) judgeAfresh() {
	was := s.trial
	s.restore.failures = 0
	stop(&was.deadline)
	stop(&was.relief)
	stop(&s.rest)
	s.trial = trial{proof: was.proof, checked: was.checked, lasted: was.lasted, proved: was.proved, problem: was.problem, refusal: was.refusal, blind: was.blind, round: was.round + 1}
	if !s.current() {
		return
	}
	s.instance.inherited = true
	if was.overdue && s.instance.phase == order.Unhealthy {
		s.stopInstance()
	} else {
		s.judge()
	}
}

func (s *slot) missDeadline() {
	if s.current() && s.instance.inherited && s.instance.phase == order.Unhealthy {
		s.stopInstance()
		return
	}
	if !s.trial.overdue {
		s.trial.due = s.agent.loop.Elapsed()
	}
	s.trial.overdue, s.trial.spent = true, 0
	if !s.current() {
		return
	}
	if s.instance.phase == order.Unhealthy {
		s.noteIncident(false, cmp.Or(s.trial.problem, "no answer to its health check"))
	}
	hung := s.trial.proved && s.instance.phase == order.Unhealthy
	s.judge()
	if hung {
		s.recordHang()
		s.stopInstance()
		s.trial.overdue = false
		s.changed()
	}
}

func (s *slot) crashed(problem string) {
	t := &s.trial
	s.agent.loop.Log().Warn(ExitWarning, "app", s.app, "problem", problem)
	s.noteIncident(true, problem)
	t.end() // the next instance has its own deadline, however long it waits for a permit
	s.restFor(min(lastRestart, firstRestart<<min(t.crashes, 10)))
	t.crashes++
	if t.crashes >= mostCrashes || t.overdue {
		s.fail(fmt.Sprintf("exited %d times: %s", t.crashes, problem))
	}
}

func (s *slot) restFor(d time.Duration) {
	stop(&s.rest)
	s.rest = s.agent.loop.After(d, func() {
		s.rest = nil
		s.changed()
	})
}

// fail marks the version as failing, once its last words have been read.
func (s *slot) fail(problem string) {
	if s.trial.failing {
		return
	}
	s.trial.failing = true
	id, round := s.Version.ID, s.trial.round
	s.agent.runtime(s.Version.Spec.Runtime).Tail(s.app, false, tailBytes, func(tail []byte, dropped int64) {
		if s.trial.failing && s.trial.round == round && s.Version.ID == id {
			s.trial.failure = &order.Failure{Problem: problem, Tail: tail, Dropped: dropped}
			s.changed()
		}
	})
}

// Limit is a spec's time limit, as a machine applies it.
func Limit(l loop.Loop, d spec.Duration) time.Duration {
	return max(time.Duration(d), loop.Wall(l, leastDeadline))
}

func (a *Agent) limit(d spec.Duration) time.Duration { return Limit(a.loop, d) }

// awake sets a timer that starts again if the machine was frozen when it came
// due, since an app is not to blame for time in which it could not run.
func (a *Agent) awake(timer *loop.Timer, d time.Duration, f func()) {
	due := a.loop.Elapsed() + d
	*timer = a.loop.After(d, func() {
		*timer = nil
		if a.loop.Elapsed()-due > a.wall(lease) {
			a.awake(timer, d, f)
			return
		}
		f()
	})
}
