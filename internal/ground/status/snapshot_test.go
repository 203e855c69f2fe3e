package status_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
)

// history draws what operators and clusters do to three apps.
type history struct {
	*relayed
	random  *rand.Rand
	reports map[string]map[string]message.AppStatus
	version int
	// restless gives each report a site-wide change, so that no pair rests through it.
	restless bool
}

func newHistory(t *testing.T, seed uint64) *history {
	return &history{relayed: newRelayed(t), random: rand.New(rand.NewPCG(seed, 0)), reports: map[string]map[string]message.AppStatus{"a": {}, "b": {}, "c": {}}}
}

func pick[T any](random *rand.Rand, among ...T) T { return among[random.IntN(len(among))] }

func (h *history) step() {
	app, cluster := pick(h.random, "air", "nav", "sea"), pick(h.random, "a", "b", "c")
	switch kind := h.random.IntN(20); {
	case kind < 3:
		h.version++
		deploy := lt.Deploy(h.version, "a", "b", "c")
		if deploy.App = app; kind == 0 {
			deploy.Waves = &api.Waves{First: []api.Targets{lt.On(cluster)}, Tolerate: h.random.IntN(2)}
		} else if kind == 1 {
			deploy.Targets = lt.On(cluster)
		}
		h.SubmitAs(lt.Admin, deploy, 10, 1)
	case kind == 3:
		act := lt.Act(pick(h.random, api.Rollback, api.Remove), cluster)
		if act.App = app; h.random.IntN(2) == 0 {
			act.NotBefore = h.Fixture.Now.Add(20 * time.Minute)
		}
		h.Submit(act)
	case kind == 4:
		h.Do(ledger.Command{Caller: &lt.Admin, Steer: &api.Steering{Verb: pick(h.random, api.Pause, api.Resume), App: app}})
	case kind == 5:
		h.Do(ledger.Command{Caller: &lt.Admin, Claims: &api.Claims{Claims: []api.Claim{{App: app, Set: "set", File: "file", Targets: lt.On("a", cluster)}}}})
	case kind < 8:
		h.Fixture.Now = h.Fixture.Now.Add(time.Duration(h.random.IntN(40)) * time.Minute)
	case kind < 10:
		h.noteAlerts()
	default:
		h.report(cluster, app)
	}
}

func (h *history) report(cluster, app string) {
	if pair := h.Pair(cluster, app); pair != nil && !pair.Newest().HeldBack() && h.random.IntN(4) > 0 {
		step := pair.Newest()
		status := message.AppStatus{App: app, Generation: step.Generation, Intent: step.Hash, Release: step.Release.Short(), Replicas: 2}
		status.State, status.Healthy = pick(h.random, message.Running, message.Running, message.Running, message.RollingOut, message.Failed), pick(h.random, 2, 2, 2, 1, 0)
		if status.LastDown = pick(h.random, 0, 0, h.Fixture.Now.Unix()); step.Removes() {
			status = message.AppStatus{App: app, Generation: step.Generation, Intent: step.Hash, State: message.Removed}
		}
		h.reports[cluster][app] = status
	}
	report := message.Report{Machines: 3, Hold: pick(h.random, "", "", "", "", "", "", "", "drill")}
	for _, name := range slices.Sorted(maps.Keys(h.reports[cluster])) {
		report.Apps, report.Held = append(report.Apps, h.reports[cluster][name]), append(report.Held, h.reports[cluster][name].Release)
	}
	if h.restless {
		report.Keys = h.Site(cluster).Report.Keys + 1
	}
	h.Hear(cluster, report)
}

func (h *history) noteAlerts() {
	var news ledger.Alerting
	news.Begun, _ = h.viewOf(h.Ledger, nil).EachAlert()
	for noted := range h.NotedAlerts() {
		if !slices.ContainsFunc(news.Begun, func(alert api.Alert) bool { return alert.Key() == noted.Key() }) {
			news.Ended = append(news.Ended, noted.Key())
		}
	}
	h.Do(ledger.Command{Alerting: &news})
}

func (h *history) viewOf(book *ledger.Ledger, shared *status.Shared) status.View {
	view := h.view(lt.Admin)
	view.Ledger, view.Noted, view.Shared = book, book.NotedSince, shared
	return view.For(lt.Admin)
}

func (h *history) rowsOf(book *ledger.Ledger) []api.Status {
	rows, _ := h.viewOf(book, nil).Status(api.Query{NoForecast: true})
	return rows
}

// heardAside leaves out what follows from the time of a site's latest report.
func heardAside(row api.Status) api.Status {
	if row.Observed != nil {
		row.Observed = new(*row.Observed)
		row.Observed.Time, row.Observed.AgeSeconds, row.Observed.Overdue = time.Time{}, 0, false
	}
	row.Reported = nil
	return row
}

