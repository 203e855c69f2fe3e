package alerter

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/wait"
)

// After each search for wanted contact time the leader rests for wantsRest times as long as that took, so that a wide
// fleet's takes a small share of one core. The bounds of that rest are in wall time.
const wantsRest, wantsGap, longestWantsGap = 50, 5 * time.Second, 5 * time.Minute

// wants holds the alerts of wanted contact time, which take too long to find at every look.
type wants struct {
	// found is nil unless this replica led at the latest search.
	found atomic.Pointer[[]api.Alert]
}

func (w *wants) search(ctx context.Context, a Alerter) {
	for rest := wantsGap; wait.For(ctx, rest); {
		// A search copies every region on the loop, and its answer would be out of date before a wide release had gone out.
		if strained, _ := loop.Ask(ctx, a.Loop, func(done func(bool, error)) { done(a.Ground.Gate().IsStrained(), nil) }); strained {
			rest = wantsGap
			continue
		}
		began := time.Now()
		alerts, err := loop.Ask(ctx, a.Loop, func(done func([]api.Alert, error)) { ground.Oversee(a.Ground, status.WantedAlerts, done) })
		if err != nil || alerts == nil {
			w.found.Store(nil)
		} else {
			w.found.Store(&alerts)
		}
		rest = min(max(wantsGap, wantsRest*time.Since(began)), longestWantsGap)
	}
}

// renew puts those that were found in the place of those that a look has read from the ledger.
func (w *wants) renew(alerts []api.Alert) []api.Alert {
	found := w.found.Load()
	if found == nil {
		return alerts
	}
	alerts = append(slices.DeleteFunc(alerts, func(alert api.Alert) bool { return alert.Kind == api.ContactWanted }), *found...)
	slices.SortFunc(alerts, api.Alert.Compare)
	return alerts
}
