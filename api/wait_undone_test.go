package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"lodestar/api"
)

func TestAWaitFailsForADeployThatWasTakenBackBeforeItRan(t *testing.T) {
	step := func(action api.Action, state string, restores uint64) api.Generation {
		return api.Generation{Action: action, Clusters: []api.Outcome{{Name: "a", State: state, Restores: restores}}}
	}
	ran, passed := step(api.Deploy, api.StateRunning, 0), step(api.Deploy, api.StateSuperseded, 0)
	back := step(api.Rollback, api.StateRunning, 1)
	elsewhere := api.Generation{Action: api.Deploy, Clusters: []api.Outcome{{Name: "b", State: api.StateRunning}}}
	for name, c := range map[string]struct {
		fromSecond []api.Generation
		fails      bool
	}{
		"rolled back":                                    {[]api.Generation{passed, back}, true},
		"cancelled":                                      {[]api.Generation{passed, step(api.Cancel, api.StateRunning, 1)}, true},
		"removed":                                        {[]api.Generation{passed, step(api.Remove, api.StateRemoved, 0)}, true},
		"back to the last good":                          {[]api.Generation{passed, step(api.Rollback, api.StateRunning, 0)}, true},
		"its successor failed":                           {[]api.Generation{passed, step(api.Deploy, api.StateFailed, 0), back}, true},
		"its successor ran elsewhere":                    {[]api.Generation{passed, elsewhere, back}, true},
		"a removal that was rolled back":                 {[]api.Generation{step(api.Remove, api.StateSuperseded, 0), back}, true},
		"a removal that was repeated":                    {[]api.Generation{step(api.Remove, api.StateSuperseded, 0), step(api.Remove, api.StateRemoved, 0), back}, false},
		"a removal before a deploy":                      {[]api.Generation{step(api.Remove, api.StateSuperseded, 0), ran}, false},
		"a removal before a deploy that was rolled back": {[]api.Generation{step(api.Remove, api.StateSuperseded, 0), ran, back}, false},
		"it ran first":                                   {[]api.Generation{ran, back}, false},
		"its successor runs":                             {[]api.Generation{passed, ran}, false},
		"its successor ran first":                        {[]api.Generation{passed, ran, back}, false},
		"its successor may have run":                     {[]api.Generation{passed, step(api.Deploy, api.StateUnknown, 0), back}, false},
		"a rollback brought it":                          {[]api.Generation{passed, passed, step(api.Rollback, api.StateRunning, 2)}, false},
		"a rollback that another repeated":               {[]api.Generation{step(api.Rollback, api.StateSuperseded, 1), back}, false},
	} {
		history := append([]api.Generation{{}, ran}, c.fromSecond...)
		newest := len(history) - 1
		row := fmt.Sprintf(`{"cluster": "a", "desired": {"generation": %d}, "observed": {"generation": %[1]d, "state": %q}}`, newest, history[newest].Clusters[0].State)
		client := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case strings.HasSuffix(r.URL.Path, "/watch"):
				fmt.Fprintf(w, "data: {\"whole\": true, \"rows\": [%s]}\n\n", row)
			case strings.HasSuffix(r.URL.Path, "/status"):
				fmt.Fprintf(w, "[%s]", row)
			default: // a page may end early
				from, _ := strconv.ParseUint(r.URL.Query().Get("from"), 10, 64)
				page := []api.Generation{history[from]}
				page[0].Generation = from
				_ = json.NewEncoder(w).Encode(page)
			}
		})
		if _, err := client.Wait(t.Context(), api.Query{App: "web"}, 2); (api.KindOf(err) == api.Failed) != c.fails || (err != nil) != c.fails {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWaitForTheNewestFailsWhereALostGenerationRunsInstead(t *testing.T) {
	const row = `{"cluster": "a", "desired": {"generation": 1}, "observed": {"generation": 2, "state": "running"}}`
	client := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, "/watch"):
			fmt.Fprintf(w, "data: {\"whole\": true, \"rows\": [%s]}\n\n", row)
		case strings.HasSuffix(r.URL.Path, "/status"):
			fmt.Fprintf(w, "[%s]", row)
		default:
			_ = json.NewEncoder(w).Encode([]api.Generation{{Generation: 1, Action: api.Deploy, Clusters: []api.Outcome{{Name: "a", State: api.StateRunning}}}})
		}
	})
	_, newest := client.Wait(t.Context(), api.Query{App: "web"}, 0)
	if _, named := client.Wait(t.Context(), api.Query{App: "web"}, 1); api.KindOf(newest) != api.Failed || named != nil {
		t.Errorf("the wait for the newest gave %v, and that for generation 1 %v", newest, named)
	}
}
