package status_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

func TestAVerdictFollowsTheReport(t *testing.T) {
	t.Parallel()
	running := func(healthy int) message.AppStatus {
		return message.AppStatus{Generation: 1, State: message.Running, Healthy: healthy, Replicas: 2}
	}
	for _, c := range []struct {
		reported     message.AppStatus
		state, cause string
		attention    bool
	}{
		{running(2), "running", "", false},
		{running(1), "degraded", "1 of 2", true},
		{running(0), "down", "0 of 2", true},
		{message.AppStatus{Generation: 1, State: message.RollingOut, Stuck: true, Note: "no machine"}, "stuck", "no machine", true},
		{message.AppStatus{Generation: 1, State: message.Running, Runs: message.Runs{Count: 2, Failures: 2, Failing: true, Why: "exit status 9"}}, "failed", "exit status 9", true},
		{message.AppStatus{Generation: 1, State: message.Running, Stuck: true, Note: "no machine"}, "failed", "no run can start", true},
		{message.AppStatus{Waiting: []message.Waiting{{Generation: 1, Reason: message.ForRelease}}}, "pending", "not all arrived", false},
		{message.AppStatus{Waiting: []message.Waiting{{Generation: 1, Reason: message.ForTime}}}, "waiting", "its time has not come", false},
		{message.AppStatus{Waiting: []message.Waiting{{Generation: 1, Reason: message.ForCrew}}, Hold: "docking"}, "halted", "held by the crew: docking", true},
	} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		c.reported.App = lt.App
		d.Hear("a", message.Report{Machines: 3, Apps: []message.AppStatus{c.reported}})
		if got := row(t, d, "a").Verdict; got.State != c.state || !strings.Contains(got.Cause, c.cause) || got.Attention != c.attention {
			t.Errorf("%+v was judged %+v", c.reported, got)
		}
	}
}

func TestActionsFollowTheCallersRolesOnEachCluster(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a", "b"))
	rows, _ := view(d, api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Viewer}, {Role: api.Deployer, Clusters: []string{"a"}}}}).Status(api.Query{})
	if own, other := rows[0].Verdict.Actions, rows[1].Verdict.Actions; !slices.Contains(own, "cancel") || slices.Contains(own, "restart") || len(other) > 0 {
		t.Errorf("on its own cluster %v, on the other %v", own, other)
	}
}

func TestAViewerOfOneClusterReadsEveryEntryThatTouchedIt(t *testing.T) {
	t.Parallel()
	d := lt.New()
	both := lt.Deploy(1, "a", "b")
	both.Message = "the night fix"
	d.Submit(both)
	d.Do(ledger.Command{Caller: &lt.Admin, Steer: &api.Steering{Verb: api.Pause, App: lt.App}})
	d.Submit(lt.Deploy(2, "b"))
	d.Do(ledger.Command{Caller: &lt.Admin, Ask: &api.OneOff{Action: "drain", Machine: new(0), Targets: lt.On("a")}})
	d.SubmitAs(api.Caller{Name: "cy", Grants: []api.Grant{{Role: api.Deployer, Clusters: []string{"a"}}}}, lt.Deploy(3, "a", "b"), 1, 1)
	page, _ := view(d, api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Viewer, Clusters: []string{"a"}}}}).Audit("", "", api.Page{})
	var got []string
	for _, entry := range slices.Backward(page.Entries) {
		got = append(got, fmt.Sprint(entry.Action, entry.Clusters, entry.Message, entry.Refused))
	}
	want := []string{"deploy[a]the night fix", "pause[a]", "drain[a]", "deploy[a]the reason may concern a cluster that you may not see"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestARaisedSiteWithANodeOnAnOlderProgramHasANote(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Hear("a", message.Report{Level: level.Previous})
	d.Hear("b", message.Report{Level: level.Top})
	sites, _ := view(d, lt.Admin).Levels()
	sites = slices.DeleteFunc(sites, func(site api.SiteLevel) bool { return site.Note == "" })
	if len(sites) != 1 || sites[0].Site != "a" || !strings.Contains(sites[0].Note, "older program") {
		t.Errorf("these have notes: %+v", sites)
	}
}
