package ondisk

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"lodestar/internal/depot"
	"lodestar/internal/digest"
	"lodestar/internal/lab/artifact"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lan"
	"lodestar/internal/release"
	"lodestar/internal/upload"
)

// BenchmarkSpread gives every member an uplink that takes 8 s for the release,
// as a gigabit does for a gigabyte. Run it with -benchtime 1x.
func BenchmarkSpread(b *testing.B) {
	for _, c := range []struct{ machines, size int }{{1, 16 << 20}, {200, 16 << 20}, {1, 128 << 20}, {40, 128 << 20}} {
		b.Run(fmt.Sprintf("%dMiB/%d", c.size>>20, c.machines), func(b *testing.B) {
			site, s := newSite(b, c.machines), newSample(b, noise(1, c.size))
			for i, m := range site {
				if m.uplink = (&uplink{bytesPerSecond: c.size / 8}); i < lan.Replicas {
					m.plant(b, s)
				}
			}
			b.ResetTimer()
			var fetches sync.WaitGroup
			for _, agent := range site[lan.Replicas:] {
				fetches.Go(func() {
					if err := agent.get(s.ID()); err != nil {
						b.Error(err)
					}
				})
			}
			fetches.Wait()
		})
	}
}

// BenchmarkDeepOps uploads, secures and patches every fortieth deploy of
// deep-ops, one at a time, with all three replicas in this process. Run it with
// -benchtime 1x -cpu 8.
func BenchmarkDeepOps(b *testing.B) {
	day, err := scenario.Load("deep-ops")
	ok(b, err)
	installed := map[[2]string]bool{}
	for _, app := range day.Apps {
		for _, cluster := range app.Preinstalled {
			installed[[2]string{app.Name, cluster}] = true
		}
	}
	var deploys, timed int
	var total time.Duration
	for _, op := range day.Ops {
		if op.Kind != scenario.Deploy {
			continue
		}
		installs := slices.ContainsFunc(op.Clusters, func(cluster string) bool { return !installed[[2]string{op.App, cluster}] })
		for _, cluster := range op.Clusters {
			installed[[2]string{op.App, cluster}] = true
		}
		if deploys++; deploys%40 != 0 {
			continue
		}
		app := day.App(op.App)
		b.Run(fmt.Sprintf("%s/%s/%g/install=%v", app.Kind, app.Size, op.Change, installs), func(b *testing.B) {
			old := artifact.App{Name: app.Name, Kind: string(app.Kind), Size: int64(app.Size)}.Version()
			timeDeploy(b, old, old.Next(op.Change), installs)
			total, timed = total+b.Elapsed(), timed+1
		})
	}
	b.Run("all", func(b *testing.B) { b.ReportMetric(float64(timed)*24/total.Hours(), "releases/day") })
}

// timeDeploy leaves out the operator's reading of the artifact.
func timeDeploy(b *testing.B, old, next artifact.Version, installs bool) {
	b.StopTimer()
	ground, dir := newSite(b, 0), b.TempDir()
	open := func(v artifact.Version) *release.Artifact {
		ok(b, release.Remove(dir))
		ok(b, v.Write(dir))
		a, err := release.Open(b.Context(), dir)
		ok(b, err)
		b.Cleanup(func() { _ = a.Close() })
		return a
	}
	save := func(a *release.Artifact) digest.Sum {
		ok(b, upload.Client{HTTP: ground[0].server.Client(), URL: ground[0].server.URL}.Send(b.Context(), a.Manifest, a, nil))
		ok(b, ground[0].secure(a.ID()))
		for _, replica := range ground {
			ok(b, replica.get(a.ID()))
		}
		return a.ID()
	}
	base := save(open(old))
	files := open(next)
	b.ResetTimer()
	b.StartTimer()
	target := save(files)
	var orders []depot.Order
	if target != base {
		orders = append(orders, depot.Order{Target: target, Base: base, Within: time.Hour})
	}
	if installs {
		orders = append(orders, depot.Order{Target: target, Within: time.Hour})
	}
	for _, order := range orders {
		patch := ground[0].build(b, order)
		for _, replica := range ground {
			ok(b, await(func(done func(error)) { replica.ground.FetchPatch(patch.ID, done) }))
		}
	}
	b.StopTimer()
}
