package alerter

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func receiverOf(format api.WebhookFormat, address string) (r receiver) {
	r.Format, r.URL, r.fleet = format, address, "f1ee7000"
	return r
}

func TestAnyAlertKeepsToEachReceiversLimits(t *testing.T) {
	now := time.Now()
	began := ledger.Event{Alert: api.Alert{
		Kind: api.AppDegraded, Subject: strings.Repeat("s", 300), Since: now.Add(24 * time.Hour), Message: "<!channel> \xff" + strings.Repeat("é", 5000),
	}}
	ended := ledger.Event{Alert: began.Alert, Ended: true}
	ended.Alert.Down, ended.Alert.Message = true, "worse"

	duty := receiverOf(api.PagerDutyFormat, "")
	trigger, resolve := duty.page(began), duty.page(ended)
	if summary := trigger.Payload.Summary; len(summary) > 1024 || !utf8.ValidString(summary) || len(trigger.DedupKey) > 255 || trigger.DedupKey != resolve.DedupKey {
		t.Errorf("%+v, and then %+v", trigger, resolve)
	}
	firing, resolved := duty.managed(began, now), duty.managed(ended, now)
	if !maps.Equal(firing.Labels, resolved.Labels) || !firing.EndsAt.After(now) || resolved.EndsAt.After(now.Add(-time.Minute)) || resolved.StartsAt.After(resolved.EndsAt) {
		t.Errorf("%+v, and then %+v", firing, resolved)
	}
	chat, _ := receiverOf(api.SlackFormat, "").body(began, now).(slackMessage)
	if !strings.Contains(chat.Text, "&lt;!channel&gt;") || utf8.RuneCountInString(chat.Text) > 4000 {
		t.Error(chat.Text)
	}
}

func TestAnAlertmanagersAddressIsCompleted(t *testing.T) {
	for given, want := range map[string]string{
		"http://am:9093":                    "http://am:9093/api/v2/alerts",
		"https://u:p@am/alertmanager/?x=1":  "https://u:p@am/alertmanager/api/v2/alerts?x=1",
		"http://am:9093/api/v2/alerts":      "http://am:9093/api/v2/alerts",
		"http://am:9093/#/alerts?silenced=": "http://am:9093/api/v2/alerts#/alerts?silenced=",
	} {
		if got := receiverOf(api.AlertmanagerFormat, given).address(); got != want {
			t.Errorf("%s became %s", given, got)
		}
	}
}

func TestAFormerSecretSignsOnlyUntilItsTime(t *testing.T) {
	var r receiver
	now := time.Now()
	r.Secret, r.Former, r.FormerUntil = api.NewWebhookSecret(), api.NewWebhookSecret(), now.Unix()+1
	both, _ := r.sign("id", now, now, nil)
	if one, _ := r.sign("id", now, now.Add(time.Second), nil); strings.Contains(one, " ") || !strings.HasPrefix(both, one+" v1,") {
		t.Errorf("%q, and then %q", both, one)
	}
}

func TestNoUpdateOfAWebhookUndoesAnother(t *testing.T) {
	add := func(format api.WebhookFormat) ledger.Command {
		return ledger.Command{Caller: &lt.Admin, Alerting: &ledger.Alerting{Add: &ledger.Webhook{ID: "x", Sealed: []byte("first"), Format: format}}}
	}
	reseal := func(sealed string) ledger.Command {
		change := &ledger.Resealing{Webhook: ledger.Webhook{ID: "x", Sealed: []byte(sealed)}, Was: digest.Of([]byte("first"))}
		return ledger.Command{Caller: &lt.Admin, Alerting: &ledger.Alerting{Reseal: change}}
	}
	d := lt.New()
	for _, command := range []ledger.Command{add(""), reseal("second"), reseal("third")} {
		d.Do(command)
	}
	if hook, _ := d.Webhook("x"); string(hook.Sealed) != "second" {
		t.Errorf("it has the %s", hook.Sealed)
	}
}

