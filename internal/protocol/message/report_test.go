package message_test

import (
	"fmt"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// busyReport is a cluster of 200 machines with 25 apps, a fifth of them on the move.
func busyReport() message.Report {
	report := message.Report{Epoch: 1, Index: 3000, Time: 1_900_000_000, Machines: 200, PatchFormat: 1}
	report.Down.Add(199)
	for i := range 25 {
		intent := message.Intent{App: fmt.Sprint("science-", i), Generation: 40, Release: digest.Of([]byte{byte(i)})}
		app := message.AppStatus{
			App: intent.App, Generation: 40, Intent: intent.Hash(), State: message.Running,
			Release: intent.Release.Short(), Healthy: 9, Replicas: 10,
		}
		if i%5 == 0 {
			app.Waiting = []message.Waiting{{Generation: 42, Percent: 50, Intent: intent.Hash()}}
			app.Outcomes = []message.Outcome{{Generation: 40, State: message.Running, Time: report.Time - 600}}
		}
		report.Apps, report.Held = append(report.Apps, app), append(report.Held, app.Release)
	}
	return report
}

func TestReportAndIntentAreSmall(t *testing.T) {
	if size := len(wire.Encode(busyReport())); size > 825 {
		t.Errorf("a report takes %d bytes", size)
	}
	app := spec.DefaultApp()
	app.Command, app.Env, app.Health.HTTP = []string{"./server", "--serve"}, map[string]string{"GREETING": "hello"}, "/healthz"
	app.Hooks.BeforeRollout = []string{"./migrate"}
	intent := message.Intent{App: "science-10", Generation: 400, Release: digest.Of(nil), Spec: app, Keep: []digest.Short{1 << 60, 1 << 61}}
	if size := len(wire.Encode(intent)); size > 250 {
		t.Errorf("an intent takes %d bytes", size)
	}
}

func TestReportSurvivesTheWire(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		report := message.Report{Time: rapid.Int64().Draw(t, "time"), Apps: rapid.SliceOf(rapid.Make[message.AppStatus]()).Draw(t, "apps")}
		for i := range report.Apps {
			if report.Apps[i].State %= message.Superseded + 1; i%2 == 0 {
				report.Held = append(report.Held, report.Apps[i].Release)
			}
		}
		read, err := wire.Decode[message.Report](wire.Encode(report))
		if err != nil || fmt.Sprintf("%+v", read) != fmt.Sprintf("%+v", report) {
			t.Errorf("got %+v, %v", read, err)
		}
	})
}

func FuzzReport(f *testing.F) {
	f.Add(wire.Encode(busyReport()))
	f.Fuzz(func(t *testing.T, data []byte) {
		report, err := wire.Decode[message.Report](data)
		if err != nil {
			return
		}
		again, err := wire.Decode[message.Report](wire.Encode(report))
		if err != nil || !reflect.DeepEqual(again.Apps, report.Apps) {
			t.Errorf("what was read does not survive the wire: %v", err)
		}
	})
}
