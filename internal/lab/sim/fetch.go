package sim

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Fetch asks a cluster for a file of an app's, and downloads it twice: once it is whole, and Again later.
type Fetch struct {
	At           time.Duration
	Cluster, App string
	Size         int
	Again        time.Duration
}

const snapshotVolume = "snapshots"

// snapshot is a file as it was at one moment. It never has the same bytes twice, so
// parts of two would not pass for one. They stand for the gzipped ones.
type snapshot struct {
	Seed digest.Sum
	Size int
}

func (s snapshot) bytes() (content []byte) {
	for index := range s.file().Parts {
		content = append(content, s.part(index)...)
	}
	return content
}

func (s snapshot) part(index int) []byte {
	content := make([]byte, min(message.PartSize, s.Size-index*message.PartSize))
	_, _ = rand.NewChaCha8(digest.Of(fmt.Append(s.Seed[:], index))).Read(content) // it cannot fail
	return content
}

func (s snapshot) file() message.File {
	return message.File{Modified: 1, Size: int64(s.Size), Packed: s.Seed.Short(), Parts: (s.Size-1)/message.PartSize + 1}
}

// dataFiles is agent.DataFiles. Every app has every file, whose path is its size.
type dataFiles struct {
	run     *run
	process *world.Process
}

func (d dataFiles) stored(request uint64) (snapshot, error) {
	data, _ := d.process.Volume(snapshotVolume).Get(fmt.Sprint(request))
	if s, err := wire.Decode[snapshot](data); err == nil && !d.process.Host().Disk().Damaged(snapshotVolume) {
		return s, nil
	}
	return snapshot{}, fs.ErrNotExist
}

func (dataFiles) Modified(_, _ string) (int64, error) { return 1, nil }

func (d dataFiles) Snapshot(request uint64, _, path string) (message.File, error) {
	s, err := d.stored(request)
	if err == nil {
		return s.file(), nil
	}
	if _, err := fmt.Sscan(path, &s.Size); err != nil {
		return message.File{}, err
	}
	s.Seed = digest.Of(fmt.Append(nil, d.process.Host(), d.run.now()))
	d.run.snapshots[request] = append(d.run.snapshots[request], s)
	return s.file(), d.process.WriteThrough(snapshotVolume, disk.Change{Key: fmt.Sprint(request), Value: wire.Encode(s)})
}

func (d dataFiles) Part(request uint64, _ string, index int) (message.File, []byte, error) {
	s, err := d.stored(request)
	if err != nil || index*message.PartSize >= s.Size {
		return message.File{}, nil, fs.ErrNotExist
	}
	return s.file(), s.part(index), nil
}

func (d dataFiles) Drop(request uint64, _ string) {
	_ = d.process.WriteThrough(snapshotVolume, disk.Change{Key: fmt.Sprint(request), Delete: true}) // a deletion cannot fail
}

// fetcher is the operator of one Fetch.
type fetcher struct {
	*run
	Fetch
	id    uint64
	saved time.Duration
	// awaited is what has yet to happen, if anything.
	awaited string
}

func (r *run) fetch(wanted Fetch) {
	f := &fetcher{run: r, Fetch: wanted, awaited: "saved"}
	oneOff := api.OneOff{
		Action: message.Fetch.String(), App: f.App, Targets: api.Targets{Clusters: []string{f.Cluster}}, Path: fmt.Sprint(f.Size), RequestID: fmt.Sprint("fetch-", len(r.fetchers)),
	}
	r.fetchers = append(r.fetchers, f)
	f.ask(f.At, "saved", func(g *ground.Ground, succeeded func()) {
		r.history.submissions++
		g.Ask(administrator, oneOff, func(request api.Request, err error) {
			r.world.Logger("lab").Info("fetching", "cluster", f.Cluster, "request", request.ID, "error", err)
			r.history.submissions++
			if err == nil || api.KindOf(err) != api.Unavailable { // the app may not be there
				f.id, f.saved = request.ID, r.now()
				succeeded()
			}
		})
	}, f.await)
}

func (f *fetcher) ask(at time.Duration, awaited string, attempt func(g *ground.Ground, succeeded func()), then func()) {
	f.awaited = awaited
	f.insist(at, func(succeeded func()) {
		if n := f.lastingReplica(); n != nil {
			attempt(n.ground, succeeded)
		}
	}, func() {
		f.awaited = ""
		then()
	})
}

