package ledger

import (
	"iter"
	"net/url"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
)

// Alerts are found afresh from the views, which no rule reads. The ledger keeps
// which of them the leader has noted, and each webhook's queue of events. One
// command changes both, so a new leader neither misses an event nor makes it twice.

const (
	alertPrefix   = "alert/"   // KIND/SUBJECT
	untoldPrefix  = "untold/"  // KIND/SUBJECT
	webhookPrefix = "webhook/" // ID
	eventPrefix   = "event/"   // ID/NUMBER, oldest first

	mostWebhooks = 16
	// mostEvents bounds the queue of a webhook that has gone for good.
	mostEvents = 100_000
)

// Alerting is a change to the alerts or their webhooks. It has one part.
type Alerting struct {
	// Begun and Ended, a list of keys, are the leader's findings. Repeating them changes nothing.
	Begun  []api.Alert `cbor:"1,keyasint,omitempty"`
	Ended  []string    `cbor:"2,keyasint,omitempty"`
	Posted *Posting    `cbor:"3,keyasint,omitzero"`
	// Changed are noted alerts whose gist is new. Each begins again, with no end between. It needs level 3.
	Changed []api.Alert `cbor:"6,keyasint,omitempty"`
	// Restated are noted alerts as they now stand, of which no webhook is told. It needs level 3, like the next two.
	Restated []api.Alert `cbor:"780,keyasint,omitempty"`
	// Untold wait for the next post of the alert that they are Within, and Told are the keys of those that no longer do.
	Untold []api.Alert `cbor:"781,keyasint,omitempty"`
	Told   []string    `cbor:"782,keyasint,omitempty"`
	// Add and Remove are an operator's.
	Add    *Webhook   `cbor:"4,keyasint,omitzero"`
	Remove string     `cbor:"5,keyasint,omitempty"`
	Reseal *Resealing `cbor:"350,keyasint,omitzero"`
}

// HasFindings reports whether the leader has anything to note.
func (a Alerting) HasFindings() bool {
	return len(a.Begun)+len(a.Changed)+len(a.Ended)+len(a.Restated)+len(a.Untold)+len(a.Told) > 0
}

// Resealing is an operator's change to a webhook's secrets. It needs level 3.
type Resealing struct {
	// Webhook gives its ID, and its new Sealed and Fingerprint.
	Webhook Webhook `cbor:"1,keyasint"`
	// Was is the hash of the Sealed that was changed, so that of two changes at once neither undoes the other.
	Was digest.Sum `cbor:"2,keyasint"`
}

// Posting is how far a webhook has taken its events, and why no further.
type Posting struct {
	Webhook string `cbor:"1,keyasint"`
	// Before is the number of the first event that it has not taken.
	Before  uint64 `cbor:"2,keyasint,omitempty"`
	Failure string `cbor:"3,keyasint,omitempty"`
	// Taken is the Serial of a later event that it has taken, or zero. Below level 3, that event stays in the queue.
	Taken uint64 `cbor:"780,keyasint,omitempty"`
}

// Webhook is an address, and its queue: the events from First to before Next, but for Gaps of them.
type Webhook struct {
	ID   string `cbor:"1,keyasint"`
	Host string `cbor:"2,keyasint"`
	// Sealed is an OpenedWebhook, for the ground's key alone. Fingerprint is that of its address and routing key.
	Sealed      []byte       `cbor:"3,keyasint"`
	Fingerprint digest.Short `cbor:"9,keyasint"`
	Added       int64        `cbor:"4,keyasint"`
	First       uint64       `cbor:"5,keyasint,omitempty"`
	Next        uint64       `cbor:"6,keyasint,omitempty"`
	Dropped     uint64       `cbor:"7,keyasint,omitempty"`
	Failure     string       `cbor:"8,keyasint,omitempty"`
	// Format is set, if only to the standard one, for a webhook with any settings. Those need level 3.
	Format api.WebhookFormat `cbor:"350,keyasint,omitempty"`
	Filter api.AlertFilter   `cbor:"351,keyasint,omitzero"`
	// Gaps counts the events that were taken out of turn, and Passing is the latest Serial among those. Both need level 4.
	Gaps    uint64 `cbor:"900,keyasint,omitempty"`
	Passing uint64 `cbor:"901,keyasint,omitempty"`
}

