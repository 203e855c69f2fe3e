package agent

import (
	"fmt"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/loop"
)

// rememberedHooks bounds what a scheduled job leaves. Only a claim that is still open can be ordered again.
const rememberedHooks = 1000

// hook is a hook that is running, or on its way to.
type hook struct {
	order.Hook
	launch   *launch
	runtime  Runtime
	timeout  loop.Timer
	timedOut bool
	// id is its instance's, once that has started. stopped is set if a controller has ended it.
	id      string
	stopped bool
	began   time.Duration
}

func (s *slot) acceptHook(ordered order.Hook) {
	if s.hook != nil || s.Hook.ID == ordered.ID {
		return
	}
	if ended, ok := s.hooks[ordered.ID]; ok {
		s.Hook = ended
		return
	}
	s.Hook, s.edited = order.HookStatus{ID: ordered.ID, State: order.HookPending}, true
	s.hook = &hook{Hook: ordered, runtime: s.agent.runtime(ordered.Version.Spec.Runtime)}
	s.raiseForHook(ordered.Generation, &ordered.Version)
}

// raiseForHook gives the slot a hook's number. Its version keeps its own, unless
// it is the hook's version too.
func (s *slot) raiseForHook(generation uint64, version *order.Version) {
	s.Generation = max(s.Generation, generation)
	if s.Version != nil && s.Version.ID == version.ID {
		s.OrderedBy = max(s.OrderedBy, generation)
	}
}

func (s *slot) stepHook() {
	h := s.hook
	if s.Hook.State != order.HookPending || s.Purge || s.aside != nil {
		return
	}
	if h.launch == nil {
		h.launch = &launch{files: s.prepare(h.Version.Fetch())}
	}
	if h.launch.files.stuck != "" || h.Generation < s.Generation || h.launch.files.ready && s.lacksData(&h.Version) {
		s.endHook(order.HookDeclined, nil)
		return
	}
	if s.restoreHasFailed(&h.Version) {
		s.restore.failures = 0 // for the next generation
		s.endHook(order.HookFailed, s.restore.failure)
	} else if !s.runWaits() && !s.awaitsRestore(&h.Version) {
		s.request(h.launch)
	}
}

// runWaits reports whether the hook is a job's run, and lacks some of its resources.
func (s *slot) runWaits() bool {
	return s.hook.Version.Spec.Job && s.shortage(s.hook.Version.Spec) != ""
}

func (s *slot) permitHook(controller int, permit order.Permit) {
	h := s.hook
	if h.launch == nil || s.agent.sessions[controller].role != order.Leader {
		return
	}
	s.changed()
	v := h.launch.weigh(s.agent, controller, permit)
	h.launch = nil
	if v != granted || s.purgesFirst(permit) || s.runWaits() || s.restoresFirst(&h.Version, h.Generation, permit) {
		return
	}
	started := s.describe(h.Generation, &h.Version, permit.Env)
	started.Hook, started.Rollback, started.Former = true, h.Rollback, permit.Earlier
	started.Env["LODESTAR_PREVIOUS_RELEASE"] = ""
	if !h.Previous.IsZero() {
		started.Env["LODESTAR_PREVIOUS_RELEASE"] = h.Previous.String()
	}
	if h.Rollback {
		started.Env["LODESTAR_ROLLBACK"] = "1"
	}
	s.followHook(started.ID, 0)
	s.agent.loop.Log().Info("running a hook", "app", s.app, "generation", h.Generation)
	s.agent.outbox.Open(s.app, started.Generation, started.Spec.Outbox)
	s.agent.lend(&started)
	h.runtime.Start(started)
}

// lastWord is how long, in wall time, a hook that is adopted past its timeout has to show that it had ended.
const lastWord = 5 * time.Second

// adoptHook waits for a hook that an earlier agent started. If the disk has
// forgotten its ID, the controller still waits for it to end.
func (s *slot) adoptHook(runtime Runtime, survivor Instance, version *order.Version) {
	if !s.Hook.State.Open() {
		s.Hook = order.HookStatus{}
	}
	s.hook = &hook{Hook: order.Hook{Version: *version}, runtime: runtime}
	s.followHook(survivor.ID, s.agent.wall(survivor.Age))
}

func (s *slot) followHook(id string, age time.Duration) {
	h, limit := s.hook, s.hook.Version.Spec.Hooks.Timeout
	s.Hook.State, s.edited, h.id = order.HookRunning, true, id
	h.began = s.agent.loop.Elapsed() - age
	s.agent.awake(&h.timeout, max(s.agent.wall(lastWord), s.agent.limit(limit)-age), func() {
		h.timedOut = true
		h.runtime.Stop(id)
	})
	s.agent.listeners[id] = func(event Event) {
		if !event.Exited {
			return
		}
		stop(&h.timeout)
		s.noteEnd()
		switch {
		case h.timedOut:
			s.failHook(fmt.Sprintf("still running after %v", limit))
		case event.Refused:
			s.endHook(order.HookDeclined, nil)
		case event.Lost || h.stopped:
			s.endHook(order.HookLost, nil)
		case event.Problem != "":
			s.failHook(event.Problem)
		default:
			s.endHook(order.HookSucceeded, nil)
		}
	}
}

func (s *slot) stopHook() {
	if h := s.hook; h != nil && h.id != "" && !h.stopped {
		h.stopped = true
		h.runtime.Stop(h.id)
	}
}

func (s *slot) failHook(problem string) {
	s.hook.runtime.Tail(s.app, true, tailBytes, func(tail []byte, dropped int64) {
		s.endHook(order.HookFailed, &order.Failure{Problem: problem, Tail: tail, Dropped: dropped})
	})
}

func (s *slot) endHook(state order.HookState, failure *order.Failure) {
	s.hook.launch.cancel()
	s.recordRun(state, failure)
	if s.instance != nil { // it runs on if the hook has failed, and so do its boxes' terms
		s.agent.outbox.Open(s.app, s.Generation, s.instance.version.Spec.Outbox)
	}
	s.hook, s.Hook.State, s.Hook.Failure, s.edited = nil, state, failure, true
	if s.hooks == nil || len(s.hooks) > rememberedHooks {
		s.hooks = map[uint64]order.HookStatus{}
	}
	s.hooks[s.Hook.ID] = order.HookStatus{ID: s.Hook.ID, State: state}
	s.changed()
}
