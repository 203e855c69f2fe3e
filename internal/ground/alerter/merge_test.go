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
	merger, now := newMerger(), time.Now()
	hold := func(after time.Duration, from, to int) (posted []string) {
		now = now.Add(after)
		found := finding{}
		for i := from; i < to; i++ {
			name := fmt.Sprintf("s%04d", i)
			found.alerts = append(found.alerts, api.Alert{Kind: api.ClusterOverdue, Subject: name, Cluster: name})
		}
		for range 4 { // one command has only so many
			found.noted, found.untold = onRecord(d.Ledger).noted, onRecord(d.Ledger).untold
			d.Do(ledger.Command{Alerting: new(merger.news(found, map[string]time.Time{}, now))})
		}
		hook, _ := d.Webhook("chat")
		for event := range d.Events(hook) {
			posted = append(posted, fmt.Sprint(map[bool]string{false: "+", true: "-"}[event.Ended], event.Alert.Subject))
			if names := event.Alert.Clusters; len(names) > 0 && !event.Ended {
				posted = append(posted, fmt.Sprintf("%d, with %s to %s", event.Alert.Count, names[0], names[len(names)-1]))
			}
		}
		d.Do(ledger.Command{Alerting: &ledger.Alerting{Posted: &ledger.Posting{Webhook: "chat", Before: hook.Next}}})
		return posted
	}
	for _, step := range []struct {
		after    time.Duration
		from, to int
		posted   []string
	}{
		{0, 0, 1, []string{"+s0000"}},
		{0, 0, 500, []string{"+many clusters", "500, with s0001 to s0499"}},
		{time.Second, 0, 502, nil},
		{time.Second, 0, 501, nil},
		{time.Minute, 0, 501, []string{"+many clusters", "501, with s0500 to s0501"}},
		{time.Hour, 0, 400, nil},
		{time.Hour, 0, 401, []string{"+many clusters", "401, with s0400 to s0400"}},
		{time.Second, 1, 15, []string{"-s0000"}},
		{time.Second, 1, 16, nil},
		{time.Second, 13, 15, []string{"-many clusters", "+s0015", "+s0013", "+s0014", "-s0015"}},
		{time.Second, 0, 0, []string{"-s0013", "-s0014"}},
	} {
		if posted := hold(step.after, step.from, step.to); !slices.Equal(posted, step.posted) {
			t.Fatalf("on clusters %d to %d, it posted %q", step.from, step.to, posted)
		}
	}
}

// share has a leader note that an alert holds on so many clusters.
func share(d *lt.Fixture, leader *merger, clusters int) (news ledger.Alerting) {
	found := onRecord(d.Ledger)
	for i := range clusters {
		name := fmt.Sprintf("s%02d", i)
		found.alerts = append(found.alerts, api.Alert{Kind: api.ClusterOverdue, Subject: name, Cluster: name})
	}
	news = leader.news(found, map[string]time.Time{}, d.Now)
	d.Do(ledger.Command{Alerting: &news})
	return news
}

func TestAnAlertThatJoinedASharedOneOutlivesTheLeader(t *testing.T) {
	for _, left := range []int{22, 0} {
		d, first, second := lt.New(), newMerger(), newMerger()
		d.Do(ledger.Command{Caller: &lt.Admin, Alerting: &ledger.Alerting{Add: &ledger.Webhook{ID: "chat"}}})
		share(d, first, 22)
		share(d, first, 23)
		share(d, second, left)
		share(d, second, left)
		hook, _ := d.Webhook("chat")
		if !slices.ContainsFunc(slices.Collect(d.Events(hook)), func(e ledger.Event) bool {
			return e.Alert.Cluster == "s22" || slices.Equal(e.Alert.Clusters, []string{"s22"})
		}) {
			t.Errorf("with %d left, nobody heard of it", left)
		}
		if news := share(d, second, left); news.HasFindings() || len(onRecord(d.Ledger).untold) > 0 {
			t.Errorf("with %d left, it does not come to rest: %+v", left, news)
		}
	}
}

func TestANewWebhookIsToldOfASharedAlertAsItStands(t *testing.T) {
	for _, counts := range [][]int{{22, 23}, {22, 23, 21}} {
		d, last := lt.New(), counts[len(counts)-1]
		for _, count := range counts {
			share(d, newMerger(), count)
		}
		d.Do(ledger.Command{Caller: &lt.Admin, Alerting: &ledger.Alerting{Add: &ledger.Webhook{ID: "chat"}}})
		hook, _ := d.Webhook("chat")
		if told := slices.Collect(d.Events(hook))[0].Alert; told.Count != last || len(told.Clusters) != last {
			t.Errorf("after %v, it is told %+v", counts, told)
		}
	}
}