// Waiting counts its events.
func (w Webhook) Waiting() uint64 { return w.Next - w.First - w.Gaps }

// OpenedWebhook is what a Webhook has sealed.
type OpenedWebhook struct {
	api.NewWebhook
	// Former is the secret before, which also signs until FormerUntil.
	Former      string `cbor:"354,keyasint,omitempty"`
	FormerUntil int64  `cbor:"355,keyasint,omitempty"`
	// Routed has, for each former routing key, the Incident of each alert that was open when it was replaced.
	Routed map[string][]digest.Short `cbor:"480,keyasint,omitempty"`
}

// Incident stands for an alert in OpenedWebhook.Routed.
func Incident(alert api.Alert) digest.Short { return digest.Of([]byte(alert.Key())).Short() }

// Incidents are those that a webhook may have been told of, and whose ends it has not taken.
func (l *Ledger) Incidents(hook Webhook) (open []digest.Short) {
	for _, event := range slices.AppendSeq(l.holding(), l.Events(hook)) {
		if hook.Wants(event.Alert) {
			open = append(open, Incident(event.Alert))
		}
	}
	return open
}

// holding has the beginning of each noted alert.
func (l *Ledger) holding() (events []Event) {
	for _, alert := range slices.SortedFunc(l.NotedAlerts(), api.Alert.Compare) {
		events = append(events, Event{Alert: alert})
	}
	return events
}

// Wants reports whether the webhook is told of an alert. One for some clusters hears of each by
// itself, since an alert that many share may begin and end with none of those.
func (w Webhook) Wants(alert api.Alert) bool {
	return (alert.Within == "" || len(w.Filter.Clusters) > 0) && w.Filter.Picks(alert)
}

// WebhookID follows from the secret too, so that a late Posting cannot empty
// the queue of the same address added anew.
func WebhookID(input api.NewWebhook) string {
	return digest.Of([]byte(input.URL + "\n" + input.Secret + "\n" + input.RequestID)).String()[:10]
}

// HostOf is the part of a webhook's address that is no secret.
func HostOf(address string) string {
	if parsed, err := url.Parse(address); err == nil {
		return parsed.Host
	}
	return ""
}

// Event is an alert's beginning or end, in one webhook's queue.
type Event struct {
	Number uint64    `cbor:"1,keyasint"`
	Time   int64     `cbor:"2,keyasint"`
	Ended  bool      `cbor:"3,keyasint,omitempty"`
	Alert  api.Alert `cbor:"4,keyasint"`
	// Moved is how much its Number has risen, as later events left the queue before it.
	Moved uint64 `cbor:"780,keyasint,omitempty"`
	// Passed is set if the receiver has taken a later event.
	Passed bool `cbor:"-"`
}

// Serial is the Number with which it entered the queue.
func (e Event) Serial() uint64 { return e.Number - e.Moved }

// NotedAlert finds an alert that has begun and not ended.
func (l *Ledger) NotedAlert(key string) (api.Alert, bool) {
	if alert := l.alerts[key]; alert != nil {
		return *alert, true
	}
	return api.Alert{}, false
}

// NotedSince is when such an alert began.
func (l *Ledger) NotedSince(key string) (time.Time, bool) {
	alert, noted := l.NotedAlert(key)
	return alert.Since.UTC(), noted
}

// Renews reports whether an alert of silence is of a newer report than the one noted, which came overdue already.
func Renews(alert, noted api.Alert) bool {
	silence := alert.Kind == api.ClusterOverdue || alert.Kind == api.RelaySilent
	return silence && alert.Reported != nil && (noted.Reported == nil || alert.Reported.Unix() > noted.Reported.Unix())
}

// NotedAlerts yields them all, in any order.
func (l *Ledger) NotedAlerts() iter.Seq[api.Alert] {
	return func(yield func(api.Alert) bool) {
		for _, alert := range l.alerts {
			if !yield(*alert) {
				return
			}
		}
	}
}