// Alerts come and go on drawn numbers of clusters, so that they are merged and parted again and again.
func TestAWebhookForSomeClustersKnowsExactlyTheirAlerts(t *testing.T) {
	filter := api.AlertFilter{Kinds: []api.AlertKind{api.AppDegraded, api.ClusterOverdue}, Apps: []string{"nav*"}, Clusters: []string{"s1*", "s33"}}
	for seed := range uint64(10) {
		d, random, merger, now := lt.New(), rand.New(rand.NewPCG(seed, 0)), newMerger(), time.Now()
		d.Do(ledger.Command{Caller: &lt.Admin, Alerting: &ledger.Alerting{Add: &ledger.Webhook{ID: "x", Filter: filter}}})
		for step := range 20 {
			found, want, share := finding{}, map[string]bool{}, random.Float64()
			for _, kind := range []api.Alert{{Kind: api.ClusterOverdue}, {Kind: api.RolloutFailed, App: "nav"}, {Kind: api.AppDegraded, App: "nav"}, {Kind: api.AppDegraded, App: "web"}} {
				for i := range 40 {
					alert := kind
					if alert.Cluster, alert.Subject = fmt.Sprintf("s%02d", i), fmt.Sprintf("%s on s%02d", kind.App, i); random.Float64() > share {
						continue
					}
					if found.alerts = append(found.alerts, alert); kind.Kind == api.AppDegraded && kind.App == "nav" && (i/10 == 1 || i == 33) {
						want[alert.Key()] = true
					}
				}
			}
			now, found.noted, found.untold = now.Add(mergedGap), onRecord(d.Ledger).noted, onRecord(d.Ledger).untold
			d.Do(ledger.Command{Alerting: new(merger.news(found, map[string]time.Time{}, now))})
			got := map[string]bool{}
			for event := range d.Events(d.Webhooks()[0]) {
				if event.Ended && !got[event.Alert.Key()] {
					t.Fatalf("seed %d, step %d: %s ended, and had not begun", seed, step, event.Alert.Key())
				} else if got[event.Alert.Key()] = true; event.Ended {
					delete(got, event.Alert.Key())
				}
			}
			if !maps.Equal(got, want) {
				t.Fatalf("seed %d, step %d: it knows of %v, not %v", seed, step, got, want)
			}
		}
	}
}

func BenchmarkAFullReminder(b *testing.B) {
	to, now := receiverOf(api.AlertmanagerFormat, ""), time.Now()
	event := ledger.Event{Alert: api.Alert{Kind: api.AppDegraded, Subject: "till on shop-0001", App: "till", Cluster: "shop-0001", Message: strings.Repeat("x", 200)}}
	for b.Loop() {
		batch := make([]managedAlert, mostReminded)
		for i := range batch {
			batch[i] = to.managed(event, now)
		}
		body, _ := json.Marshal(batch)
		b.ReportMetric(float64(len(body)), "bytes/post")
	}
}

func TestTheManualListsTheKindsThatAreWarnings(t *testing.T) {
	page, err := os.ReadFile("../../../docs/webhooks.md")
	_, row, _ := strings.Cut(string(page), "`warning` for ")
	if row, _, _ = strings.Cut(row, ";"); err != nil || strings.Count(row, "`") != 2*len(warnings) {
		t.Errorf("%d kinds are warnings, and the manual has %s: %v", len(warnings), row, err)
	}
	for _, kind := range warnings {
		if !strings.Contains(row, "`"+string(kind)+"`") {
			t.Errorf("the manual lacks %s", kind)
		}
	}
}

func TestAnAlertThatAlertmanagerMissedFiresForAsLongAsItHeld(t *testing.T) {
	start := time.Unix(1e9, 0)
	for _, c := range []struct{ outage, held, fires time.Duration }{
		{0, time.Minute, -clockSlack}, {time.Minute, time.Hour, -clockSlack}, {time.Hour, time.Minute, time.Minute}, {2 * time.Hour, time.Hour, longestLinger},
	} {
		begun, to, now := beginnings{}, receiverOf(api.AlertmanagerFormat, ""), start.Add(max(c.outage, c.held))
		begun.took(ledger.Event{Time: start.Unix()}, start.Add(c.outage), start.Add(c.outage))
		end := ledger.Event{Time: start.Add(c.held).Unix(), Ended: true}
		to.lingersUntil = begun.lingersUntil(end)
		if fires := to.managed(end, now).EndsAt.Sub(now); fires != c.fires {
			t.Errorf("%+v: it fires for %v", c, fires)
		}
	}
}
