package standin

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/platform/wait"
)

const (
	// crowd is how many clients share the overload, and fewTargets how many sites most of its releases have.
	crowd, fewTargets = 30, 5
	// urgentApp is deployed, as urgent, to a site behind a relay.
	urgentApp = "fix"
)

// overload submits routine releases at a rate that the ground cannot take, with the command line's
// patience. One in toAllEvery goes to every site. Urgent deploys and rollbacks are timed all the while.
func (r *run) overload(ctx context.Context) error {
	clients := make([]*api.Client, crowd)
	for i := range clients {
		var err error
		if clients[i], err = r.ground.client(0); err != nil {
			return err
		}
		defer clients[i].Close()
	}
	rollBack, err := r.armProbe(ctx)
	if err != nil {
		return err
	}
	if err := r.timeOutside(ctx, outsideAtRest, time.Time{}); err != nil {
		return err
	}
	draw, end := rand.New(rand.NewPCG(r.Seed, 3)), time.Now().Add(r.Steady)
	operators, ctx := errgroup.WithContext(ctx)
	operators.Go(func() error { return r.timeOutside(ctx, outsideUnderLoad, end) })
	operators.Go(func() error {
		wait.For(ctx, r.Steady/2)
		return rollBack(time.Now())
	})
	operators.Go(func() (err error) {
		fix := api.Submission{App: urgentApp, Priority: new(api.Urgent), Targets: api.Targets{Clusters: []string{r.layout.fleet.Clusters[1].Name}}}
		for err == nil && time.Now().Before(end) {
			began := time.Now()
			if err = r.timeRelease(ctx, fix, "an urgent deploy"); err == nil {
				arrived, ran := r.truth.times(pair{fix.App, fix.Targets.Clusters[0]})
				r.result.add("an urgent deploy, intent at its site", seconds, arrived.Sub(began).Seconds())
				r.result.add("an urgent deploy, running", seconds, ran.Sub(began).Seconds())
			}
		}
		return err
	})
	for number, next := 1, time.Now(); next.Before(end) && wait.For(ctx, time.Until(next)); number++ {
		next = next.Add(time.Duration(draw.ExpFloat64() / r.Overload * float64(time.Second)))
		submission, name := api.Submission{App: commonApp(draw.IntN(r.Apps)), Targets: everySite}, "a release to all"
		if number%toAllEvery != toAllEvery/10 {
			submission.Targets, name = api.Targets{}, "a release to a few"
			for i, first := 0, draw.IntN(r.Sites); i < fewTargets; i++ {
				submission.Targets.Clusters = append(submission.Targets.Clusters, r.layout.fleet.Clusters[(first+i*(r.Sites/fewTargets))%r.Sites].Name)
			}
		}
		operators.Go(func() error {
			d, err := r.deployBy(ctx, clients[number%crowd], submission)
			outcome := ", saved"
			if api.KindOf(err) == api.Unavailable {
				outcome, err = ", given up", nil
				r.truth.unanswered(submission.App, d.release)
			}
			r.result.since(name+outcome, d.began)
			return err
		})
	}
	err = operators.Wait()
	r.result.since("the last answer, after the load had ended", end)
	return err
}
