package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestEachAlertEntersAWebhooksQueueOnceAndLeavesOnlyWhenTaken(t *testing.T) {
	t.Parallel()
	d := lt.New()
	note := func(news ledger.Alerting) { d.Do(ledger.Command{Alerting: &news}) }
	machine, relay := api.Alert{Kind: api.MachineDown, Subject: "a/machine/0"}, api.Alert{Kind: api.RelaySilent, Subject: "hub"}
	note(ledger.Alerting{Begun: []api.Alert{machine, relay}})
	input := ledger.Webhook{ID: "x", Host: "example.org"}
	d.Do(ledger.Command{Caller: &lt.Admin, Alerting: &ledger.Alerting{Add: &input}})
	id := input.ID
	want := func(events ...string) {
		t.Helper()
		d.Load(d.State)
		hook, _ := d.Webhook(id)
		var got []string
		for event := range d.Events(hook) {
			got = append(got, fmt.Sprint(event.Number, event.Ended, " ", event.Alert.Subject))
		}
		if !slices.Equal(got, events) {
			t.Fatalf("the queue is %q, not %q", got, events)
		}
	}
	// An old leader and a new one find the same.
	for range 2 {
		note(ledger.Alerting{Begun: []api.Alert{machine}, Ended: []string{relay.Key()}})
	}
	want("0 false hub", "1 false a/machine/0", "2 true hub")
	for _, before := range []uint64{2, 1} {
		note(ledger.Alerting{Posted: &ledger.Posting{Webhook: id, Before: before}})
	}
	want("2 true hub")

	d.Do(ledger.Command{Caller: &lt.Admin, Alerting: &ledger.Alerting{Remove: id}})
	note(ledger.Alerting{Posted: &ledger.Posting{Webhook: id, Before: 3}})
	for key := range d.State {
		if strings.Contains(key, id) {
			t.Errorf("%s outlived its webhook", key)
		}
	}
}

func TestAnotherGenerationsAlertEndsTheOneBefore(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Do(ledger.Command{Caller: &lt.Admin, Alerting: &ledger.Alerting{Add: &ledger.Webhook{ID: "x"}}})
	for _, generation := range []uint64{2, 3, 3} {
		d.Do(ledger.Command{Alerting: &ledger.Alerting{Begun: []api.Alert{{Kind: api.RolloutFailed, Subject: "nav on a", Generation: generation}}}})
	}
	var got []string
	for event := range d.Events(d.Webhooks()[0]) {
		got = append(got, fmt.Sprint(event.Alert.Generation, event.Ended))
	}
	if !slices.Equal(got, []string{"2 false", "2 true", "3 false"}) {
		t.Errorf("the generations, and whether each ended: %q", got)
	}
}

func TestAChangedAlertBeginsAgainWithNoEnd(t *testing.T) {
	t.Parallel()
	d, alert := lt.New(), api.Alert{Kind: api.AppDegraded, Subject: "nav on a"}
	d.Do(ledger.Command{Caller: &lt.Admin, Alerting: &ledger.Alerting{Add: &ledger.Webhook{ID: "x"}}})
	d.Do(ledger.Command{Alerting: &ledger.Alerting{Begun: []api.Alert{alert}}})
	alert.Down = true
	d.Do(ledger.Command{Alerting: &ledger.Alerting{Changed: []api.Alert{alert, {Kind: api.AppDegraded, Subject: "one that has ended"}}}})
	events := slices.Collect(d.Events(d.Webhooks()[0]))
	if noted, _ := d.NotedAlert(alert.Key()); len(events) != 2 || events[1].Ended || !events[1].Alert.Down || !noted.Down {
		t.Errorf("%+v", events)
	}
}