func (f *fetcher) await() {
	if f.id == 0 {
		return
	}
	var answer api.Answer
	forgotten := false
	f.ask(f.now(), "answered", func(g *ground.Ground, succeeded func()) {
		ground.Read(g, administrator, func(v status.View) (api.Request, error) { return v.Request(f.id), nil }, func(request api.Request, err error) {
			if err == nil && request.ID == f.id && request.Answered() {
				answer = request.Clusters[0]
				succeeded()
			} else if err == nil && request.ID != f.id && f.afterBackup() {
				forgotten = true
				succeeded()
			}
		})
	}, func() {
		if forgotten {
			return
		}
		f.world.Logger("lab").Info("fetched", "request", f.id, "problem", answer.Problem)
		if answer.File != nil {
			f.download(f.now(), func() { f.download(f.now()+f.Again, func() {}) })
		} else if f.undisturbed() && !f.groundForgot() {
			f.broke(score.NeverDropped, "was given up with no cause: %s", answer.Problem)
		}
	})
}

// afterBackup reports whether the ground was restored from a backup that is older than the request.
func (f *fetcher) afterBackup() bool {
	return f.restorer.state != nil && f.restorer.taken <= f.saved && f.saved <= f.restorer.lost
}

// undisturbed reports whether the app has run on the cluster all along, and no fault has touched that.
func (f *fetcher) undisturbed() bool {
	return slices.Contains(f.scenario.App(f.App).Preinstalled, f.Cluster) &&
		!slices.ContainsFunc(f.scenario.Ops, func(op scenario.Op) bool { return op.App == f.App && op.Kind == scenario.Remove }) &&
		!slices.ContainsFunc(f.played, func(fault scenario.Fault) bool {
			// A lone controller that has lost its disk may know nothing of the app until the ground has sent it again.
			forgets := f.scenario.Combined(fault.Target) && slices.Contains([]scenario.FaultKind{scenario.Wipe, scenario.StaleDisk, scenario.CorruptDisk}, fault.Kind)
			onMachine := fault.Target.Role == scenario.Machine || f.scenario.Combined(fault.Target)
			return fault.Target.Site == f.Cluster && onMachine && fault.At <= f.now() && (forgets || fault.At+fault.For+stride >= f.At)
		})
}

// groundForgot reports whether two of its disks have been lost together, and with them perhaps the answer.
func (f *fetcher) groundForgot() bool {
	lost := slices.DeleteFunc(slices.Clone(f.played), func(fault scenario.Fault) bool {
		return fault.Target.Role != scenario.Ground || fault.Kind != scenario.Wipe && fault.Kind != scenario.StaleDisk || fault.At < f.At || fault.At > f.now()
	})
	return slices.ContainsFunc(lost, func(a scenario.Fault) bool {
		return slices.ContainsFunc(lost, func(b scenario.Fault) bool { return a.Target != b.Target && a.At <= b.At && b.At <= a.At+a.For })
	})
}

// download is given up after a restore, since no backup holds the file, and after a purge.
func (f *fetcher) download(at time.Duration, then func()) {
	f.ask(at, "downloaded", func(g *ground.Ground, succeeded func()) {
		g.Download(administrator, f.id, f.Cluster, func(download ground.Download, err error) {
			var content bytes.Buffer
			if err == nil {
				err = download(&content)
			}
			if err == nil && !slices.ContainsFunc(f.snapshots[f.id], func(s snapshot) bool { return bytes.Equal(s.bytes(), content.Bytes()) }) {
				f.broke(score.Whole, "gave bytes that no machine's file ever had")
			}
			purged := slices.ContainsFunc(f.scenario.Ops, func(op scenario.Op) bool { return op.App == f.App && op.Purge && op.At <= f.now() })
			if err == nil || f.restorer.state != nil || purged {
				succeeded()
			} else {
				f.world.Logger("lab").Info("cannot download", "request", f.id, "error", err)
			}
		})
	}, then)
}

// discardFetch gives up the fetch that a purge's refusal names, as that advises. It reports whether it names one.
func (r *run) discardFetch(g *ground.Ground, app string, refusal error) bool {
	var request uint64
	if _, err := fmt.Sscanf(refusal.Error(), "request %d is still fetching", &request); err != nil {
		return false
	}
	g.Discard(administrator, api.Discard{Request: request}, func(err error) {
		r.world.Logger("lab").Info("discarding a fetch", "app", app, "request", request, "error", err)
	})
	return true
}

func (f *fetcher) broke(promise score.Promise, format string, args ...any) {
	text := fmt.Sprintf("the fetch from %s at %.0f s %s", f.Cluster, f.At.Seconds(), fmt.Sprintf(format, args...))
	f.findings = append(f.findings, score.Finding{Promise: promise, Text: text})
}

func (r *run) checkFetches() {
	for _, f := range r.fetchers {
		if f.awaited != "" {
			f.broke(score.NeverDropped, "was never %s", f.awaited)
		}
	}
}
