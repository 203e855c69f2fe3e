package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
)

const manyClusters, amiss = 2000, "s1500"

// wideGround has one app on many clusters, and one of those is amiss in every way. It has no summaries, like release 2.0.
func wideGround() http.Handler {
	var (
		rows     []api.Status
		clusters []api.Cluster
		alerts   []api.Alert
		levels   []api.SiteLevel
		saved    = api.Saved{App: "till", Generation: 3}
		past     = api.Generation{Generation: 1}
	)
	for i := range manyClusters {
		name, state := fmt.Sprintf("s%04d", i), api.StateRunning
		cluster, target := api.Cluster{Name: name, Observed: &api.Sighting{}}, api.Target{Name: name, ETA: new(time.Unix(int64(i), 0)), Waits: "for its time"}
		alert, level := api.Alert{Kind: api.MachineDown, Subject: name}, api.SiteLevel{Site: name, Level: 3}
		if name == amiss {
			state, cluster.MachinesDown, target.ETA, alert.Kind, level.Level = api.StateFailed, 1, nil, api.RolloutFailed, 2
		}
		rows = append(rows, api.Status{
			App: "till", Cluster: name, Desired: api.Desired{Generation: 1}, Observed: &api.Observed{Generation: 1, State: state},
			Verdict: api.Verdict{State: state, Observed: state, Attention: name == amiss},
		})
		clusters, alerts, levels = append(clusters, cluster), append(alerts, alert), append(levels, level)
		saved.Clusters, past.Clusters = append(saved.Clusters, target), append(past.Clusters, api.Outcome{Name: name, State: state})
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var journeys []api.Journey
		for _, row := range rows {
			if named := r.URL.Query()["cluster"]; len(named) == 0 || slices.Contains(named, row.Cluster) {
				journeys = append(journeys, api.Journey{Status: row})
			}
		}
		answer, known := map[string]any{
			"/v1/status": rows, "/v1/clusters": clusters, "/v1/alerts": alerts, "/v1/levels": levels, "/v1/generations": saved,
			"/v1/journeys": journeys, "/v1/history": []api.Generation{past}, "/v1/watch": api.Update{Whole: true, Rows: rows},
		}[r.URL.Path]
		if !known {
			http.NotFound(w, r)
			return
		}
		if r.URL.Path == "/v1/watch" {
			fmt.Fprint(w, "data: ")
		}
		_ = json.NewEncoder(w).Encode(answer)
	})
}

func TestALongListIsCutAndKeepsWhatNeedsAPerson(t *testing.T) {
	logInTo(t, httptest.NewTLSServer(wideGround()))
	for line, totals := range map[string]string{
		"status":                 "1 failed, 1999 running",
		"status till":            "done on 1999 of 2000 clusters",
		"wait till":              "done on 1999 of 2000 clusters",
		"explain till":           "done on 1999 of 2000 clusters",
		"clusters":               "2000 clusters: 1 report trouble",
		"alerts":                 "1999 machine-down, 1 rollout-failed",
		"levels":                 "Level 3: 1999 sites",
		"rollback till -l all=y": "There is no time yet for 1.",
	} {
		out, rest, _ := typed(t, line)
		if strings.Count(out, "\n") > 40 || len(out) > 5000 || !strings.Contains(out, amiss) || !strings.Contains(out, totals) || !strings.Contains(rest, "-o wide lists them all") {
			t.Errorf("%s prints:\n%s%s", line, out, rest)
		}
		for _, format := range []string{"wide", "json"} {
			if out, _, _ := typed(t, line+" -o "+format); strings.Count(out, "\n") < manyClusters {
				t.Errorf("%s -o %s prints %d lines", line, format, strings.Count(out, "\n"))
			}
		}
	}
}
