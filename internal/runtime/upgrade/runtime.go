package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/spec"
)

const (
	// excuseAfter is how long an agent waits for a controller that is out of
	// reach, when the other two are upgraded.
	excuseAfter = time.Minute
	// settleAfter is how long a started agent has to say which releases it uses.
	settleAfter = time.Minute
	// confirmAfter is how long, in wall time, a leader has to follow an order to run nothing with a newer one.
	confirmAfter = 5 * time.Second
)

// Runtime is an agent.Runtime whose one instance is the agent itself. The
// instance is healthy once the controllers and then this agent run its release.
// So an upgrade is rolled out, gated, turned back and reported like any app.
type Runtime struct {
	// Cleared is the agent's, and must be set before the loop runs on.
	Cleared func(app string) bool
	// Passive is set in a voter's process, whose program follows the log. The runtime then only says how that goes.
	Passive bool

	loop        loop.Loop
	upgrader    *Upgrader
	controllers *Group
	events      func(agent.Event)

	// instance has no ID if there is none. It is stored, as it outlives this process.
	instance agent.Instance
	abandon  context.CancelFunc
	retained []digest.Sum
	output   []byte
	tidying  *loop.Alarm
	// unwanted is nil unless the last look found that no program should run.
	unwanted *stretch
}

// stretch is the first and last of some looks with no break between them.
type stretch struct {
	first, last time.Duration
}

// NewRuntime returns an agent's. The upgrader must have its Node.
func NewRuntime(upgrader *Upgrader, controllers *Group) (_ *Runtime, err error) {
	r := &Runtime{loop: upgrader.Loop, upgrader: upgrader, controllers: controllers, abandon: func() {}}
	r.tidying = loop.NewAlarm(r.loop, r.tidy)
	r.instance, err = load[agent.Instance](upgrader.disk, instanceFile)
	return r, err
}

// Watch implements agent.Runtime.
func (r *Runtime) Watch(events func(agent.Event)) []agent.Instance {
	r.events = events
	// One whose trial has not begun needs a new permit: an old disk may have brought it back.
	if want := r.want(); r.upgrader.Running().Release != want.Release && !r.upgrader.resting(want) {
		r.instance = agent.Instance{Generation: r.instance.Generation}
	}
	if r.instance.ID == "" {
		r.tidying.Within(loop.Wall(r.loop, settleAfter))
		return nil
	}
	r.pursue()
	return []agent.Instance{r.instance}
}

// Prepare implements agent.Runtime.
func (r *Runtime) Prepare(_ string, release digest.Sum, done func(error)) {
	if r.Passive {
		r.loop.Post(func() { done(nil) })
		return
	}
	var err error
	r.loop.Go(func() { err = r.upgrader.Install(release) }, func() { done(err) })
}

// Start implements agent.Runtime.
func (r *Runtime) Start(instance agent.Instance) {
	if instance.App != spec.SelfApp || instance.Hook {
		r.exit(agent.Event{ID: instance.ID, Problem: fmt.Sprintf("the runtime %s is only for the app %s, and runs no hook", spec.Self, spec.SelfApp)})
		return
	}
	if err := save(r.upgrader.disk, instanceFile, instance); err != nil {
		r.exit(agent.Event{ID: instance.ID, Problem: err.Error(), Refused: true})
		return
	}
	r.instance = instance
	r.pursue()
}

// Stop implements agent.Runtime. The program stays until its release is let go.
func (r *Runtime) Stop(id string) { r.exit(agent.Event{ID: id}) }

func (r *Runtime) exit(event agent.Event) {
	if event.ID == r.instance.ID {
		r.abandon()
		r.instance = agent.Instance{Generation: r.instance.Generation}
		if err := save(r.upgrader.disk, instanceFile, r.instance); err != nil {
			r.loop.Log().Warn("cannot note the end of an upgrade", "error", err)
		}
	}
	event.Exited, event.Problem = true, strings.ToValidUTF8(event.Problem, "?")
	r.loop.Post(func() { r.events(event) })
}

func (r *Runtime) want() Want {
	return Want{Release: r.instance.Release, Generation: r.instance.Generation, Spec: r.instance.Spec}
}

