// Package alerter has the ground's leader note each alert as it begins and ends,
// and post those events to webhooks. It runs beside the loop, in real processes only.
package alerter

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/platform/wait"
)

// These are wall time.
const (
	// Silence raises alerts as much as news does, so the leader looks by the clock.
	lookEvery = 2 * time.Second
	// replicaGrace lets a replica restart, or the three start in turn, without calling anyone.
	replicaGrace = 10 * time.Second
)

// mostNews bounds one command.
const mostNews = 500

// Alerter belongs to one replica.
type Alerter struct {
	Loop   loop.Loop
	Ground *ground.Ground
	Log    *slog.Logger
}

// finding is one look at the fleet.
type finding struct {
	alerts []api.Alert
	// noted and untold are the ledger's, by key.
	noted, untold map[string]api.Alert
}

// Run works whenever the replica leads, until the context ends.
func (a Alerter) Run(ctx context.Context) {
	posters := map[string]*poster{}
	sighted, merger := map[string]time.Time{}, newMerger()
	var contacts wants
	go contacts.search(ctx, a)
	look := func(done func(finding, error)) { a.look(&contacts, done) }
	for wait.For(ctx, lookEvery) {
		if found, err := loop.Ask(ctx, a.Loop, look); err != nil && ctx.Err() == nil {
			a.Log.Warn("cannot look for alerts", "error", err)
		} else if news := merger.news(found, sighted, time.Now()); news.HasFindings() {
			_ = a.commit(ctx, news) // what fails is found again by the next look, here or on the next leader
		}
		// What has been noted is posted, whatever became of the look.
		hooks, _ := loop.Ask(ctx, a.Loop, func(done func([]ledger.Webhook, error)) { done(a.webhooks(), nil) })
		for _, hook := range hooks {
			if posters[hook.ID] == nil {
				posters[hook.ID] = &poster{begun: beginnings{}}
			}
			if p := posters[hook.ID]; p.busy.TryLock() {
				go a.serve(ctx, hook, p)
			}
		}
	}
}

// poster makes one webhook's posts, one at a time.
type poster struct {
	busy     sync.Mutex
	reminder reminder
	begun    beginnings
}

func (a Alerter) serve(ctx context.Context, hook ledger.Webhook, p *poster) {
	defer p.busy.Unlock()
	if hook.Next != hook.First && time.Now().After(p.reminder.quietUntil) {
		a.drain(ctx, hook.ID, p)
	}
	if p.reminder.isDue(hook) {
		a.remind(ctx, hook.ID, &p.reminder)
	}
}

// look reads a snapshot, off the loop.
func (a Alerter) look(contacts *wants, done func(finding, error)) {
	if _, leading := a.Ground.Alerting(); !leading {
		done(finding{}, nil)
		return
	}
	ground.Oversee(a.Ground, func(view status.View) (found finding, err error) {
		found = onRecord(view.Ledger)
		found.alerts, err = view.EachAlert()
		found.alerts = contacts.renew(found.alerts)
		found.keepUnheard(view.Ledger)
		return found, err
	}, done)
}

// onRecord is a finding that has no alerts yet.
func onRecord(book *ledger.Ledger) finding {
	found := finding{noted: map[string]api.Alert{}, untold: map[string]api.Alert{}}
	for alert := range book.NotedAlerts() {
		found.noted[alert.Key()] = alert
	}
	for alert := range book.UntoldAlerts() {
		found.untold[alert.Key()] = alert
	}
	return found
}

// keepUnheard leaves open the alerts that came of reports which a vouching has cleared. Only a fresh report can end those.
func (f *finding) keepUnheard(book *ledger.Ledger) {
	unheard := map[string]api.Alert{}
	for key, alert := range f.noted {
		if site := book.Site(alert.Cluster); site != nil && site.Moment == nil && alert.Reported != nil {
			alert.Within = ""
			unheard[key] = alert
		}
	}
	for _, alert := range f.alerts {
		delete(unheard, alert.Key())
	}
	f.alerts = append(f.alerts, sorted.Values(unheard)...)
}

func (a Alerter) webhooks() []ledger.Webhook {
	if book, leading := a.Ground.Alerting(); leading {
		return book.Webhooks()
	}
	return nil
}

// news is how the alerts differ from those noted. sighted keeps when each that
// has yet to be noted was first found.
func (f finding) news(sighted map[string]time.Time, now time.Time) (news ledger.Alerting) {
	holding := map[string]bool{}
	for _, alert := range f.alerts {
		key := alert.Key()
		holding[key] = true
		if earlier, noted := f.noted[key]; noted && earlier.Generation == alert.Generation && !ledger.Renews(alert, earlier) {
			differs := earlier.Gist != alert.Gist || earlier.Within != alert.Within
			if differs && len(news.Begun)+len(news.Changed) < mostNews {
				news.Changed = append(news.Changed, alert)
			}
			continue
		}
		if sighted[key].IsZero() {
			sighted[key] = now
		}
		if (alert.Kind != api.ReplicaDown || now.Sub(sighted[key]) >= replicaGrace) && len(news.Begun) < mostNews {
			news.Begun = append(news.Begun, alert)
		}
	}
	for key := range sighted {
		if _, noted := f.noted[key]; noted || !holding[key] {
			delete(sighted, key)
		}
	}
	for key := range f.noted {
		if !holding[key] && len(news.Ended) < mostNews {
			news.Ended = append(news.Ended, key)
		}
	}
	slices.Sort(news.Ended)
	return news
}

func (a Alerter) commit(ctx context.Context, news ledger.Alerting) error {
	_, err := loop.Ask(ctx, a.Loop, func(done func(struct{}, error)) { a.Ground.NoteAlerts(news, func(err error) { done(struct{}{}, err) }) })
	return err
}
