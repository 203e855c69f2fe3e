package ground

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// turns counts the processor time that the loops of all three replicas take, and their workers.
type turns struct{ longest, onLoop, offLoop time.Duration }

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // every thread has this clock
	return time.Duration(now.Nano())
}

func (t *turns) add(turn time.Duration) { t.longest, t.onLoop = max(t.longest, turn), t.onLoop+turn }

type timedLoop struct {
	loop.Loop
	turns *turns
}

func (l timedLoop) Go(work, done func()) {
	l.Loop.Go(func() {
		began, visited := threadTime(), l.turns.onLoop
		work()
		l.turns.offLoop += threadTime() - began - (l.turns.onLoop - visited)
	}, done)
}

func (l timedLoop) Visit(f func()) {
	began := threadTime()
	f()
	l.turns.add(threadTime() - began)
}

// timed plays for a while, and counts each event as a turn, less the work that a real loop hands out.
func (s *trio) timed(d time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	last, counted := threadTime(), s.turns
	s.RunUntil(d, func() bool {
		now := threadTime()
		s.turns.add(now - last - (s.turns.offLoop - counted.offLoop) - (s.turns.onLoop - counted.onLoop))
		last, counted = now, s.turns
		return false
	})
}

// wideTrio has 2,000 sites with no contacts, each of which runs 100 apps.
type wideTrio struct {
	*trio
	names    []string
	index    uint64
	releases int
}

func newWideTrio(b *testing.B) *wideTrio {
	w, fleet := &wideTrio{}, spec.Fleet{Ground: lt.Fleet().Ground}
	for i := range 2000 {
		w.names = append(w.names, fmt.Sprintf("shop-%04d", i))
		fleet.Clusters = append(fleet.Clusters, spec.Cluster{Site: spec.Site{Name: w.names[i], Node: contact.Node(10 + i)}, Machines: 1, Quota: 1 << 40})
	}
	w.trio = newTrioOf(b, 3, level.Top, fleet)
	// The sites have the releases already, since nothing here makes a patch.
	var held []digest.Short
	for app := range 100 {
		held = append(held, lt.Release(1+app).Short())
	}
	for _, name := range w.names {
		w.leader().ground.commit(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: name, Body: message.Report{Epoch: 1, Held: held}}}, func(uint64, error) {})
	}
	w.Run(time.Minute)
	for app := range 100 {
		deploy := w.deploy(fmt.Sprintf("app-%02d", app))
		w.commit(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: deploy, Measure: ledger.Measure{Size: lt.Size}}})
	}
	w.hearAll()
	return w
}

func (w *wideTrio) deploy(app string) api.Submission {
	w.releases++
	deploy := lt.Deploy(w.releases, w.names...)
	deploy.App = app
	return deploy
}

func (w *wideTrio) submitAll(submission api.Submission) {
	g := w.leader().ground
	g.loop.Post(func() {
		g.Submit(lt.Admin, submission, func(_ api.Saved, err error) {
			if err != nil {
				w.t.Error(err)
			}
		})
	})
	w.timed(time.Minute)
}

// hearAll has every site report that it runs all that it should.
func (w *wideTrio) hearAll() {
	g := w.leader().ground
	w.index++
	for _, name := range w.names {
		report := message.Report{Epoch: 1, Index: w.index, Time: g.loop.Now().Unix(), Machines: 1}
		for _, pair := range g.ledger.Site(name).Pairs() {
			step := pair.Newest()
			report.Apps = append(report.Apps, message.AppStatus{App: pair.App, Generation: step.Generation, State: message.Running, Release: step.Release.Short(), Healthy: 1, Replicas: 1})
			report.Held, report.Stored = append(report.Held, step.Release.Short()), report.Stored+lt.Size
		}
		g.loop.Post(func() {
			g.record(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: name, Body: report}}, g.leading, func() {})
		})
	}
	w.timed(time.Minute)
}

func BenchmarkTheTurnsOfAWideGround(b *testing.B) {
	w := newWideTrio(b)
	run := func(name string, work func()) {
		b.Run(name, func(b *testing.B) {
			w.turns = turns{}
			for b.Loop() {
				work()
			}
			b.ReportMetric(w.turns.longest.Seconds()*1000, "longest-ms")
			b.ReportMetric(w.turns.onLoop.Seconds()*1000/float64(b.N), "loops-ms/op")
			b.ReportMetric(w.turns.offLoop.Seconds()*1000/float64(b.N), "workers-ms/op")
		})
	}
	run("a release to all", func() { w.submitAll(w.deploy("app-00")) })
	run("its reports", w.hearAll)
	run("waves", func() {
		deploy := w.deploy("app-01")
		deploy.Waves = &api.Waves{First: []api.Targets{lt.On(w.names[:200]...)}}
		w.submitAll(deploy)
		w.hearAll()
	})
	run("a rollback of all", func() {
		w.submitAll(api.Submission{Action: api.Rollback, App: "app-00", To: 1, Targets: lt.On(w.names...)})
	})
	run("a look for alerts", func() {
		Oversee(w.leader().ground, status.View.Alerts, func([]api.Alert, error) {})
		w.timed(2 * time.Second)
	})
	run("a change of the fleet", func() {
		g := w.leader().ground
		fleet := g.ledger.Fleet().Spec
		fleet.Clusters = slices.Clone(fleet.Clusters)
		fleet.Clusters[0].Quota++
		g.loop.Post(func() {
			g.commit(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: g.ledger.Fleet().Revision, Fleet: fleet}}, func(uint64, error) {})
		})
		w.timed(time.Minute)
	})
	run("a new leader", func() {
		old := w.leader()
		old.host.Kill()
		w.timed(time.Minute)
		counted := w.turns
		old.host.Start()
		w.Run(time.Minute)
		w.turns = counted
	})
	run("a restart", func() {
		m := w.members[slices.IndexFunc(w.members, func(m *member) bool { return m != w.leader() })]
		m.host.Kill()
		m.host.Start()
		w.timed(time.Minute)
	})
}
