package standin

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"lodestar/api"
	"lodestar/internal/node"
	"lodestar/internal/platform/wait"
)

// away is how long the trunks are gone. It is past the ten seconds after which work takes another route.
const away = 30 * time.Second

// recall rolls a release to all back on every site, as soon as it is saved.
func (r *run) recall(ctx context.Context) error {
	submission := api.Submission{App: commonApp(r.Apps - 1), Targets: everySite}
	good, err := r.deploy(ctx, submission)
	if err == nil {
		err = r.awaitShown(ctx, good.Saved, everySite)
	}
	if err == nil {
		_, err = r.deploy(ctx, submission)
	}
	if err != nil {
		return err
	}
	began := time.Now()
	saved, err := r.client.Submit(ctx, api.Submission{Action: api.Rollback, App: good.App, Targets: everySite, To: good.Generation, Brief: true})
	if err != nil {
		return err
	}
	r.result.since("a rollback to all, saved", began)
	r.truth.saved(saved, good.release, r.picked(everySite))
	if err := r.awaitShown(ctx, saved, everySite); err != nil {
		return err
	}
	r.result.since("a rollback to all, shown", began)
	for cluster := range r.open {
		arrived, _ := r.truth.times(pair{saved.App, cluster})
		r.result.add("a rollback to all, at each site", seconds, arrived.Sub(began).Seconds())
	}
	return nil
}

// trunksReturn parts every relay from the ground, saves a release to all meanwhile, and brings them back at once.
func (r *run) trunksReturn(ctx context.Context) error {
	for repeat := range r.Repeats {
		r.network.wires.cut.Store(true)
		d, err := r.deploy(ctx, api.Submission{App: commonApp(repeat % r.Apps), Targets: everySite})
		if err != nil {
			return err
		}
		r.result.since("a release to all, saved", d.began)
		wait.For(ctx, away-time.Since(d.began))
		err = r.beside(ctx, busiest/2, func() error {
			r.network.wires.cut.Store(false)
			defer r.result.since("shown, after the return", time.Now())
			return r.awaitShown(ctx, d.Saved, everySite)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// blackout kills all three replicas, and starts them together.
func (r *run) blackout(ctx context.Context) error {
	rollBack, err := r.armProbe(ctx)
	if err != nil {
		return err
	}
	for _, n := range r.ground.nodes {
		r.host.kill(n)
	}
	began := time.Now()
	for _, n := range r.ground.nodes {
		if err := r.host.start(n); err != nil {
			return err
		}
	}
	if err := rollBack(began); err != nil {
		return err
	}
	return r.timeRelease(ctx, api.Submission{App: commonApp(0), Targets: everySite}, "a release to all")
}

// emptyReplica wipes a follower, and rolls the probe back while it copies.
func (r *run) emptyReplica(ctx context.Context) error {
	for range r.Repeats {
		leader, err := r.ground.await(ctx, leading)
		if err != nil {
			return err
		}
		wiped := r.ground.nodes[(leader+1)%replicas]
		data := filepath.Join(filepath.Dir(wiped.Path()), "data")
		r.result.add("one replica's disk", bytes, sizeOf(data))
		err = r.beside(ctx, busiest/2, func() error {
			r.host.kill(wiped)
			if err := errors.Join(os.RemoveAll(data), os.Mkdir(data, 0o700)); err != nil {
				return err
			}
			defer r.result.since("an empty replica, until ready", time.Now())
			if err := r.host.start(wiped); err != nil {
				return err
			}
			_, err := r.ground.await(ctx, func(index int, health node.Health) bool { return index == wiped.Index && health.Ready })
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) backup(ctx context.Context) error {
	return r.beside(ctx, busiest/10, func() error {
		defer r.result.since("a backup", time.Now())
		return r.client.Backup(ctx, func(file io.Reader, _ api.Replica) error {
			size, err := io.Copy(io.Discard, file)
			r.result.add("its size", bytes, float64(size))
			return err
		})
	})
}
