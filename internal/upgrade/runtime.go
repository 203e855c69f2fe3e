package upgrade

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lodestar/internal/agent"
	"lodestar/internal/digest"
	"lodestar/internal/loop"
	"lodestar/internal/spec"
	"lodestar/internal/wait"
)

const (
	instanceFile = "instance"
	// excuseAfter is how long an agent waits for a controller that is out of
	// reach, when the other two are upgraded.
	excuseAfter = time.Minute
	// settleAfter is how long a started agent has to say which releases it uses.
	settleAfter = time.Minute
)

// Runtime is an agent.Runtime whose one instance is the agent itself. The
// instance is healthy once the controllers and then this agent run its release.
// So an upgrade is rolled out, gated, turned back and reported like any app.
type Runtime struct {
	ctx         context.Context
	loop        loop.Loop
	keeper      *Keeper
	controllers *Group
	events      func(agent.Event)

	// instance has no ID if there is none. It is stored, as it outlives this process.
	instance agent.Instance
	abandon  context.CancelFunc
	retained []digest.Sum
	output   []byte
}

// NewRuntime returns an agent's. Its work ends with ctx.
func NewRuntime(ctx context.Context, l loop.Loop, keeper *Keeper, controllers *Group) (_ *Runtime, err error) {
	r := &Runtime{ctx: ctx, loop: l, keeper: keeper, controllers: controllers, abandon: func() {}}
	r.instance, err = load[agent.Instance](r.path())
	return r, err
}

func (r *Runtime) path() string { return filepath.Join(r.keeper.dir, instanceFile) }

// Watch implements agent.Runtime.
func (r *Runtime) Watch(events func(agent.Event)) []agent.Instance {
	r.events = events
	if r.instance.ID == "" {
		r.loop.After(loop.Wall(r.loop, settleAfter), r.tidy)
		return nil
	}
	r.pursue()
	return []agent.Instance{r.instance}
}

// Prepare implements agent.Runtime.
func (r *Runtime) Prepare(_ string, release digest.Sum, done func(error)) {
	var err error
	r.loop.Go(func() { err = r.keeper.Install(release, r.keeper.releaseDir(release)) }, func() { done(err) })
}

// Start implements agent.Runtime.
func (r *Runtime) Start(instance agent.Instance) {
	if instance.App != spec.SelfApp || instance.Hook {
		r.exit(agent.Event{ID: instance.ID, Problem: fmt.Sprintf("the runtime %s is only for the app %s, and runs no hook", spec.Self, spec.SelfApp)})
		return
	}
	if err := save(r.path(), instance); err != nil {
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
		if err := save(r.path(), r.instance); err != nil {
			r.loop.Log().Warn("cannot note the end of an upgrade", "error", err)
		}
	}
	event.Exited, event.Problem = true, strings.ToValidUTF8(event.Problem, "?")
	r.loop.Post(func() { r.events(event) })
}

// pursue works towards the instance's program, off the loop.
func (r *Runtime) pursue() {
	ctx, abandon := context.WithCancel(r.ctx)
	r.abandon = abandon
	id, want := r.instance.ID, Want{Release: r.instance.Release, Generation: r.instance.Generation, Spec: r.instance.Spec}
	tell := func(event agent.Event, failure *Failure) {
		r.loop.Post(func() {
			switch event.ID = id; {
			case ctx.Err() != nil:
			case failure != nil:
				r.output, event.Problem = failure.Output, failure.Problem
				r.exit(event)
			default:
				r.events(event)
			}
		})
	}
	go func() {
		for began := time.Now(); ; {
			event, failure, again := r.step(ctx, want, time.Since(began))
			if tell(event, failure); !again || !wait.For(ctx, pollGap) {
				return
			}
		}
	}()
}

func (r *Runtime) step(ctx context.Context, want Want, waited time.Duration) (event agent.Event, failure *Failure, again bool) {
	switch status := r.keeper.running(); {
	case status.Release == want.Release:
		return agent.Event{Healthy: status.Settled}, nil, false
	case status.Failure.bars(want.Release, want.Generation):
		return event, status.Failure, false
	}
	excused := 0
	if waited > excuseAfter {
		excused = 1
	}
	failure, waiting := r.controllers.progress(ctx, want, excused)
	if waiting == nil && failure == nil && ctx.Err() == nil {
		waiting = r.keeper.begin(want, always)
	}
	if waiting != nil {
		event.Problem = waiting.Error()
	}
	return event, failure, failure == nil
}

// Tail implements agent.Runtime, with the output of the last trial that failed.
func (r *Runtime) Tail(_ string, _ bool, limit int, done func([]byte, int64)) {
	r.loop.Post(func() { done(r.output[max(0, len(r.output)-limit):], 0) })
}

// Purge implements agent.Runtime. An upgrade has no data of its own.
func (r *Runtime) Purge(_ string, done func(error)) { r.loop.Post(func() { done(nil) }) }

// Retain implements agent.Runtime. An agent whose program is no longer listed
// goes back to the installed one.
func (r *Runtime) Retain(releases []digest.Sum) {
	r.retained = releases
	r.tidy()
}

func (r *Runtime) tidy() {
	status, installed := r.keeper.running(), Want{Generation: r.instance.Generation}
	unwanted := r.instance.ID == "" && !status.Release.IsZero() && !slices.Contains(r.retained, status.Release)
	retained := r.retained
	go func() {
		r.keeper.sweep(retained...)
		if unwanted && !status.Failure.bars(installed.Release, installed.Generation) {
			if err := r.keeper.begin(installed, always); err != nil {
				r.keeper.log.Warn("cannot go back to the installed program", "error", err)
			}
		}
	}()
}
