package status_test

import (
	"fmt"
	"math"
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

// Under sky, a notice that leaves at midnight arrives at 06:20, or at 12:20 if that window fails.
func TestForecastsGoByTheCalendarThatTheClusterWillHave(t *testing.T) {
	t.Parallel()
	d := lt.New()
	expect := func(what, want string) {
		t.Helper()
		n := sky{fixture: d}
		target := (&status.View{Ledger: d.Ledger, Planner: n, Network: n}).For(lt.Admin).Saved(lt.App, 2).Clusters[0]
		got := target.ETA.Format("15:04")
		if cautious := target.Forecast.Cautious; cautious != nil {
			got = fmt.Sprint(got, " or ", cautious.Format("15:04"))
		}
		if got != want {
			t.Errorf("%s, it is %s, not %s", what, got, want)
		}
	}
	freeze := func(from, until time.Duration) {
		d.Do(ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Targets: lt.On("a"), From: d.Now.Add(from), Until: d.Now.Add(until)}})
	}
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(lt.Act(api.Remove, "a"))
	expect("with no freeze", "06:20 or 12:20")
	freeze(0, 9*time.Hour)
	expect("in a freeze", "09:01 or 12:20")
	freeze(12*time.Hour, 20*time.Hour)
	expect("between two", "09:01 or 20:01")
	waiting := message.AppStatus{App: lt.App, Waiting: []message.Waiting{{Generation: 2, Reason: message.ForFreeze}}}
	d.Hear("a", message.Report{Time: d.Now.Unix(), Calendar: d.Site("a").Calendar(), Apps: []message.AppStatus{waiting}})
	d.Do(ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Lift: 1}})
	expect("while a lift is on its way", "06:20")
}

func TestAWaveBehindAFrozenCanaryIsNotSaidToHaveOpened(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Do(ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Targets: lt.On("a"), From: d.Now, Until: d.Now.Add(48 * time.Hour)}})
	d.Hear("a", message.Report{Time: d.Now.Unix(), Calendar: d.Site("a").Calendar()})
	submit := ledger.Submit{Submission: lt.Deploy(1, "a", "b"), Hearing: &ledger.Hearing{Ticket: message.Ticket{1}, Hears: map[string][]string{"b": {"a"}}}}
	submit.Submission.Waves = &api.Waves{First: []api.Targets{lt.On("a")}}
	d.Do(ledger.Command{Caller: &lt.Admin, Submit: &submit})
	if said := row(t, d, "b").Pending; strings.Contains(said, "may have opened") {
		t.Errorf("in the freeze: %s", said)
	}
	d.Now = d.Now.Add(49 * time.Hour)
	if said := row(t, d, "b").Pending; !strings.Contains(said, "may have opened") {
		t.Errorf("after the freeze: %s", said)
	}
}

func TestAFreezeIsNamedWhileTheIntentIsOnItsWay(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Do(ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Targets: lt.On("a"), From: d.Now, Until: d.Now.Add(48 * time.Hour)}})
	d.Submit(lt.Deploy(1, "a"))
	if said := row(t, d, "a").Pending; !strings.HasPrefix(said, "on its way; ") || !strings.Contains(said, "fr") {
		t.Fatal(said)
	}
	t.Log(row(t, d, "a").Pending)
}

func TestARefusedLiftIsAuditedWithItsClusters(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Do(ledger.Command{Caller: &api.Caller{Name: "bo"}, Freeze: &api.Freezing{Targets: lt.On("a"), Lift: 7}})
	if entry := slices.Collect(d.Audit("", math.MaxUint64))[0]; entry.Detail != "lifting 7" || !slices.Equal(entry.Clusters, []string{"a"}) {
		t.Fatalf("%+v", entry)
	}
}