// UntoldAlerts yields those that were Untold, and not Told since.
func (l *Ledger) UntoldAlerts() iter.Seq[api.Alert] {
	return scan[api.Alert](l.state, untoldPrefix, "")
}

func (u *update) saveAlert(alert api.Alert) {
	u.alerts[alert.Key()] = &alert
	u.put(alertPrefix+alert.Key(), alert)
	u.noteAlerted(alert)
}

// noteAlerted is for the views, which date an alert, and call a report overdue, by what is noted.
func (u *update) noteAlerted(alert api.Alert) {
	if alert.Cluster != "" {
		u.note(Change{Cluster: alert.Cluster, Heard: true})
	}
}

// Webhooks lists them in order of ID.
func (l *Ledger) Webhooks() []Webhook {
	return slices.Collect(scan[Webhook](l.state, webhookPrefix, ""))
}

// Webhook finds one.
func (l *Ledger) Webhook(id string) (Webhook, bool) { return get[Webhook](l.state, webhookPrefix+id) }

// Events yields what waits for a webhook, oldest first.
func (l *Ledger) Events(hook Webhook) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		for event := range scan[Event](l.state, eventPrefix+hook.ID+"/", oldestFirst(hook.First)) {
			event.Passed = event.Moved > 0 || event.Serial() < hook.Passing
			if !yield(event) {
				return
			}
		}
	}
}

func oldestFirst(number uint64) string { return newestFirst(^number) }

func eventKey(id string, number uint64) string { return eventPrefix + id + "/" + oldestFirst(number) }

func (u *update) noteAlerts() {
	if posted := u.Alerting.Posted; posted != nil {
		if hook, ok := u.Webhook(posted.Webhook); ok {
			u.dequeue(&hook, posted.Before)
			hook.Failure = posted.Failure
			if posted.Taken != 0 {
				takeOutOfTurn(u, &hook, posted.Taken)
			}
			u.put(webhookPrefix+hook.ID, hook)
		}
		return
	}
	var events []Event
	for _, key := range u.Alerting.Ended {
		if alert, noted := u.NotedAlert(key); noted {
			delete(u.alerts, key)
			u.delete(alertPrefix + key)
			u.noteAlerted(alert)
			events = append(events, Event{Ended: true, Alert: alert})
		}
	}
	for _, alert := range u.Alerting.Begun {
		earlier, noted := u.NotedAlert(alert.Key())
		if noted && earlier.Generation != alert.Generation {
			events, noted = append(events, Event{Ended: true, Alert: earlier}), false
		}
		if !noted {
			u.saveAlert(alert)
			events = append(events, Event{Alert: alert})
		} else if Renews(alert, earlier) {
			earlier.Reported = alert.Reported
			u.saveAlert(earlier)
		}
	}
	for _, alert := range u.Alerting.Changed {
		if _, noted := u.NotedAlert(alert.Key()); noted {
			u.saveAlert(alert)
			events = append(events, Event{Alert: alert})
		}
	}
	for _, hook := range u.Webhooks() {
		u.enqueue(hook, events)
	}
	u.noteUnposted()
}

// noteUnposted stores the findings that make no event.
func (u *update) noteUnposted() {
	for _, alert := range u.Alerting.Restated {
		if _, noted := u.NotedAlert(alert.Key()); noted {
			u.saveAlert(alert)
		}
	}
	for _, key := range u.Alerting.Told {
		u.delete(untoldPrefix + key)
	}
	for _, alert := range u.Alerting.Untold {
		u.put(untoldPrefix+alert.Key(), alert)
	}
}

func (u *update) enqueue(hook Webhook, events []Event) {
	for _, event := range events {
		if !hook.Wants(event.Alert) {
			continue
		}
		event.Number, event.Time = hook.Next, u.Time
		u.put(eventKey(hook.ID, hook.Next), event)
		hook.Next++
		if hook.Waiting() > mostEvents {
			u.dequeue(&hook, hook.First+1)
			hook.Dropped++
		}
	}
	u.put(webhookPrefix+hook.ID, hook)
}

