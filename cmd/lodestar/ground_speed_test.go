package main

import (
	"archive/tar"
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/lab/artifact"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/spec"
)

// pinnedMonth runs each replica by one of the first three command lines.
func pinnedMonth(t *testing.T, programs [][]string) *month {
	m := prepareMonth(t)
	for index := range m.ground {
		m.ground[index] = launch(t, programs[index], nil, "ground", "--config", m.config(fmt.Sprint("ground/", index)))
	}
	m.awaitHealthy()
	return m
}

// awaitHealthy returns once every replica runs, and has a copy of every release.
func (m *month) awaitHealthy() {
	eventually(m.t, "three healthy replicas", func() bool {
		replicas, err := m.client.Replicas(m.t.Context())
		return err == nil && !slices.ContainsFunc(replicas, func(r api.Replica) bool { return !r.Healthy })
	})
}

func appFile(t *testing.T, dir, name, artifact string) string {
	return write(t, filepath.Join(dir, name+".yaml"), fmt.Sprintf("metadata: {name: %s}\nspec: {artifact: %s, command: [sleep, '1']}\n", name, artifact))
}

// Each submission is the whole command, from its start to its exit, and comes
// while the ground may still be patching, and merging, the ones before.
func TestSubmitToSaved(t *testing.T) {
	measuring(t)
	const submissions, perReport = 100, 5
	programs := pin(t, build(t), 4)
	for _, name := range []string{"binary.tar", "tree.tar", "tree.tgz"} {
		t.Run(name, func(t *testing.T) {
			kind, _, _ := strings.Cut(name, ".")
			m, dir := pinnedMonth(t, programs), t.TempDir()
			app, files := appFile(t, dir, "hello", name), filepath.Join(dir, "files")
			version := artifact.App{Name: "hello", Kind: kind, Size: 250e6}.Version()
			rewrite(files, version)
			m.preinstall("hello", files, []string{"mars-01"})
			var waits []time.Duration
			for i := range submissions {
				version = version.Next(0.01)
				rewrite(files, version)
				pack(files, filepath.Join(dir, name))
				began := time.Now()
				deploy := launch(t, programs[3], m.env, "deploy", "--cluster", "mars-01", "-f", app)
				<-deploy.Done
				waits = append(waits, time.Since(began))
				if deploy.exits(0); i%perReport == perReport-1 {
					m.settle()
				}
			}
			slices.Sort(waits)
			t.Logf("%d submissions: median %v, p99 %v, worst %v", len(waits), percentile(waits, 50), percentile(waits, 99), percentile(waits, 100))
			if percentile(waits, 99) > 3*time.Second {
				t.Fail()
			}
		})
	}
}

// pack moves a directory into a tar. It leaves the disk, which the ground shares, no work.
func pack(dir, path string) {
	file := must(os.Create(path))
	buffered := bufio.NewWriter(file)
	out, finish := io.Writer(buffered), func() error { return nil }
	if filepath.Ext(path) == ".tgz" {
		zipped := gzip.NewWriter(buffered)
		out, finish = zipped, zipped.Close
	}
	archive := tar.NewWriter(out)
	must(0, archive.AddFS(os.DirFS(dir)))
	must(0, errors.Join(archive.Close(), finish(), buffered.Flush(), release.Remove(dir), file.Sync(), file.Close()))
}

// deploy is one of a scenario's.
type deploy struct {
	scenario.Op
	app *scenario.App
	// upgraded lists the clusters that have an earlier version.
	upgraded []string
}

// newBytes is what the ground has to patch or compress.
func (d deploy) newBytes() float64 {
	if len(d.upgraded) < len(d.Clusters) {
		return float64(d.app.Size)
	}
	return float64(d.app.Size) * d.Change
}

func deploysOf(day *scenario.Scenario) (deploys []deploy) {
	installed := map[string][]string{}
	for _, app := range day.Apps {
		installed[app.Name] = app.Preinstalled
	}
	for _, op := range day.Ops {
		if op.Kind == scenario.Deploy {
			upgraded := slices.DeleteFunc(slices.Clone(op.Clusters), func(cluster string) bool { return !slices.Contains(installed[op.App], cluster) })
			deploys, installed[op.App] = append(deploys, deploy{op, day.App(op.App), upgraded}), slices.Concat(installed[op.App], op.Clusters)
		}
	}
	return deploys
}

func describeMix(deploys []deploy) string {
	var size, fresh float64
	for _, d := range deploys {
		size, fresh = size+float64(d.app.Size), fresh+d.newBytes()
	}
	return fmt.Sprintf("%d deploys, on average of %.0f MB with %.1f MB new", len(deploys), size/1e6/float64(len(deploys)), fresh/1e6/float64(len(deploys)))
}

