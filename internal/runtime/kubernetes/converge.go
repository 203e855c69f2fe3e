package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kubernetes/plan"
)

// mostPlans bounds a check, in case someone undoes each write as fast as it is made.
const mostPlans = 32

var errStale = kube.NotYet(errors.New("another machine is at work on the app"))

// converger carries out the plans for one desired state.
type converger struct {
	server  server
	desired plan.Desired
	memory  plan.Memory
	log     *logbook
	now     func() time.Time
}

// check plans and writes until nothing more can be done at once. The last plan's Verdict is the check's.
func (c *converger) check(ctx context.Context) (last plan.Plan) {
	c.desired.Namespace, last.Verdict = c.server.Namespace()
	if last.Verdict != nil {
		return last
	}
	// The agent judges a rollout only by a check that has ended.
	limited, cancel := context.WithTimeout(ctx, c.desired.WallDeadline())
	defer cancel()
	for again, plans := true, 0; again && plans < mostPlans; plans++ {
		var err error
		if last, err = c.plan(limited); err == nil {
			again, err = c.carryOut(limited, &last)
		}
		if err != nil {
			last.Verdict, again = c.unlessOutage(ctx, err), errors.Is(err, errStale) || errors.Is(err, kube.ErrConflict)
		}
	}
	return last
}

// plan reads until the plan lacks nothing.
func (c *converger) plan(ctx context.Context) (plan.Plan, error) {
	for live, now := (plan.Snapshot{}), c.now(); ; {
		next := plan.Make(c.desired, c.memory, live, now)
		if len(next.Reads) == 0 {
			return next, nil
		}
		if err := c.read(ctx, next.Reads, live); err != nil {
			return plan.Plan{}, err
		}
	}
}

// carryOut makes a plan's writes, and reports whether the next plan may differ. It adds their
// failures to the plan's verdicts, and returns only one that leaves the rest of the plan void.
func (c *converger) carryOut(ctx context.Context, p *plan.Plan) (again bool, _ error) {
	// What was read may be another version's.
	if err := c.fence(ctx, p.Basis); err != nil {
		return false, err
	}
	c.memory = p.Memory
	if p.Inventory != nil {
		saved, err := c.server.Write(ctx, *p.Inventory)
		if err != nil {
			return false, fmt.Errorf("%v: %w", p.Inventory.Ref, err)
		}
		p.Basis, c.memory.Begun = saved.Text("metadata", "resourceVersion"), true
	}
	c.log.once(p.Notes...)
	var failure error
	failed := map[kube.Ref]bool{}
	for _, action := range p.Actions {
		if failed[action.Ref] {
			continue
		}
		// The machine may have been frozen since the last write. It may be frozen after the fence
		// too, so the write's own condition is read first, while no newer generation can have begun.
		action, err := c.conditional(ctx, action)
		if err := c.fence(ctx, p.Basis); err != nil {
			return false, err
		}
		c.memory.Unfenced = p.Memory.Unfenced
		if err == nil {
			err = c.write(ctx, action)
		}
		again = again || err == nil || errors.Is(err, kube.ErrConflict)
		if err == nil {
			continue
		}
		err, failed[action.Ref] = fmt.Errorf("%v: %w", action.Ref, err), true
		switch {
		case interrupts(err):
			return false, err
		case action.Aside:
			p.Untidy = err
		default:
			failure = cmp.Or(failure, err)
		}
	}
	if p.Persists {
		failure = kube.NotYet(failure)
	}
	p.Verdict = cmp.Or(failure, p.Verdict)
	if again {
		p.Verdict = kube.NotYet(p.Verdict)
	}
	return again || p.Memory.JustReady, nil
}

// conditional has an apply fail if its object is written meanwhile. The plan's own reading is too old
// for that: the plan's earlier writes, and the controllers that act on them, would fail it each time.
func (c *converger) conditional(ctx context.Context, action plan.Action) (plan.Action, error) {
	if action.Verb != kube.Applying || action.Body.Get("metadata", "resourceVersion") != nil {
		return action, nil
	}
	limited, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	version, err := c.server.Version(limited, action.Ref)
	return action.At(version), c.unlessOutage(ctx, err)
}

func (c *converger) write(ctx context.Context, action plan.Action) error {
	live, err := c.server.Write(ctx, action.Write)
	if kube.TakesNoVersion(err) {
		delete(action.Body.Map("metadata"), "resourceVersion") // conditional has copied it
		live, err = c.server.Write(ctx, action.Write)
	}
	if err != nil {
		return c.unlessOutage(ctx, err)
	}
	if action.Says != "" {
		c.log.say(action.Says)
	}
	if action.Settles {
		c.memory.Settled[action.Ref] = true
	}
	if isMaking := action.Verb == kube.Applying || action.Verb == kube.Creating && action.Ref.Type() == kube.Job; isMaking && live.UID() != action.Over && kube.IsAsMade(live) {
		c.memory.Made[action.Ref], c.memory.Unfenced = true, live
	}
	return nil
}

// fence fails unless the inventory is still at a resourceVersion.
func (c *converger) fence(ctx context.Context, basis string) error {
	version, err := c.probe(ctx)
	if err == nil && version != basis {
		return errStale
	}
	return err
}

// interrupts reports whether an error is about the instance, and not about its release.
func interrupts(err error) bool {
	return errors.Is(err, plan.ErrOvertaken) || errors.Is(err, kube.ErrUnavailable) || errors.Is(err, context.Canceled)
}
