package alerter

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/loop"
)

// Alertmanager keeps alerts only in memory, and only for their lease. So it is
// told again, in batches, of all that hold and for which no event waits.
const (
	remindEvery  = 30 * time.Second // of wall time
	mostReminded = 500
)

// reminder is the leader's memory of one webhook's reminders.
type reminder struct {
	next     time.Time
	failures int
	// quietUntil is when the last Retry-After ends. It binds events too.
	quietUntil time.Time
}

func (r *reminder) failed(err error, now time.Time) {
	answer, _ := errors.AsType[refusal](err)
	asked := min(answer.pause, longestAsked)
	r.failures++
	r.next, r.quietUntil = now.Add(max(backoff(r.failures), asked)), now.Add(asked)
}

func (r *reminder) isDue(hook ledger.Webhook) bool {
	return hook.Format == api.AlertmanagerFormat && hook.Failure != gone && time.Now().After(r.next)
}

// holding is the alerts that a webhook has been told of. Its hook is zero if there is nobody to remind.
type holding struct {
	due
	alerts []api.Alert
}

func (a Alerter) remind(ctx context.Context, id string, r *reminder) {
	found, _ := loop.Ask(ctx, a.Loop, func(done func(holding, error)) { a.findHolding(id, done) })
	if found.hook.ID == "" || !r.isDue(found.hook) {
		return
	}
	posted := ledger.Posting{Webhook: id, Before: found.hook.First}
	switch err := a.postHolding(ctx, found); {
	case err == nil:
		*r = reminder{next: time.Now().Add(remindEvery)}
	case isGone(err):
		posted.Failure = gone
	default:
		r.failed(err, time.Now())
		if r.failures <= failuresBorne {
			return
		}
		posted.Failure = cmp.Or(found.hook.Failure, failureOf(err))
	}
	if eventsWait := found.hook.First != found.hook.Next; !eventsWait && posted.Failure != found.hook.Failure {
		_ = a.commit(ctx, ledger.Alerting{Posted: &posted}) // The next reminder finds the same difference.
	}
}

func (a Alerter) findHolding(id string, done func(holding, error)) {
	a.Ground.CatchUp(func(err error) {
		if _, leading := a.Ground.Alerting(); err != nil || !leading {
			done(holding{}, err)
			return
		}
		ground.Oversee(a.Ground, func(view status.View) (found holding, _ error) {
			hook, _ := view.Ledger.Webhook(id)
			waiting := map[string]bool{}
			for event := range view.Ledger.Events(hook) {
				waiting[event.Alert.Key()] = true
			}
			found.due = due{hook: hook, now: view.Now()}
			for alert := range view.Ledger.NotedAlerts() {
				if hook.Wants(alert) && !waiting[alert.Key()] {
					found.alerts = append(found.alerts, alert)
				}
			}
			return found, nil
		}, done)
	})
}

// postHolding posts an empty list if no alert holds, which shows a wrong address before anyone needs it.
func (a Alerter) postHolding(ctx context.Context, found holding) error {
	batches := slices.Collect(slices.Chunk(found.alerts, mostReminded))
	if len(batches) == 0 {
		batches = append(batches, nil)
	}
	for _, alerts := range batches {
		err := a.send(ctx, found.due, found.hook.ID+"-"+rand.Text(), func(to receiver, now time.Time) any {
			batch := make([]managedAlert, len(alerts))
			for i, alert := range alerts {
				batch[i] = to.managed(ledger.Event{Alert: alert}, now)
			}
			return batch
		})
		if err != nil {
			return err
		}
	}
	return nil
}