// undated leaves out the time of an alert that has not been noted, which is when it was found.
func undated(book *ledger.Ledger, alerts []api.Alert) []api.Alert {
	for i, alert := range alerts {
		if _, noted := book.NotedAlert(alert.Key()); !noted {
			alerts[i].Since = time.Time{}
		}
	}
	return alerts
}

func TestSnapshotsShowTheLedgerStayAsTheyWereAndTellAllThatChanged(t *testing.T) {
	t.Parallel()
	kinds, narrow := map[api.AlertKind]bool{}, 0
	for seed := range uint64(12) {
		h, shared := newHistory(t, seed), &status.Shared{}
		last := ledger.Next(nil, h.TakeNews(), maps.Clone(h.State), ledger.Mark{Epoch: 1, Index: 1})
		for index := uint64(2); index < 150; index++ {
			for range 1 + h.random.IntN(2) {
				h.step()
			}
			where, before := fmt.Sprintf("seed %d, snapshot %d", seed, index), h.rowsOf(last)
			next := ledger.Next(last, h.TakeNews(), maps.Clone(h.State), ledger.Mark{Epoch: 1, Index: index})
			rows, since := h.rowsOf(next), next.Since(last.Mark())
			if !reflect.DeepEqual(rows, h.rowsOf(h.Ledger)) || !reflect.DeepEqual(before, h.rowsOf(last)) {
				t.Fatalf("%s differs from the ledger, or has changed the one before", where)
			}
			for _, row := range rows {
				if slices.Contains(since, ledger.Change{Cluster: row.Cluster}) || slices.Contains(since, ledger.Change{Cluster: row.Cluster, App: row.App}) {
					continue
				}
				at := slices.IndexFunc(before, func(old api.Status) bool { return old.App == row.App && old.Cluster == row.Cluster })
				heard := slices.Contains(since, ledger.Change{Cluster: row.Cluster, Heard: true})
				if at < 0 || !reflect.DeepEqual(heardAside(before[at]), heardAside(row)) || !heard && !reflect.DeepEqual(before[at], row) {
					t.Fatalf("%s does not tell that %s on %s has changed: %v", where, row.App, row.Cluster, since)
				}
				if heard {
					narrow++
				}
			}
			kept, _ := h.viewOf(next, shared).EachAlert()
			fresh, _ := h.viewOf(h.Ledger, nil).EachAlert()
			if !reflect.DeepEqual(undated(next, kept), undated(next, fresh)) {
				t.Fatalf("%s has the alerts\n%+v, and not\n%+v", where, kept, fresh)
			}
			for _, alert := range fresh {
				kinds[alert.Kind] = true
			}
			last = next
		}
	}
	for _, kind := range []api.AlertKind{api.AppLacking, api.RolloutHalted, api.RolloutFailed, api.AppDegraded, api.ClusterOverdue, api.ClusterHeld} {
		if !kinds[kind] || narrow < 100 {
			t.Errorf("no history raised %s, or only %d rows rested through a report", kind, narrow)
		}
	}
}

func TestPassingOverThePairsThatRestChangesNoRecord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		passing, walking := newHistory(t, seed), newHistory(t, seed)
		walking.restless = true
		for step := range 300 {
			passing.step()
			walking.step()
			for key, walked := range walking.State {
				if !strings.HasPrefix(key, "site/") && !bytes.Equal(passing.State[key], walked) {
					t.Fatalf("seed %d, step %d: %s differs", seed, step, key)
				}
			}
		}
	}
}

func TestAMarkServesOnAnyReplicaThatHasHadItsEntry(t *testing.T) {
	t.Parallel()
	// replica has applied a deploy to each of some clusters, and takes a snapshot at first and at last.
	replica := func(clusters ...string) *ledger.Ledger {
		d := lt.New()
		first := ledger.Next(nil, d.TakeNews(), maps.Clone(d.State), ledger.Mark{Epoch: 1, Index: 1})
		for _, cluster := range clusters {
			d.Submit(lt.Deploy(1, cluster))
		}
		return ledger.Next(first, d.TakeNews(), d.State, ledger.Mark{Epoch: 1, Index: uint64(1 + len(clusters))})
	}
	all, both := []ledger.Change{{}}, []ledger.Change{{Cluster: "a", App: lt.App}, {Cluster: "b", App: lt.App}}
	for name, c := range map[string]struct {
		mark string
		want []ledger.Change
	}{
		"none":                       {"", all},
		"nonsense":                   {"1.x", all},
		"the first":                  {replica().Mark().String(), both},
		"one between two snapshots":  {replica("a").Mark().String(), both},
		"the last":                   {replica("a", "b").Mark().String(), nil},
		"one that is yet to come":    {replica("a", "b", "c").Mark().String(), all},
		"one of a log that was lost": {replica("a", "c").Mark().String(), all},
	} {
		if got := replica("a", "b").Since(ledger.ParseMark(c.mark)); !slices.Equal(got, c.want) {
			t.Errorf("since %s: %v", name, got)
		}
	}
}