// pursue works towards the instance's program, until it is abandoned.
func (r *Runtime) pursue() {
	ctx, abandon := context.WithCancel(context.Background())
	r.abandon = abandon
	id, want, began := r.instance.ID, r.want(), r.loop.Elapsed()
	var attempt func()
	attempt = func() {
		var event agent.Event
		var failure *Failure
		again, waited := false, r.upgrader.wall(r.loop.Elapsed()-began)
		r.loop.Go(func() { event, failure, again = r.step(ctx, want, waited) }, func() {
			switch event.ID = id; {
			case ctx.Err() != nil:
			case failure != nil:
				r.output, event.Problem = failure.Output, failure.Problem
				r.exit(event)
			case event.Refused && !again:
				r.exit(event)
			default:
				r.events(event)
				if again {
					r.upgrader.later(attempt)
				}
			}
		})
	}
	attempt()
}

func (r *Runtime) step(ctx context.Context, want Want, waited time.Duration) (event agent.Event, failure *Failure, again bool) {
	switch status := r.upgrader.Running(); {
	case status.Release == want.Release && !r.Passive:
		return agent.Event{Healthy: status.Settled}, nil, false
	case status.Release != want.Release && r.upgrader.resting(want):
		return event, status.Failure, false
	}
	excused := 0
	if waited > excuseAfter && !r.controllers.Alone {
		excused = 1
	}
	failure, waiting := r.controllers.awaited(want, excused)
	if waiting == nil && failure == nil && r.Passive {
		own := r.upgrader.Running()
		event.Healthy = own.Release == want.Release && own.Settled
		return event, nil, !event.Healthy
	}
	if waiting == nil && failure == nil && ctx.Err() == nil {
		// Only a new start fetches the release again, so waiting would not mend a damaged copy.
		if err := r.upgrader.begin(want, always); err != nil {
			return agent.Event{Problem: err.Error(), Refused: true}, nil, false
		}
	}
	if waiting != nil { // the time of a hold does not count towards the deadline
		event.Problem, event.Refused = waiting.Error(), errors.Is(waiting, errHeld)
	}
	return event, failure, failure == nil
}

// Tail implements agent.Runtime, with the output of the last trial that failed.
func (r *Runtime) Tail(_ string, _ bool, limit int, done func([]byte, int64)) {
	r.loop.Post(func() { done(r.output[max(0, len(r.output)-limit):], 0) })
}

// Purge implements agent.Runtime. An upgrade has no data of its own.
func (r *Runtime) Purge(_ string, done func(error)) { r.loop.Post(func() { done(nil) }) }

// Retain implements agent.Runtime. An agent whose cluster has no program left
// goes back to the installed one.
func (r *Runtime) Retain(releases []digest.Sum) {
	r.retained = releases
	r.tidy()
}

// tidy leaves alone an agent that is only between two programs, or has lost its slot. The
// installed one may be years old, and below the site's level.
func (r *Runtime) tidy() {
	if r.Passive {
		return
	}
	running, installed := r.upgrader.Running().Release, Want{Generation: r.instance.Generation}
	idle := r.instance.ID == "" && !running.IsZero() && !slices.Contains(r.retained, running)
	unwanted, retained := r.confirmed(idle && r.Cleared(spec.SelfApp)), r.retained
	if idle {
		r.tidying.Within(r.upgrader.pollGap())
	}
	r.loop.Go(func() {
		r.upgrader.sweep(retained...)
		if unwanted && !r.upgrader.resting(installed) {
			if err := r.upgrader.begin(installed, always); err != nil {
				r.upgrader.log.Warn("cannot go back to the installed program", "error", err)
			}
		}
	}, func() {})
}

// confirmed reports whether no program has been wanted for a while, in which the agent ran
// without a break. One that was frozen or down acts on an order of any age, and would go back to
// the installed program when a later one is good. Its leader needs a moment to tell it of that.
func (r *Runtime) confirmed(unwanted bool) bool {
	if !unwanted {
		r.unwanted = nil
		return false
	}
	now, patience := r.loop.Elapsed(), loop.Wall(r.loop, confirmAfter)
	if r.unwanted == nil || now-r.unwanted.last > r.upgrader.pollGap()+patience/2 {
		r.unwanted = &stretch{first: now}
	}
	r.unwanted.last = now
	return now-r.unwanted.first >= patience
}
