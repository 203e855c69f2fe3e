package board_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground/board"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/planner"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
)

// rig is a ledger with the clusters a, b and c, whose links are always open.
type rig struct {
	*lt.Fixture
	t        *testing.T
	board    *board.Board
	snapshot *ledger.Ledger
	// arrives is when the planner expects each cluster's bytes, and forecasts how often it was asked.
	arrives   map[contact.Node]time.Time
	forecasts atomic.Int64
}

func newRig(t *testing.T) *rig {
	r := &rig{Fixture: lt.New(), t: t, board: board.New("one")}
	r.arrives = map[contact.Node]time.Time{2: r.Now.Add(5 * time.Hour), 3: r.Now.Add(9 * time.Hour), 4: r.Now.Add(7 * time.Hour)}
	return r
}

type sky struct {
	status.Network
	now       time.Time
	arrives   map[contact.Node]time.Time
	forecasts *atomic.Int64
}

func (s sky) Now() time.Time           { return s.now }
func (sky) Relays() []custody.RelayUse { return nil }
func (sky) Plan() *contact.Plan        { return new(contact.Plan) }
func (sky) Ways() *custody.Ways        { return new(custody.Ways) }
func (sky) Arrival(_, _ contact.Node, at time.Time) (time.Time, bool) {
	return at.Add(time.Minute), true
}
func (sky) Quote([]custody.Guess) []planner.Forecast { return nil }
func (sky) PatchSize(_, _ digest.Sum) (int64, bool)  { return 0, false }

func (s sky) Forecast(cluster contact.Node, _ string) planner.Forecast {
	s.forecasts.Add(1)
	return planner.Forecast{Bytes: 7, Arrives: s.arrives[cluster]}
}

// view is a second later than the last.
func (r *rig) view() status.View {
	mark := ledger.Mark{Epoch: 1, Index: 1}
	if r.snapshot != nil {
		mark.Index += r.snapshot.Mark().Index
	}
	r.Now, r.snapshot = r.Now.Add(time.Second), ledger.Next(r.snapshot, r.TakeNews(), maps.Clone(r.State), mark)
	links := sky{now: r.Now, arrives: maps.Clone(r.arrives), forecasts: &r.forecasts}
	return (&status.View{Ledger: r.snapshot, Network: links, Planner: links}).For(lt.Admin)
}

