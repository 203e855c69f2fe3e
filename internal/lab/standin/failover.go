package standin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/node"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/wait"
)

// failover loses the leader during a release to all, and rolls the probe back at once.
func (r *run) failover(ctx context.Context) error {
	lose := r.killLeader
	if r.shared() {
		lose = r.awaitPowerCut
	}
	for repeat := range r.Repeats {
		rollBack, err := r.armProbe(ctx)
		if err != nil {
			return err
		}
		leader, err := r.ground.await(ctx, leading)
		if err != nil {
			return err
		}
		if err := lose(ctx, r.ground.nodes[leader], api.Submission{App: commonApp(repeat % r.Apps), Targets: everySite}, rollBack); err != nil {
			return err
		}
		began := time.Now()
		if _, err := r.ground.await(ctx, func(index int, health node.Health) bool { return index == leader && health.Ready }); err != nil {
			return err
		}
		r.result.since("a restart, until ready", began)
	}
	return nil
}

// killLeader returns once it has started the leader again.
func (r *run) killLeader(ctx context.Context, leader config.Node, release api.Submission, rollBack rollback) error {
	d, err := r.deploy(ctx, release)
	if err != nil {
		return err
	}
	wait.For(ctx, busiest/2)
	r.host.kill(leader)
	if err := errors.Join(rollBack(time.Now()), r.awaitShown(ctx, d.Saved, everySite)); err != nil {
		return err
	}
	r.result.since("a release to all, shown", d.began)
	return r.host.start(leader)
}

// awaitPowerCut sends one release after another until someone cuts the leader's power, so that the cut
// falls in one. It returns once they have started the leader again.
func (r *run) awaitPowerCut(ctx context.Context, leader config.Node, release api.Submission, rollBack rollback) error {
	fmt.Fprintf(r.Progress, "Cut the power of host %d, which leads.\n", leader.Index)
	lost := make(chan struct{})
	operators, both := errgroup.WithContext(ctx)
	operators.Go(func() error {
		at, err := r.awaitListening(both, leader, false)
		close(lost)
		if err != nil {
			return err
		}
		return rollBack(at)
	})
	operators.Go(func() error {
		for {
			d, err := r.deploy(both, release)
			if err == nil {
				err = r.awaitShown(both, d.Saved, everySite)
			}
			if err != nil {
				return err
			}
			select {
			case <-lost:
				r.result.since("a release to all, shown", d.began)
				return nil
			default:
				r.result.since("one before the cut, shown", d.began)
			}
		}
	})
	if err := operators.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(r.Progress, "Start host %d again, with the same command.\n", leader.Index)
	_, err := r.awaitListening(ctx, leader, true)
	return err
}

// awaitListening returns when a replica began to take connections, or ceased to. Its kernel answers, however busy it is.
func (r *run) awaitListening(ctx context.Context, replica config.Node, wanted bool) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	for wait.For(ctx, healthGap/10) {
		asked := time.Now()
		conn, err := net.DialTimeout("tcp", replica.Listen.Plus(config.MetricsPort).String(), healthGap)
		if err == nil {
			conn.Close()
		}
		if (err == nil) == wanted {
			return asked, nil
		}
	}
	return time.Time{}, fmt.Errorf("waiting for that to be done to host %d: %w", replica.Index, ctx.Err())
}