// dequeue drops the events before some number, and any gap that follows them.
func (u *update) dequeue(hook *Webhook, before uint64) {
	for ; hook.First < hook.Next; hook.First++ {
		switch _, waits := u.state.Get(eventKey(hook.ID, hook.First)); {
		case !waits:
			hook.Gaps--
		case hook.First >= before:
			return
		default:
			u.delete(eventKey(hook.ID, hook.First))
		}
	}
}

// takeOutOfTurn removes an event, and the earlier ones of its alert, which it outdates.
func takeOutOfTurn(u *update, hook *Webhook, serial uint64) {
	var front []Event
	for event := range u.Events(*hook) {
		if event.Serial() > serial {
			break
		}
		front = append(front, event)
	}
	if len(front) == 0 || front[len(front)-1].Serial() != serial {
		return
	}
	taken := front[len(front)-1]
	var passed []Event
	for _, event := range front {
		if event.Alert.Key() != taken.Alert.Key() {
			passed = append(passed, event)
			continue
		}
		u.delete(eventKey(hook.ID, event.Number))
		hook.Gaps++
	}
	if len(passed) == 0 {
		hook.Failure = ""
	}
	hook.Passing = max(hook.Passing, taken.Serial())
	u.dequeue(hook, hook.First)
}

func (u *update) changeWebhooks() (Result, api.AuditEntry) {
	if input := u.Alerting.Add; input != nil {
		return u.administer(u.addWebhook), api.AuditEntry{Action: "add-webhook", Detail: input.ID + ": " + input.Host}
	}
	if change := u.Alerting.Reseal; change != nil {
		return u.administer(u.resealWebhook), api.AuditEntry{Action: "update-webhook", Detail: change.Webhook.ID}
	}
	return u.administer(u.removeWebhook), api.AuditEntry{Action: "remove-webhook", Detail: u.Alerting.Remove}
}

// addWebhook tells the new one of the alerts that hold already, so that it hears
// of no end without its beginning.
func (u *update) addWebhook() *api.Error {
	input, hooks := *u.Alerting.Add, u.Webhooks()
	if refusal := u.refuseTwin(input.Fingerprint); refusal != nil {
		return refusal
	}
	if len(hooks) >= mostWebhooks {
		return api.Errorf(api.OverQuota, "there are %d webhooks already, which is the most", mostWebhooks)
	}
	input.Added = u.Time
	u.enqueue(input, u.holding())
	return nil
}

func (u *update) refuseTwin(fingerprint digest.Short) *api.Error {
	for _, hook := range u.Webhooks() {
		if hook.Fingerprint == fingerprint {
			return api.Errorf(api.Conflict, "webhook %s has that address already", hook.ID)
		}
	}
	return nil
}

func (u *update) resealWebhook() *api.Error {
	input := u.Alerting.Reseal.Webhook
	hook, ok := u.Webhook(input.ID)
	switch twin := u.refuseTwin(input.Fingerprint); {
	case !ok:
		return api.Errorf(api.NotFound, "there is no webhook %q", input.ID)
	case digest.Of(hook.Sealed) != u.Alerting.Reseal.Was:
		return api.Errorf(api.Conflict, "webhook %s was changed meanwhile; try again", hook.ID)
	case twin != nil && hook.Fingerprint != input.Fingerprint:
		return twin
	}
	var events []Event
	if newRoutingKey := hook.Fingerprint != input.Fingerprint; newRoutingKey {
		events = u.holding()
	}
	hook.Sealed, hook.Fingerprint = input.Sealed, input.Fingerprint
	u.enqueue(hook, events)
	return nil
}

func (u *update) removeWebhook() *api.Error {
	hook, ok := u.Webhook(u.Alerting.Remove)
	if !ok {
		return api.Errorf(api.NotFound, "there is no webhook %q", u.Alerting.Remove)
	}
	u.dequeue(&hook, hook.Next)
	u.delete(webhookPrefix + hook.ID)
	return nil
}
