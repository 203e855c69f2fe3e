package server

import (
	"testing"
	"time"

	"lodestar/api"
)

func TestAChangeSendsTheOtherForecastsThatItMoved(t *testing.T) {
	now := time.Unix(1000, 0)
	row := func(app string, hours int) api.Status {
		return api.Status{App: app, Cluster: "mars", ETA: new(now.Add(time.Duration(hours) * time.Hour))}
	}
	watch := forecastWatch{sent: map[[2]string]time.Time{}}
	watch.note(api.Update{Whole: true, Rows: []api.Status{row("delayed", 1), row("promoted", 7), row("same", 9), {App: "settled"}}}, false, now)
	if pairs := watch.due(now.Add(time.Hour)); len(pairs) > 0 {
		t.Errorf("with no change, %v are read again", pairs)
	}
	watch.note(api.Update{Rows: []api.Status{row("promoted", 1)}}, true, now)
	if early, due := watch.due(now), watch.due(now.Add(rereadAfter)); len(early) != 0 || len(due) != 3 {
		t.Errorf("at once %v are read again, and then %v", early, due)
	}
	if rows := watch.withMoved(nil, []api.Status{row("delayed", 7), row("promoted", 1), row("same", 9)}); len(rows) != 1 || rows[0].App != "delayed" {
		t.Errorf("it sends %+v", rows)
	}
}