// The sample is one deploy in twenty, in order of new bytes. To bound the disk,
// it is played in rounds on fresh grounds. A round lasts until its slowest patch
// is made, with the cores idle meanwhile, so a steady stream would do better.
func TestGroundSavesAndPatchesTheDeepOpsMix(t *testing.T) {
	measuring(t)
	const oneIn, roundBytes = 20, 1.5e9
	programs, all := pin(t, build(t), 4), deploysOf(must(scenario.Load("deep-ops")))
	slices.SortStableFunc(all, func(a, b deploy) int { return cmp.Compare(a.newBytes(), b.newBytes()) })
	var sample []deploy
	for stratum := range slices.Chunk(all, oneIn) {
		sample = append(sample, stratum[len(stratum)/2])
	}
	slices.SortFunc(sample, func(a, b deploy) int { return a.Line - b.Line })
	t.Logf("the day has %s; the sample has %s", describeMix(all), describeMix(sample))

	var took, busiest time.Duration
	for left := sample; len(left) > 0; {
		count := 1
		for bytes := left[0].app.Size; count < len(left) && bytes+left[count].app.Size <= roundBytes; count++ {
			bytes += left[count].app.Size
		}
		t.Run("round", func(t *testing.T) {
			wall, processor := pinnedMonth(t, programs).playRound(programs[3], left[:count])
			took, busiest = took+wall, busiest+processor
		})
		left = left[count:]
	}
	perDay := float64(len(sample)) * 24 / took.Hours()
	t.Logf("%.0f releases a day; each took %v of processor on the busiest replica", perDay, busiest/time.Duration(len(sample)))
	if perDay < 20_000 {
		t.Fail()
	}
}

// playRound starts every deploy's command at once, and waits for their patches.
func (m *month) playRound(program []string, round []deploy) (wall, busiest time.Duration) {
	t, dir := m.t, m.t.TempDir()
	name := func(d deploy) string { return fmt.Sprint(d.App, "-", d.Line) }
	for _, d := range round {
		base := artifact.App{Name: name(d), Kind: string(d.app.Kind), Size: int64(d.app.Size)}.Version()
		if files := filepath.Join(dir, name(d)); len(d.upgraded) > 0 {
			rewrite(files, base)
			m.preinstall(name(d), files, d.upgraded)
		}
		rewrite(filepath.Join(dir, name(d)), base.Next(d.Change))
	}
	m.awaitHealthy()

	used, began := m.watchProcessors(), time.Now()
	var commands []command
	for _, d := range round {
		commands = append(commands, launch(t, program, m.env,
			"deploy", "--cluster", strings.Join(d.Clusters, ","), "-f", appFile(t, dir, name(d), name(d))))
	}
	for _, c := range commands {
		c.exits(0)
	}
	saved, patched := time.Since(began), int64(0)
	for _, d := range round {
		var journeys []api.Journey
		eventually(t, "the patches of "+name(d), func() bool {
			journeys = must(m.client.Explain(t.Context(), api.Query{App: name(d)}))
			return !slices.ContainsFunc(journeys, func(j api.Journey) bool { return j.Forecast.Estimated })
		})
		patched += slices.MaxFunc(journeys, func(a, b api.Journey) int { return cmp.Compare(a.Forecast.Bytes, b.Forecast.Bytes) }).Forecast.Bytes
	}
	wall, busiest = time.Since(began), used()
	t.Logf("%s: saved in %.1f s, and %.1f MB of patches made in %.1f s", describeMix(round), saved.Seconds(), float64(patched)/1e6, wall.Seconds())
	return wall, busiest
}

// watchProcessors gives the most processor time that any replica has used since the call.
func (m *month) watchProcessors() func() time.Duration {
	var before [3]time.Duration
	for i, replica := range m.ground {
		before[i] = processorTime(replica.PID)
	}
	return func() (busiest time.Duration) {
		for i, replica := range m.ground {
			busiest = max(busiest, processorTime(replica.PID)-before[i])
		}
		return busiest
	}
}

// preinstall has some clusters run a directory. They report it before it is
// deployed, so that the ground makes no patch for it.
func (m *month) preinstall(app, dir string, clusters []string) {
	files := must(release.Open(m.t.Context(), dir))
	defer files.Close()
	held := map[string]digest.Short{}
	for _, cluster := range clusters {
		held[cluster] = files.ID().Short()
	}
	m.report(held)
	submission := api.Submission{App: app, Targets: api.Targets{Clusters: clusters}, Release: files.ID(), Spec: spec.DefaultApp()}
	submission.Spec.Command = []string{"sleep", "1"}
	must(m.client.Deploy(m.t.Context(), submission, files, nil))
	m.settle()
}
