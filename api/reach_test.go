package api_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/api"
)

func TestNearlyAllLeavesOutTheLastThousandthAndThoseWithNoTime(t *testing.T) {
	at := func(minutes int) *time.Time { return new(time.Unix(int64(60*minutes), 0)) }
	rows := []api.Status{{Cluster: "older", Desired: api.Desired{Generation: 1}, ETA: at(9999)}, {Cluster: "away", Desired: api.Desired{Generation: 2}}}
	for i := range 3000 {
		rows = append(rows, api.Status{Cluster: fmt.Sprint("shop-", i), Desired: api.Desired{Generation: 2}, ETA: at(3000 - i)})
	}
	finish := func(rows []api.Status) {
		for i := range rows {
			rows[i].ETA, rows[i].Observed = nil, &api.Observed{Generation: 2, State: api.StateRunning}
		}
	}
	finish(rows[1002:])
	got := api.ReachOf(rows)
	if got.Generation != 2 || got.Done != 2000 || got.Timed != 1000 || got.Untimed != 1 || !got.Nearly.Equal(*at(2997)) || got.Last.Cluster != "shop-0" {
		t.Errorf("with 1,000 to go it is %+v", got)
	}
	finish(rows[5:])
	if got := api.ReachOf(rows); got.Nearly != nil || !got.Last.ETA.Equal(*at(3000)) {
		t.Errorf("with three to go it is %+v", got)
	}
	finish(rows[2:])
	if got := api.ReachOf(rows); got.Nearly != nil || got.Last != nil {
		t.Errorf("at the end it is %+v", got)
	}
}
