package standin

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/platform/wait"
)

// Of 20,000 releases a day, fifty go to every site, and the rest make 100,000 pairs.
const (
	toAllEvery  = 400
	toRingEvery = 100
	urgentEvery = 20
	mostTargets = 40
)

// steady submits releases at random moments, whether or not earlier ones have been answered.
// A few apps and sites get most of them. The probe is rolled back all the while.
func (r *run) steady(ctx context.Context) error {
	r.result.add("memory before, largest replica", bytes, r.ground.usage(ctx).mostMemory())
	draw := rand.New(rand.NewPCG(r.Seed, 2))
	apps, sites := rand.NewZipf(draw, 1.1, 2, uint64(r.Apps-1)), rand.NewZipf(draw, 1.1, 50, uint64(r.Sites-1))
	sizes := rand.NewZipf(draw, 1.7, 1, mostTargets-1)
	operators, ctx := errgroup.WithContext(ctx)
	end := time.Now().Add(r.Steady)
	operators.Go(func() error { return r.timeOutside(ctx, outsideUnderLoad, end) })
	operators.Go(func() (err error) {
		for err == nil && time.Now().Before(end) {
			err = r.beside(ctx, 0, func() error { return nil })
		}
		return err
	})
	for number, next := 1, time.Now(); next.Before(end) && wait.For(ctx, time.Until(next)); number++ {
		next = next.Add(time.Duration(draw.ExpFloat64() / r.Rate * float64(time.Second)))
		submission, name := api.Submission{App: commonApp(int(apps.Uint64()))}, "a release to a few"
		switch {
		case number%toAllEvery == toAllEvery/10:
			submission.Targets, name = everySite, "a release to all"
		case number%toRingEvery == toRingEvery/10:
			submission.Targets, name = api.Targets{Labels: map[string]string{"ring": strconv.Itoa(int(sites.Uint64()) / closedEvery % rings)}}, "a release to a tenth"
		default:
			chosen := map[string]bool{}
			for range 1 + sizes.Uint64() {
				if site := r.layout.fleet.Clusters[sites.Uint64()].Name; !chosen[site] {
					chosen[site], submission.Targets.Clusters = true, append(submission.Targets.Clusters, site)
				}
			}
		}
		if number%urgentEvery == 0 {
			submission.Priority = new(api.Urgent)
		}
		operators.Go(func() error { return r.timeRelease(ctx, submission, name) })
	}
	return operators.Wait()
}
