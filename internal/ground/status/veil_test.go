package status_test

import (
	"encoding/json"
	"maps"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/board"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func asJSON[T any](answer T, err error) string {
	if err != nil {
		return err.Error()
	}
	text, _ := json.Marshal(answer)
	return string(text)
}

// answers has what each question about lt.App and the cluster a gives a view's caller.
func answers(v status.View) map[string]string {
	query, shared := api.Query{App: lt.App}, board.New("one")
	logbooks, _ := v.Logbooks(api.LogbookQuery{Targets: lt.On("a")})
	return map[string]string{
		"status": asJSON(v.Status(query)), "explain": asJSON(v.Explain(query)), "history": asJSON(v.History(lt.App, api.Page{})),
		"alerts": asJSON(v.Alerts()), "requests": asJSON(v.Requests("", "", api.Page{})), "audit": asJSON(v.Audit("", "", api.Page{})),
		"clusters": asJSON(v.Clusters(api.Targets{})), "events": logbooks[0].Veil("payroll, which uses it, has failed"),
		"rows": asJSON(shared.Rows(v, api.Search{Query: query})), "summary of alerts": asJSON(shared.Alerts(v, api.Search{}, false)),
	}
}

func TestNoAnswerNamesAHiddenAppOrGivesItsLog(t *testing.T) {
	t.Parallel()
	const note, printed = "payroll, which uses it, exited with 7", "paid Alice"
	d, files, user := newRelayed(t), lt.Deploy(1, "a"), lt.Deploy(2, "a")
	files.Spec.Runtime, files.Spec.Command, user.App = spec.OnlyFiles, nil, "payroll"
	d.Submit(files)
	d.Submit(user)
	d.Hear("a", message.Report{Machines: 3, Heard: d.Reformed(), Problems: []string{"the data of payroll cannot be read"}, Apps: []message.AppStatus{{
		App: lt.App, Generation: 1, State: message.Failed, Note: note, Outcomes: []message.Outcome{{Generation: 1, State: message.Failed, Note: note}},
		Runs: message.Runs{Count: 1, Why: note}, Exits: message.Exits{Count: 1, Problem: note}, Probation: message.Probation{Left: 1, Waits: note},
	}}})
	d.Do(ledger.Command{Log: &ledger.Heard[message.Log]{Cluster: "a", Body: message.Log{App: lt.App, Generation: 1, Tail: []byte(printed)}}})
	drain := d.Do(ledger.Command{Caller: &lt.Admin, Ask: &api.OneOff{Action: "drain", Targets: lt.On("a"), Machine: new(0)}}).Number
	d.Do(ledger.Command{Answer: &ledger.Heard[message.Answer]{Cluster: "a", Body: message.Answer{ID: drain, Problem: "it may still run payroll"}}})
	d.Do(ledger.Refusal(lt.Admin, ledger.Request{}, "remove", lt.App, nil, api.Errorf(api.Conflict, "payroll needs it")))

	// All share one view's alerts, so none may get another's words.
	shared := d.view(lt.Admin)
	shared.Ledger = ledger.Next(nil, d.TakeNews(), maps.Clone(d.State), ledger.Mark{Epoch: 1, Index: 1})
	for _, apps := range []string{lt.App, "*", lt.App} {
		got, entitled := answers(shared.For(viewerOf(apps, "*"))), apps == "*"
		for question, answer := range got {
			if strings.Contains(answer, "payroll") != entitled || strings.Contains(answer, "another app") == entitled {
				t.Errorf("%s gives a viewer of %s: %s", question, apps, answer)
			}
		}
		if strings.Contains(got["history"], printed) != entitled || strings.Contains(got["explain"], printed) != entitled {
			t.Errorf("a viewer of %s is given: %s", apps, got["history"])
		}
	}
}

func TestANoteKeepsTheNamesThatTheAppsOwnFileHas(t *testing.T) {
	t.Parallel()
	d, db, user := lt.New(), lt.Deploy(1, "a"), lt.Deploy(2, "a")
	db.App, user.Spec.Needs = "db", spec.Needs{"db": 0}
	d.Submit(db)
	d.Submit(user)
	d.Hear("a", message.Report{Machines: 3, Heard: d.Reformed(), Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.RollingOut, Note: "db is down"}}})
	if rows, _ := view(d, viewerOf(lt.App, "a")).Status(api.Query{}); rows[0].Observed.Reason != "db is down" {
		t.Errorf("%+v", rows[0].Observed)
	}
}

func TestAFileAndItsClaimNameNoHiddenCluster(t *testing.T) {
	t.Parallel()
	d, deploy := lt.New(), lt.Deploy(1, "a", "b")
	deploy.Spec.Overrides = []spec.Override{
		{Clusters: []string{"b"}, Env: map[string]string{"UPLINK": "by-name"}},
		{Labels: map[string]string{"ring": "main"}, Env: map[string]string{"UPLINK": "by-label"}},
		{Clusters: []string{"a", "b"}, Env: map[string]string{"MODE": "for-both"}},
	}
	d.Submit(deploy)
	d.Do(ledger.Command{Caller: &lt.Admin, Claims: &api.Claims{Claims: []api.Claim{{App: lt.App, Set: "all", File: "nav.yaml", Targets: lt.On("a", "b"), Clusters: []string{"a", "b"}}}}})
	for clusters, entitled := range map[string]bool{"a": false, "*": true} {
		v := view(d, viewerOf(lt.App, clusters))
		wanted, err := v.Wanted(api.Query{App: lt.App}, 0)
		if err != nil {
			t.Fatal(err)
		}
		file, claims := wanted[0].File, asJSON(v.Claims())
		for _, text := range []string{"by-name", "by-label", " b"} {
			if strings.Contains(file, text) != entitled || !strings.Contains(file, "for-both") {
				t.Errorf("a viewer of %s gets:\n%s", clusters, file)
			}
		}
		if strings.Contains(claims, `"b"`) != entitled || !strings.Contains(claims, `"a"`) {
			t.Errorf("a viewer of %s gets %s", clusters, claims)
		}
	}
}
