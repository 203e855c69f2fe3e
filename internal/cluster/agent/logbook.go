package agent

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// longestProblem is how much of the last exit's cause goes into a report.
const longestProblem = 100

// ExitWarning is in the log for each exit. The logbook has that already, with more.
const ExitWarning = "an instance exited"

// Note adds an event of this machine to the logbook.
func (a *Agent) Note(event logbook.Event) {
	event.Source = a.source()
	a.recorder.Note(event)
}

func (a *Agent) source() string { return lan.Machine(a.config.Machine).String() }

// followLeader has the recorder send to a controller that has just been answered, if that leads and keeps a logbook.
func (a *Agent) followLeader(controller int, hello order.Hello) {
	if hello.Role != order.Leader {
		return
	}
	a.recorder.Connect(nil)
	if hello.Logbook == nil || a.isOlder(controller) {
		return
	}
	a.recorder.Acknowledge(*hello.Logbook)
	a.recorder.Connect(func(entry logbook.Entry) {
		if a.sessions[controller].role == order.Leader {
			a.config.Net.Send(lan.Replica(controller), lan.Agents, order.Encode(order.FromAgent{Entry: &entry}))
		}
	})
	a.startSampling()
}

// record comes before an event changes the current instance's phase. Health that comes and goes
// before a version's first proof is its rollout's story, so a sound deploy writes nothing.
func (s *slot) record(event Event) {
	if s.app == spec.SelfApp || event.Ending {
		return
	}
	noted := logbook.Event{App: s.app, Generation: s.OrderedBy, Text: event.Problem}
	wasHealthy := s.instance.phase >= order.Healthy
	if !event.Healthy && s.Ailing == 0 && s.trial.proved && (wasHealthy || event.Exited) {
		s.Ailing, s.edited = s.agent.recorder.Now(), true
	}
	s.Well = cmp.Or(s.Well, s.agent.recorder.Now())
	if !event.Healthy {
		s.Well = 0
	}
	switch {
	case event.Exited && event.Refused:
	case event.Exited:
		noted.Tail = []byte(event.Unlogged)
		s.recordExit(noted, event.OutOfMemory)
	case event.Healthy && s.Ailing != 0:
		noted.Kind, s.Ailing, s.edited = logbook.Healthy, 0, true
		s.agent.Note(noted)
	case !event.Healthy && wasHealthy && s.trial.proved:
		noted.Kind = logbook.Unhealthy
		s.agent.Note(noted)
	}
}

// recordOutdated is record for an instance of another version than the slot's.
func (s *slot) recordOutdated(in *instance, event Event) {
	if event.Exited && !event.Refused && !in.asked && s.app != spec.SelfApp {
		s.noteExit(in, logbook.Event{App: s.app, Text: event.Problem, Tail: []byte(event.Unlogged)}, event.OutOfMemory)
	}
}

func (s *slot) recordExit(exit logbook.Event, outOfMemory bool) {
	exit = s.noteExit(s.instance, exit, outOfMemory)
	if exit.Time-s.Exits.Last > message.StreakGap {
		s.Exits.Streak = 0
	}
	s.edited = true
	s.Exits = message.Exits{Count: s.Exits.Count + 1, Streak: s.Exits.Streak + 1, Last: exit.Time, Problem: logbook.Clip(exit.Text, longestProblem)}
}

// noteExit is for any instance, even one that is about to be replaced. The exit's Tail is what follows its log's.
func (s *slot) noteExit(in *instance, exit logbook.Event, outOfMemory bool) logbook.Event {
	exit.Kind, exit.Text = logbook.Exit, cmp.Or(exit.Text, "exit status 0")
	if outOfMemory {
		exit.Kind = logbook.OutOfMemory
	}
	exit.Time = s.agent.recorder.Now()
	runtime := s.agent.runtime(s.Runtime)
	if in != nil {
		runtime = in.runtime
	}
	runtime.Tail(s.app, false, logbook.LongestTail, func(tail []byte, _ int64) {
		exit.Tail = slices.Concat(tail, exit.Tail)
		s.agent.Note(exit)
	})
	return exit
}

// recordHang comes before an instance is stopped for staying unhealthy.
func (s *slot) recordHang() {
	text := fmt.Sprintf("restarted, since it stayed unhealthy for %v: %s", s.Version.Spec.Rollout.Deadline, s.trial.problem)
	s.recordExit(logbook.Event{App: s.app, Generation: s.OrderedBy, Text: text}, false)
}

// recordLoss is for a healthy instance that ended while no agent ran, as in a power cut. That was after the machine's last sample.
func (s *slot) recordLoss() {
	if s.Well == 0 || s.Version == nil || s.instance != nil || s.Outside != "" {
		return
	}
	if alive := s.agent.recorder.LastAlive(); alive != 0 {
		s.Ailing = max(alive, s.Well)
	}
	s.Well = 0
	s.recordExit(logbook.Event{App: s.app, Generation: s.OrderedBy, Since: s.Ailing, Text: "it ended while no agent ran"}, false)
}

// recordRun comes before a hook or a job's run ends. A hook that works is part of its rollout.
func (s *slot) recordRun(state order.HookState, failure *order.Failure) {
	h := s.hook
	run := logbook.Event{Kind: logbook.RunFailed, App: s.app, Generation: h.Generation}
	switch {
	case failure != nil:
		run.Text, run.Tail = failure.Problem, failure.Tail
	case state == order.HookLost:
		run.Text = "its outcome is unknown"
	case state == order.HookSucceeded && h.Version.Spec.Job:
		run.Kind = logbook.Run
	default:
		return
	}
	if !h.Version.Spec.Job {
		run.Text = "the hook: " + run.Text
	}
	run.Since = s.agent.recorder.Now() - int64((s.agent.loop.Elapsed()-h.began)/time.Second)
	s.agent.Note(run)
}