func (r *rig) deploy(app, team string, clusters ...string) {
	submission := lt.Deploy(1, clusters...)
	submission.App, submission.Spec.Team = app, team
	r.SubmitAs(lt.Admin, submission, 0, 0)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func names(rows []api.Status) string {
	var all []string
	for _, row := range rows {
		all = append(all, row.App+"/"+row.Cluster)
	}
	return strings.Join(all, " ")
}

// expect takes a watch's next update from a board, and compares its gist.
func (r *rig) expect(from *board.Board, watch *board.Watch, want string) {
	r.t.Helper()
	update, next, err := from.Changes(r.view(), *watch)
	got := names(update.Rows)
	for _, heard := range update.Heard {
		got += fmt.Sprintf(" heard:%s:%t", heard.Cluster, heard.Overdue)
	}
	if update.Whole {
		got = "whole " + got
	}
	if watch.Since = next; err != nil || strings.TrimSpace(got) != want {
		r.t.Errorf("the update is %q, not %q: %v", got, want, err)
	}
}

func TestAWatchIsSentOnlyWhatHasChanged(t *testing.T) {
	r := newRig(t)
	r.deploy(lt.App, "", "a", "b")
	r.Report("a", 1, message.Running, 1)
	brief, plain := &board.Watch{Brief: true}, &board.Watch{}
	both := func(ofBrief, ofPlain string) {
		t.Helper()
		r.expect(r.board, brief, ofBrief)
		r.expect(r.board, plain, ofPlain)
	}
	both("whole nav/a nav/b", "whole nav/a nav/b")
	r.Now = r.Now.Add(time.Second)
	both("", "")
	r.Report("a", 1, message.Running, 1)
	both("heard:a:false", "nav/a")
	r.arrives[3] = r.arrives[3].Add(time.Minute)
	both("nav/b", "nav/b")
	r.Report("b", 1, message.Running, 1)
	both("nav/b heard:b:false", "nav/b")
	r.Now = r.Now.Add(2 * time.Hour)
	both("heard:a:true heard:b:true", "nav/a nav/b")
}

func TestSmallMovesOfThousandsOfETAsAreNotSent(t *testing.T) {
	r, watch := newRig(t), &board.Watch{Query: api.Query{App: "app-0"}}
	for i := range 700 {
		r.deploy(fmt.Sprint("app-", i), "", "a", "b", "c")
	}
	r.expect(r.board, watch, "whole app-0/a app-0/b app-0/c")
	r.Now, r.arrives[2], r.arrives[3] = r.Now.Add(time.Second), r.arrives[2].Add(time.Minute), r.arrives[3].Add(time.Hour)
	r.expect(r.board, watch, "app-0/b")
}

func TestAWatchGoesOnAtAnotherBoardUnlessItAsksSomethingElse(t *testing.T) {
	r, other, watch := newRig(t), board.New("two"), &board.Watch{Brief: true}
	r.deploy(lt.App, "", "a", "b")
	r.Report("a", 1, message.Running, 1)
	other.Advance(r.view())
	r.expect(r.board, watch, "whole nav/a nav/b")
	r.Report("b", 1, message.Running, 1)
	r.expect(other, watch, "nav/b heard:a:false heard:b:false")
	r.expect(other, watch, "")
	watch.Targets = lt.On("a")
	r.expect(other, watch, "whole nav/a")
	r.expect(board.New("new"), watch, "whole nav/a")
}

func TestReadersShareForecastsAndAskForNoneThatTheyDoNotShow(t *testing.T) {
	r := newRig(t)
	r.deploy("air", "", "a", "b", "c")
	r.deploy("sea", "", "a", "b", "c")
	view := r.view()
	must(r.board.Apps(view, api.Search{}))
	var readers sync.WaitGroup
	for range 20 {
		readers.Go(func() {
			page := must(r.board.Rows(view.For(lt.Admin), api.Search{Query: api.Query{App: "air"}, Order: api.OrderLast, Limit: 2}))
			if page.Total != 3 || names(page.Items) != "air/b air/c" || page.Items[0].ETA == nil {
				t.Errorf("the last are %+v", page)
			}
		})
	}
	if readers.Wait(); r.forecasts.Load() != 3 {
		t.Errorf("the planner was asked %d times", r.forecasts.Load())
	}
}

func TestPagesLeadWithWhatNeedsAPersonAndTakeWords(t *testing.T) {
	r := newRig(t)
	r.deploy("air", "flight", "b")
	r.deploy(lt.App, "flight-2", "a", "b", "c")
	r.Report("a", 1, message.Running, 1)
	r.Report("c", 1, message.Failed)
	for want, search := range map[string]api.Search{
		"nav/c air/b nav/b nav/a": {},
		"air/b nav/a nav/b nav/c": {Order: api.OrderName},
		"nav/c":                   {Show: api.ShowAttention},
		"air/b nav/b":             {Show: api.ShowMoving},
		"air/b":                   {Apps: "TEAM=flight"},
		"nav/c nav/b":             {Apps: "n?v, zzz", Sites: "ring=main"},
		"":                        {Apps: "[a-z]*"},
	} {
		var rows []api.Status
		for search.Limit = 1; len(rows) == 0 && want != "" || search.After != ""; {
			page := must(r.board.Rows(r.view(), search))
			rows, search.After = append(rows, page.Items...), page.Next
		}
		if total := must(r.board.Rows(r.view(), search)).Total; names(rows) != want || total != len(rows) {
			t.Errorf("%+v finds %d: %s", search, total, names(rows))
		}
	}
	summary := must(r.board.Summary(r.view(), api.Search{}))
	first := summary.Rollouts[0]
	if summary.Unfinished != 2 || first.App != lt.App || first.Done != 1 || first.Rows != 3 || !slices.Equal(summary.SomeSilent, []string{"b"}) || summary.Landings.Ahead != 2 {
		t.Errorf("the summary is %+v", summary)
	}
	if clusters := must(r.board.Clusters(r.view(), api.Search{})).Items; clusters[0].Name != "c" || clusters[2].Name != "a" {
		t.Errorf("the clusters are %+v", clusters)
	}
}

func TestAnUpdateThatIsTooLargeIsLeftForALaterAsking(t *testing.T) {
	r, watch := newRig(t), &board.Watch{Most: 2}
	r.deploy("nav", "", "a", "b", "c")
	_, _, err := r.board.Changes(r.view(), *watch)
	if !errors.Is(err, board.ErrMany) {
		t.Errorf("three rows meet %v", err)
	}
	watch.Most = 3
	r.expect(r.board, watch, "whole nav/a nav/b nav/c")
}
