package health

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/spec"
)

type verdict struct {
	agent.Event
	at time.Duration
}

// watch has a minute's verdicts under a minHealthy of 10 s. check is told the instance's age.
func watch(t *testing.T, check func(context.Context, time.Duration) error) (verdicts []verdict) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began, instance := time.Now(), agent.Instance{Spec: spec.App{Rollout: spec.Rollout{MinHealthy: spec.Duration(10 * time.Second)}}}
		Watch(ctx, instance, 1, func(ctx context.Context) error { return check(ctx, time.Since(began)) }, func(event agent.Event) {
			verdicts = append(verdicts, verdict{event, time.Since(began)})
		})
	})
	return verdicts
}

func TestACheckThatHangsPastMinHealthyIsNotExcused(t *testing.T) {
	verdicts := watch(t, func(ctx context.Context, age time.Duration) error {
		if age > 6*time.Second && age < 7*time.Second {
			<-ctx.Done()
		}
		return ctx.Err()
	})
	if !slices.ContainsFunc(verdicts, func(v verdict) bool { return !v.Healthy }) {
		t.Errorf("the verdicts were %v", verdicts)
	}
}

func TestChecksThatPassAreToldAndSlowDownGradually(t *testing.T) {
	verdicts := watch(t, func(_ context.Context, age time.Duration) error {
		if age > 40*time.Second && age < 47*time.Second { // which is one check
			return errors.New("a miss")
		}
		return nil
	})
	for i := 1; i < len(verdicts); i++ {
		before, v := verdicts[i-1], verdicts[i]
		if !v.Checked || v.at-before.at > max(time.Second, before.at-10*time.Second) {
			t.Errorf("%v followed %v", v, before)
		}
	}
	if len(verdicts) < 15 || len(verdicts) > 20 {
		t.Errorf("the verdicts were %v", verdicts)
	}
}
