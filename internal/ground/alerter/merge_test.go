package alerter

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestWebhooksHearOfOneAlertWhileManyClustersShareIt(t *testing.T) {
	d := lt.New()
	d.Do(ledger.Command{Caller: &lt.Admin, Alerting: &ledger.Alerting{Add: &ledger.Webhook{ID: "chat"}}})
	// hold makes the alert hold on some clusters, and gives what is posted.
	hold := func(from, to int) (posted []string) {
		found := finding{canChange: true}
		for i := from; i < to; i++ {
			name := fmt.Sprintf("s%04d", i)
			found.alerts = append(found.alerts, api.Alert{Kind: api.ClusterOverdue, Subject: name, Cluster: name})
		}
		for range 4 { // one command has only so many
			found.noted = map[string]api.Alert{}
			for alert := range d.NotedAlerts() {
				found.noted[alert.Key()] = alert
			}
			d.Do(ledger.Command{Alerting: new(found.news(map[string]time.Time{}, time.Now()))})
		}
		hook, _ := d.Webhook("chat")
		for event := range d.Events(hook) {
			posted = append(posted, fmt.Sprint(map[bool]string{false: "+", true: "-"}[event.Ended], event.Alert.Subject, " ", event.Alert.Count))
		}
		d.Do(ledger.Command{Alerting: &ledger.Alerting{Posted: &ledger.Posting{Webhook: "chat", Before: hook.Next}}})
		return posted
	}
	for _, step := range []struct {
		from, to int
		posted   []string
	}{
		{0, 1, []string{"+s0000 0"}},
		{0, 500, []string{"+many clusters 500"}},
		{0, 900, nil},
		{0, 1000, []string{"+many clusters 1000"}},
		{1, 15, []string{"-s0000 0"}},
		{13, 15, []string{"-many clusters 1000", "+s0013 0", "+s0014 0"}},
		{0, 0, []string{"-s0013 0", "-s0014 0"}},
	} {
		if posted := hold(step.from, step.to); !slices.Equal(posted, step.posted) {
			t.Fatalf("on clusters %d to %d, it posted %q", step.from, step.to, posted)
		}
	}
}
