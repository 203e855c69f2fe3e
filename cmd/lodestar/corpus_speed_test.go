package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/inflate"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
)

// upgrade is an app on one cluster, and the two releases that it goes between.
type upgrade struct {
	app, cluster string
	from, to     *release.Artifact
}

// upgradesIn pairs each N.tar under a directory with the one after it.
func upgradesIn(t *testing.T, dir string) (upgrades []upgrade) {
	for _, series := range must(os.ReadDir(dir)) {
		var last *release.Artifact
		for i, path := range must(filepath.Glob(filepath.Join(dir, series.Name(), "?.tar"))) {
			files := must(release.Open(t.Context(), path))
			t.Cleanup(func() { files.Close() })
			files.Manifest = must(inflate.Images(t.Context(), inflate.Guess(files.Manifest, files), files.Manifest, files))
			if last != nil {
				upgrades = append(upgrades, upgrade{app: fmt.Sprint(series.Name(), "-", i), from: last, to: files})
			}
			last = files
		}
	}
	return upgrades
}

// marked adds an empty file, so that a repeated upgrade has a patch of its own.
func marked(files *release.Artifact, mark string) *release.Artifact {
	entries := append(slices.Clone(files.Entries()), release.Entry{Path: mark, Kind: release.File, Mode: 0o644})
	slices.SortFunc(entries, func(a, b release.Entry) int { return strings.Compare(a.Path, b.Path) })
	return files.As(must(release.New(entries)))
}

// Every pair in $LODESTAR_PAIRS counts the same. Each is deployed three times, to
// clusters of deep-ops in turn, all at once. The time runs until the last patch is made.
// A single pair is deployed once, for the memory that its patch takes.
func TestGroundSavesAndPatchesRealReleases(t *testing.T) {
	measuring(t)
	// It gives the ground's rate on real releases, in journal/measurements.md. Off because the repository has
	// none; set it to take that figure again.
	if os.Getenv("LODESTAR_PAIRS") == "" {
		t.Skip("set LODESTAR_PAIRS to a directory of NAME/1.tar, NAME/2.tar and so on")
	}
	const operators = 8
	pairs, m := upgradesIn(t, os.Getenv("LODESTAR_PAIRS")), pinnedMonth(t, pin(t, build(t), 3))
	if len(pairs) == 0 {
		t.Fatal("there are no pairs")
	}
	passes := min(3, len(pairs))
	var upgrades []upgrade
	for pass := range passes {
		for _, u := range pairs {
			u.app, u.cluster = fmt.Sprint(u.app, "-", pass), m.fleet.Fleet.Clusters[len(upgrades)%len(m.fleet.Fleet.Clusters)].Name
			u.to = marked(u.to, u.app)
			upgrades = append(upgrades, u)
		}
	}
	deploy := func(u upgrade, files *release.Artifact) error {
		submission := api.Submission{App: u.app, Targets: api.Targets{Clusters: []string{u.cluster}}, Spec: spec.DefaultApp()}
		submission.Spec.Command = []string{"sleep", "1"}
		_, err := m.client.Deploy(t.Context(), submission, files, nil)
		return err
	}
	for _, u := range upgrades {
		m.report(map[string]digest.Short{u.cluster: u.from.ID().Short()})
		must(0, deploy(u, u.from))
		m.settle()
	}
	m.awaitHealthy()

	busiest, began := m.watchProcessors(), time.Now()
	var group errgroup.Group
	group.SetLimit(operators)
	for _, u := range upgrades {
		group.Go(func() error { return deploy(u, u.to) })
	}
	must(0, group.Wait())
	saved, peak := time.Since(began), 0.0
	for _, u := range upgrades {
		for must(m.client.Explain(t.Context(), api.Query{App: u.app}))[0].Forecast.Estimated {
			time.Sleep(500 * time.Millisecond)
		}
	}
	took := time.Since(began)
	var log string
	for _, replica := range m.ground {
		log += replica.printed()
		peak = max(peak, megabytesIn(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", replica.PID))))["VmHWM:"])
	}
	perDay := float64(len(upgrades)) * 24 / took.Hours()
	t.Logf("%d pairs, %d times: saved in %.0f s and patched in %.0f s, with %.0f s of processor and %.0f MB resident at most: %.0f releases a day",
		len(pairs), passes, saved.Seconds(), took.Seconds(), busiest().Seconds(), peak, perDay)
	for effort := depot.Best; effort <= depot.Raw; effort++ {
		builds, bytes := regexp.MustCompile(fmt.Sprint("effort=", effort, ` bytes=(\d+)`)).FindAllStringSubmatch(log, -1), 0
		for _, found := range builds {
			bytes += must(strconv.Atoi(found[1]))
		}
		t.Logf("%d patches at %v, of %.0f MB", len(builds), effort, float64(bytes)/1e6)
	}
	if perDay < 20_000 && len(pairs) > 1 || peak > 2000 {
		t.Fail()
	}
}
