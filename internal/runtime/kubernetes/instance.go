package kubernetes

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/applog"
	"lodestar/internal/runtime/health"
	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kubernetes/plan"
)

const (
	firstRetry, lastRetry = 20 * time.Millisecond, time.Second
	// longestTry is how long a removal goes on before the agent hears what it waits for, and can change its orders.
	longestTry = 10 * time.Second
)

func (r *Runtime) newConverger(desired plan.Desired, log io.Writer) *converger {
	desired.Speed, desired.Registry = r.config.Loop.Speed(), r.config.Registry.String()
	r.client.ForgetKinds()
	book := &logbook{out: log, now: r.config.Loop.Now, secrets: desired.Secrets, noted: map[string]bool{}}
	return &converger{server: r.client, desired: desired, log: book, now: time.Now}
}

// pinned names all the images that this machine serves, as an app's pods would.
func (r *Runtime) pinned(app string) map[string]bool {
	names := map[string]bool{}
	for _, served := range r.images() {
		names[plan.Pinned(app, served)] = true
	}
	return names
}

// follow runs an instance. It returns nil once ctx ends, or why the objects cannot be applied, or are no longer its own.
func (r *Runtime) follow(ctx context.Context, started agent.Instance, confirmed func() bool, log io.Writer) (end error) {
	opened, err := r.open(started.Release)
	var desired plan.Desired
	if err == nil {
		desired, err = plan.Render(started, opened, r.config.Registry.String())
	}
	c := r.newConverger(desired, log)
	if err != nil {
		c.log.say(err.Error())
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	defer cancel()
	beside.Go(r.openInstalled)
	beside.Go(func() {
		applog.Bound(ctx, r.LogPath(started.App, false), func(err error) { r.Warn("cannot bound a log", err) })
	})
	var unpruned, overwritten, unrestarted string
	emit := func(event agent.Event) {
		event.Unpruned, event.Overwritten, event.Unrestarted = unpruned, overwritten, unrestarted
		r.emit(event)
	}
	health.Watch(ctx, started, r.config.Loop.Speed(), func(context.Context) error {
		c.desired.LastGood, c.desired.Images = desired.LastGood || confirmed(), r.pinned(started.App)
		began := time.Now()
		last := c.check(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		c.log.tell(last)
		switch err := last.Verdict; {
		case err == nil:
			if last.OlderImages != nil {
				r.notePulled(started.App, r.releasesWith(started.App, started.Release, last.OlderImages))
			}
			unpruned, overwritten, unrestarted = last.Left, last.Overwritten, last.Unrestarted
			if last.Untidy != nil {
				unpruned = strings.ToValidUTF8(plan.WithoutSecrets(last.Untidy.Error(), desired.Secrets), "?")
			}
			return nil
		case errors.Is(err, kube.ErrNotYet):
		case errors.Is(err, kube.ErrUnavailable) && c.memory.Begun: // until then its permit grows stale, so it ends
			last.Verdict = health.Blind{Cause: err}
		default:
			end = err
			cancel()
		}
		return health.Timed{Cause: last.Verdict, Took: time.Duration(float64(time.Since(began)) * c.desired.Speed)}
	}, emit)
	if c.memory.Unfenced != nil { // it was stopped just after a write, which may have been late
		c.desired.Stopped = true
		c.settle(context.WithoutCancel(ctx))
	}
	return end
}

// settle checks until the verdict is final, or for longestTry.
func (c *converger) settle(ctx context.Context) plan.Plan {
	for began := time.Now(); ; {
		last := c.check(ctx)
		spent := time.Since(began)
		if !errors.Is(last.Verdict, kube.ErrNotYet) || spent > longestTry || !wait.For(ctx, min(max(spent/8, firstRetry), lastRetry)) {
			return last
		}
	}
}

// Withdraw implements agent.Withdrawer.
func (r *Runtime) Withdraw(w agent.Withdrawal, done func(string, error)) {
	c := r.newConverger(plan.Desired{
		App: w.App, Generation: w.Generation, Purge: w.Data, Rollback: w.Undoes, GivesBack: w.GivesBack,
		Abandon: w.Abandon && !w.Undoes, Yields: w.Yields,
		Deadline: time.Duration(spec.DefaultApp().Rollout.Deadline),
	}, io.Discard)
	if tried := r.withdrawing[w.App]; tried != nil && tried.desired.Generation == w.Generation {
		c.memory, c.log = tried.memory, tried.log
	}
	delete(r.withdrawing, w.App)
	go func() {
		if log, err := os.OpenFile(r.LogPath(w.App, false), os.O_WRONLY|os.O_APPEND, 0); err == nil {
			defer log.Close()
			c.log.out = log
		}
		r.openInstalled()
		c.desired.Images = r.pinned(w.App)
		last := c.settle(r.ctx)
		if last.Verdict != nil {
			c.log.tell(last)
		} else if last.OlderImages != nil {
			r.notePulled(w.App, nil)
		}
		r.config.Loop.Post(func() {
			if last.Verdict != nil {
				r.withdrawing[w.App] = c
			} else if last.CalledOff {
				last.Verdict = agent.ErrCalledOff
			}
			done(last.Left, last.Verdict)
		})
	}()
}
