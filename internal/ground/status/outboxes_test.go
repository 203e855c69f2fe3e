package status_test

import (
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// backlog has cluster a report a box, and gives what is then shown of it, and its alerts.
func (r *relayed) backlog(status message.BoxStatus) (*api.OutboxBacklog, string) {
	status.Box, status.Oldest, status.Newest = lt.Box, r.Fixture.Now.Unix(), r.Fixture.Now.Unix()
	status.Ends = [2]digest.Short{lt.Release(1).Short(), lt.Release(3).Short()}
	r.later(message.Report{Boxes: []message.BoxStatus{status}}, serving(3, ""))
	return r.shownOfBox()
}

func (r *relayed) shownOfBox() (_ *api.OutboxBacklog, alerted string) {
	rows, err := r.view(lt.Admin).Outboxes(api.Query{})
	if err != nil || len(rows) != 1 {
		r.t.Fatalf("the outboxes are %+v: %v", rows, err)
	}
	alerts, _ := r.view(lt.Admin).Alerts()
	for _, alert := range alerts {
		if strings.HasPrefix(string(alert.Kind), "outbox") {
			alerted += string(alert.Kind) + ": " + alert.Message
		}
	}
	return rows[0].Waiting, alerted
}

func TestABacklogIsWeighedAgainstThePlan(t *testing.T) {
	t.Parallel()
	// The plan has one window of ten hours at 1 kB/s.
	for _, c := range []struct {
		unsent int64
		hours  float64
		alert  string
	}{{3_600_000, 1, ""}, {18_000_000, 5, "cannot bring it all home within 2h"}, {40_000_000, 0, "the plan does not carry it"}} {
		r := installed(t)
		r.open(0, 10*time.Hour)
		shown, alerted := r.backlog(message.BoxStatus{Terms: spec.Box{Within: spec.Duration(2 * time.Hour)}, Files: 3, Bytes: c.unsent, Unsent: c.unsent})
		hours := 0.0
		if shown.ETA != nil {
			hours = shown.ETA.Sub(r.Fixture.Now).Round(10 * time.Minute).Hours()
		}
		if hours != c.hours || !strings.Contains(alerted, c.alert) || (alerted == "") != (c.alert == "") {
			t.Errorf("%d bytes take %v hours, with the alerts %q", c.unsent, hours, alerted)
		}
		r.Fixture.Now = r.Fixture.Now.Add(2*time.Hour + time.Minute)
		if _, alerted = r.shownOfBox(); !strings.Contains(alerted, "should have been home") {
			t.Errorf("after two silent hours, the alerts are %q", alerted)
		}
	}
}

func TestWhatHasComeNoLongerWaits(t *testing.T) {
	t.Parallel()
	r := installed(t)
	if _, alerted := r.backlog(message.BoxStatus{Files: 3, Bytes: 3 * lt.Size, Refused: 2}); !strings.HasPrefix(alerted, "outbox-full") {
		t.Errorf("a full box has the alerts %q", alerted)
	}
	for order := 1; order <= 3; order++ {
		r.Crate("a", order, 1, spec.Box{Keep: 1})
		if shown, _ := r.shownOfBox(); shown.Files != 3-order || shown.Bytes != int64(3-order)*lt.Size {
			t.Errorf("with %d files home, %+v waits", order, shown)
		}
	}
}
