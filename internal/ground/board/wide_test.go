package board_test

import (
	"encoding/json"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/board"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
)

func heapInUse() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}

// BenchmarkAWideBoard has 200,000 rows, of which 2,000 are under way. A read includes the encoding of its answer.
func BenchmarkAWideBoard(b *testing.B) {
	w, all := lt.NewWide(b), board.New("one")
	var snapshot *ledger.Ledger
	var epoch, index uint64
	links := sky{now: time.Unix(100, 0), forecasts: new(atomic.Int64)}
	view := func(caller api.Caller) status.View {
		return (&status.View{Ledger: snapshot, Network: links, Planner: links}).For(caller)
	}
	take := func() {
		index++
		snapshot = ledger.Next(snapshot, w.TakeNews(), w.State, ledger.Mark{Epoch: 1 + epoch, Index: index})
	}
	w.Deploy(b, "app-01", nil)
	take()
	before := heapInUse()
	all.Advance(view(lt.Admin))
	heap := heapInUse() - before
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			board.New("new").Advance(view(lt.Admin))
		}
		b.ReportMetric(heap, "heap-B")
	})
	follow := func(name string, change func(b *testing.B)) {
		b.Run("follow "+name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				change(b)
				take()
				b.StartTimer()
				all.Advance(view(lt.Admin))
			}
		})
	}
	follow("a second", func(*testing.B) { links.now = links.now.Add(time.Second) })
	follow("quiet reports", func(b *testing.B) { w.HearAll(b, message.Running) })
	b.Run("follow a new plan", func(b *testing.B) {
		for b.Loop() {
			epoch++ // As after a new plan, the snapshot cannot tell what has changed.
			take()
			all.Advance(view(lt.Admin))
		}
	})
	follow("a rollout", func(b *testing.B) { w.Deploy(b, "app-00", nil); w.HearAll(b, message.Running) })

	viewer := func(grant api.Grant) api.Caller {
		grant.Role = api.Viewer
		return api.Caller{Grants: []api.Grant{grant}}
	}
	read := func(name string, caller api.Caller, ask func(status.View) any) {
		b.Run(name, func(b *testing.B) {
			var answer []byte
			for b.Loop() {
				answer = must(json.Marshal(ask(view(caller))))
			}
			b.ReportMetric(float64(len(answer)), "answer-B")
		})
	}
	summary, one := func(v status.View) any { return must(all.Summary(v, api.Search{})) }, api.Query{App: "app-01", NoForecast: true}
	read("whole status", lt.Admin, func(v status.View) any { return must(v.Status(api.Query{NoForecast: true})) })
	read("summary", lt.Admin, summary)
	read("summary of 10 apps", viewer(api.Grant{Apps: []string{"app-0*"}}), summary)
	read("summary of 10 sites", viewer(api.Grant{Clusters: []string{"shop-001*"}}), summary)
	read("summary of 1000 sites", viewer(api.Grant{Clusters: []string{"shop-1*"}}), summary)
	read("page of apps", lt.Admin, func(v status.View) any { return must(all.Apps(v, api.Search{})) })
	read("page of clusters", lt.Admin, func(v status.View) any { return must(all.Clusters(v, api.Search{})) })
	read("page of rows", lt.Admin, func(v status.View) any { return must(all.Rows(v, api.Search{Query: api.Query{NoForecast: true}})) })
	for name, query := range map[string]api.Query{"one app": one, "all": {NoForecast: true}} {
		var since board.Cursor
		changes := func(v status.View, from board.Cursor) (update api.Update) {
			update, since, _ = all.Changes(v, board.Watch{Query: query, Since: from, Brief: true})
			return update
		}
		read("first update of "+name, lt.Admin, func(v status.View) any { return changes(v, board.Cursor{}) })
		read("quiet update of "+name, lt.Admin, func(v status.View) any { return changes(v, since) })
	}
}
