package api_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"lodestar/api"
)

// endOfNews is a watch's last event. A wait that reads it was still waiting.
const endOfNews = "data: no more\n\n"

func TestAWaitJudgesEachTargetByItsOwnGeneration(t *testing.T) {
	const waits = "waits"
	shows := func(generation int, more string) string {
		return fmt.Sprintf(`{"cluster": "a", "desired": {"generation": %d}, "observed": {"generation": %[1]d, %s}}`, generation, more)
	}
	onA := func(action, state string) string {
		return fmt.Sprintf(`"action": %q, "clusters": [{"name": "a", "state": %q}, {"name": "b"}]`, action, state)
	}
	ran, failed, passed := onA("deploy", "running"), onA("deploy", "failed"), onA("deploy", "superseded")
	const manual = `, {"cluster": "b", "desired": {"generation": 2}, "queued": true, "halted": true, "pending": "waits for rollout promote"}`
	for name, c := range map[string]struct {
		rows       string
		fromSecond []string
		want       string
	}{
		"a later one failed, and a wave waits for a person": {shows(3, `"state": "failed"`) + manual, []string{ran, failed}, waits},
		"it failed, and a wave waits for a person":          {shows(2, `"state": "failed"`) + manual, []string{failed}, "fails"},
		"its successor failed":                              {shows(3, `"state": "failed"`), []string{passed, failed}, "fails"},
		"its successor ran, and the next failed":            {shows(4, `"state": "failed"`), []string{passed, ran, failed}, "succeeds"},
		"a purge has missed a machine":                      {shows(2, `"state": "removed", "unpurged": true`), []string{`"purge": true, ` + onA("remove", "removed")}, "fails"},
	} {
		client := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
			switch from, _ := strconv.Atoi(r.URL.Query().Get("from")); {
			case strings.HasSuffix(r.URL.Path, "/watch"):
				fmt.Fprintf(w, "data: {\"whole\": true, \"rows\": [%s]}\n\n%s", c.rows, endOfNews)
			case strings.HasSuffix(r.URL.Path, "/status"):
				fmt.Fprintf(w, "[%s]", c.rows)
			default:
				from = cmp.Or(from, len(c.fromSecond)+1)
				fmt.Fprintf(w, `[{"generation": %d, %s}]`, from, c.fromSecond[from-2])
			}
		})
		got := waits
		if _, err := client.Wait(t.Context(), api.Query{App: "web"}, 2); err == nil {
			got = "succeeds"
		} else if api.KindOf(err) == api.Failed {
			got = "fails"
		}
		if got != c.want {
			t.Errorf("%s: it %s", name, got)
		}
	}
}

func TestAWaitForALargeChangeEndsAtAFailureOfItsLastApp(t *testing.T) {
	var record api.ChangeRecord
	var rows []api.Status
	for app := range 100 {
		generation := api.Generation{Generation: 1, Action: api.Deploy, Clusters: []api.Outcome{{Name: "a"}}}
		row := api.Status{App: strconv.Itoa(app), Cluster: "a", Desired: api.Desired{Generation: 1}}
		if app == 99 {
			generation.Clusters[0].State, row.Observed = api.StateFailed, &api.Observed{Generation: 1, State: api.StateFailed}
		}
		record.Apps, rows = append(record.Apps, api.ChangedApp{App: row.App, Generation: generation}), append(rows, row)
	}
	client := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		var answer any = record
		app, _ := strconv.Atoi(r.URL.Query().Get("app"))
		switch {
		case strings.HasSuffix(r.URL.Path, "/watch"):
			update := api.Update{Whole: true, Rows: rows}
			if r.URL.Query().Get("app") != "" {
				update.Rows = rows[app : app+1]
			}
			data, _ := json.Marshal(update)
			fmt.Fprintf(w, "data: %s\n\n", data)
			w.(http.Flusher).Flush()
			<-r.Context().Done()
			return
		case strings.HasSuffix(r.URL.Path, "/status"):
			answer = rows[app : app+1]
		case strings.HasSuffix(r.URL.Path, "/clusters"):
			answer = []api.Cluster{{Name: "a"}}
		case strings.HasSuffix(r.URL.Path, "/history"):
			answer = []api.Generation{record.Apps[app].Generation}
		}
		_ = json.NewEncoder(w).Encode(answer)
	})
	if got, err := client.WaitChange(t.Context(), 1, api.Targets{}); api.KindOf(err) != api.Failed || len(got) != len(rows) {
		t.Errorf("%d rows: %v", len(got), err)
	}
}
