package status_test

import (
	"slices"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func viewerOf(app, cluster string) api.Caller {
	return api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Viewer, Apps: []string{app}, Clusters: []string{cluster}}}}
}

func TestAWaveNamesOnlyTheCanariesThatTheCallerMaySee(t *testing.T) {
	t.Parallel()
	d := newRelayed(t)
	submission := lt.Deploy(1, "a", "b", "c")
	submission.Waves = &api.Waves{First: []api.Targets{lt.On("a", "b")}}
	d.Submit(submission)
	d.Report("a", 1, message.Failed)
	d.Report("b", 1, message.Failed)
	// They share rows and alerts, so neither may get the other's words.
	shared := d.view(lt.Admin)
	for _, c := range []struct {
		caller      api.Caller
		want, cause string
	}{
		{viewerOf(lt.App, "c"), "halted: it failed on 2 other clusters", ""},
		{lt.Admin, "halted: it failed on a, b", lt.App + " on a"},
		{viewerOf(lt.App, "[ac]"), "halted: it failed on a, 1 other cluster", lt.App + " on a"},
	} {
		v := shared.For(c.caller)
		rows, _ := v.Status(api.Query{Targets: lt.On("c")})
		history, _ := v.History(lt.App, api.Page{})
		alerts, _ := v.Alerts()
		halt := alerts[slices.IndexFunc(alerts, func(a api.Alert) bool { return a.Kind == api.RolloutHalted })]
		outcomes := history[0].Clusters
		got := []string{rows[0].Pending, rows[0].Verdict.Cause, outcomes[len(outcomes)-1].Reason, halt.Message, halt.Cause}
		if !slices.Equal(got, []string{c.want, c.want, c.want, "generation 1: " + c.want, c.cause}) {
			t.Errorf("%v is told %q", c.caller.Grants, got)
		}
	}
}

func TestADrainsAnswerNamesOnlyTheAppsThatTheCallerMaySee(t *testing.T) {
	t.Parallel()
	const stay = "stateful replicas stay on the machine: "
	d := lt.New()
	id := d.Do(ledger.Command{Caller: &lt.Admin, Ask: &api.OneOff{Action: "drain", Targets: lt.On("a"), Machine: new(0)}}).Number
	d.Do(ledger.Command{Answer: &ledger.Heard[message.Answer]{Cluster: "a", Body: message.Answer{ID: id, Note: stay + "db, mail"}}})
	for app, want := range map[string]string{"*": stay + "db, mail", "mail": stay + "mail", "web": ""} {
		if got := view(d, viewerOf(app, "a")).Request(id).Clusters[0].Note; got != want {
			t.Errorf("a viewer of %s is told %q", app, got)
		}
	}
}

func TestASteeringByLabelIsAuditedWithTheClustersThatItPicked(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a", "b", "c"))
	canaries := api.Targets{Labels: map[string]string{"ring": "canary"}}
	command, refusal := d.Pin(lt.Admin, api.Steering{Verb: api.Pause, App: lt.App, Targets: canaries})
	if result := d.Do(command); refusal != nil || result.Refusal != nil {
		t.Fatal(refusal, result.Refusal)
	}
	if audit, _ := view(d, lt.Admin).Audit(lt.App, "", api.Page{}); !slices.Equal(audit.Entries[0].Clusters, []string{"a"}) {
		t.Errorf("%+v", audit.Entries[0])
	}
}

func TestAClusterCountsOnlyTheAppsThatTheCallerMaySee(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	for app, want := range map[string]int{lt.App: 1, "other": 0} {
		if got, _ := view(d, viewerOf(app, "a")).Clusters(api.Targets{}); got[0].Apps != want || got[0].Pending != want {
			t.Errorf("a viewer of %s is told %+v", app, got[0])
		}
	}
}
