package status_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/logbook"
	"lodestar/internal/protocol/message"
)

const wasDown, restarting = "app-was-down/nav on a", "app-restarting/nav on a"

func TestAnAppIsRestartingFromItsThirdExitUntilAQuietHour(t *testing.T) {
	t.Parallel()
	r := installed(t)
	var exits message.Exits
	hear := func(after time.Duration, healthy int) {
		status := serving(healthy, "")
		status.Exits, r.Fixture.Now = exits, r.Fixture.Now.Add(after)
		r.later(message.Report{}, status)
		r.Hear("b", message.Report{})
		r.Hear("c", message.Report{})
		r.relay.AsOf = r.Fixture.Now
	}
	exits = message.Exits{Count: 9, Streak: 2, Last: r.Fixture.Now.Unix()}
	hear(0, 3)
	r.note()
	exits = message.Exits{Count: 10, Streak: 3, Last: r.Fixture.Now.Unix()}
	hear(0, 3)
	r.note(restarting)
	hear(30*time.Minute, 2)
	r.note(degraded, restarting)
	hear(30*time.Minute, 3)
	r.note()

	// A streak that was over long before the next contact is still told.
	exits = message.Exits{Count: 28, Streak: 21, Last: r.Fixture.Now.Unix() + 600}
	hear(6*time.Hour, 3)
	r.note(restarting)
	r.Fixture.Now = r.Fixture.Now.Add(15 * time.Minute)
	r.note()
}

func TestAFillingDiskIsOneAlertForItsMachine(t *testing.T) {
	t.Parallel()
	r := installed(t)
	r.later(message.Report{Disks: []message.Disk{
		{Source: "machine/1", Path: "/data", Full: r.Fixture.Now.Unix()},
		{Source: "machine/1", Path: "/other", Free: 5e9, Full: r.Fixture.Now.Unix() + 60},
		{Source: "machine/2", Path: "/data", Free: 5e9, Full: r.Fixture.Now.Unix() + 60},
	}}, serving(3, ""))
	alerts := r.want("disk-filling/a/machine/1", "disk-filling/a/machine/2")
	if alerts[0].Message != "the disk of /data is full" || !strings.Contains(alerts[1].Message, "5 GB free") {
		t.Errorf("%+v", alerts)
	}
	for until, want := range map[time.Duration]string{
		3*time.Hour + 5*time.Minute: "a fix must leave the ground by " + r.began.Add(3*time.Hour).Format(time.RFC3339),
		time.Second:                 "no contact can bring a fix",
	} {
		r.open(0, until)
		r.later(message.Report{Disks: []message.Disk{{Source: "machine/2", Path: "/data", Free: 5e9, Full: r.began.Unix() + 9*3600}}}, serving(3, ""))
		alerts, _ = r.view(lt.Admin).Alerts()
		if !slices.ContainsFunc(alerts, func(a api.Alert) bool { return strings.Contains(a.Message, want) }) {
			t.Errorf("no alert says %q: %+v", want, alerts)
		}
	}
}

func TestAViewerReadsOnlyItsOwnLogbooks(t *testing.T) {
	t.Parallel()
	view := installed(t).view(api.Caller{Name: "ann", Grants: []api.Grant{{Role: api.Viewer, Apps: []string{"other"}, Clusters: []string{"a"}}}})
	if questions, err := view.Logbooks(api.LogbookQuery{}); err != nil || len(questions) != 1 || questions[0].Sees(lt.App) || questions[0].SeesAll {
		t.Errorf("%+v: %v", questions, err)
	}
	for _, query := range []api.LogbookQuery{{Targets: lt.On("b")}, {Targets: lt.On("hub")}, {App: lt.App, Targets: lt.On("a")}} {
		if _, err := view.Logbooks(query); api.KindOf(err) != api.Forbidden {
			t.Errorf("%+v: %v", query, err)
		}
	}
}

func TestAnOutcomeIsAmongTheEventsBehindManyGenerationsOrTheAnswerSaysThatThereAreMore(t *testing.T) {
	t.Parallel()
	for _, heard := range []bool{false, true} {
		d := installed(t)
		for generation := uint64(2); generation < 250; generation++ {
			if d.Submit(lt.Deploy(1, "a")); heard {
				d.Report("a", generation, message.Running, 1)
			}
		}
		questions, err := d.view(lt.Admin).Logbooks(api.LogbookQuery{Targets: lt.On("a")})
		if err != nil {
			t.Fatal(err)
		}
		hasFirst := slices.ContainsFunc(questions[0].Rollouts, func(e logbook.Event) bool { return e.Generation == 1 })
		if hasFirst == heard || questions[0].Known.Earlier != heard {
			t.Errorf("with the later ones heard (%v), it has the first (%v), and says that there are earlier ones (%v)", heard, hasFirst, questions[0].Known.Earlier)
		}
	}
}

func TestAnOutcomeThatAFastClockDatedIsAmongTheEvents(t *testing.T) {
	t.Parallel()
	d := installed(t)
	d.Submit(lt.Deploy(2, "a"))
	failed := message.Outcome{Generation: 2, State: message.Failed, Time: d.Fixture.Now.AddDate(0, 0, 3).Unix()}
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: message.Failed, Outcomes: []message.Outcome{failed}}}})
	questions, err := d.view(lt.Admin).Logbooks(api.LogbookQuery{Targets: lt.On("a")})
	if err != nil || !slices.ContainsFunc(questions[0].Rollouts, func(e logbook.Event) bool { return e.Generation == 2 }) {
		t.Errorf("%+v: %v", questions, err)
	}
	d.Fixture.Now = d.Fixture.Now.Add(time.Hour)
	d.Report("a", 2, message.Failed)
	if later, _ := d.view(lt.Admin).Logbooks(api.LogbookQuery{Targets: lt.On("a")}); later[0].Rollouts[0].Time != questions[0].Rollouts[0].Time {
		t.Errorf("the next report moves it from %+v to %+v", questions[0].Rollouts, later[0].Rollouts)
	}
}
