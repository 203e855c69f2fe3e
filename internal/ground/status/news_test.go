package status_test

import (
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestEachFurtherLossOfAnAppsDataIsNews(t *testing.T) {
	t.Parallel()
	d, gists := newRelayed(t), map[string]bool{}
	var report message.Report
	for _, text := range []string{"replica 0 lost it", "replica 1 lost it"} {
		report.Losses = append(report.Losses, message.Loss{Kind: message.LostData, App: lt.App, Text: text})
		d.Hear("a", report)
		alerts, _ := d.view(lt.Admin).EachAlert()
		gists[alerts[slices.IndexFunc(alerts, func(a api.Alert) bool { return a.Kind == api.DataLost })].Gist] = true
	}
	if len(gists) != 2 {
		t.Error(gists)
	}
}

func TestFilesThatWaitForAUserAreStuckOnlyIfTheirClusterSaysSo(t *testing.T) {
	t.Parallel()
	d := newRelayed(t)
	d.Submit(lt.Deploy(1, "a"))
	for _, stuck := range []bool{false, true} {
		d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.RollingOut, Stuck: stuck, Note: "it waits for web, which uses it", About: message.NoteAwaitsUser}}})
		alerts, _ := d.view(lt.Admin).Alerts()
		if slices.ContainsFunc(alerts, func(a api.Alert) bool { return a.Kind == api.RolloutStuck }) != stuck {
			t.Errorf("stuck is %v, and the alerts are %+v", stuck, alerts)
		}
	}
}

func TestAPurgedAppHasNoDataToLose(t *testing.T) {
	t.Parallel()
	for _, purge := range []bool{false, true} {
		d := newRelayed(t)
		d.Submit(lt.Deploy(1, "a"))
		d.Submit(api.Submission{Action: api.Remove, App: lt.App, Targets: lt.On("a"), Purge: purge})
		d.Hear("a", message.Report{
			Apps:   []message.AppStatus{{App: lt.App, Generation: 2, State: message.Removed}},
			Losses: []message.Loss{{Kind: message.LostData, App: lt.App, Text: "its replicas start empty"}},
		})
		alerts, _ := d.view(lt.Admin).EachAlert()
		if slices.ContainsFunc(alerts, func(a api.Alert) bool { return a.Kind == api.DataLost }) == purge {
			t.Errorf("purge is %v, and the alerts are %+v", purge, alerts)
		}
	}
}

func TestASiteThatWentBackMayHaveLostEachStatefulAppsData(t *testing.T) {
	t.Parallel()
	for _, stateful := range []bool{false, true} {
		d, deploy := newRelayed(t), lt.Deploy(1, "a")
		deploy.Spec.Stateful = stateful
		d.Submit(deploy)
		d.Report("a", 1, message.Running, 1)
		d.Hear("a", message.Report{Losses: []message.Loss{{Kind: message.LostHistory, Text: "it went back"}}})
		alerts, _ := d.view(lt.Admin).EachAlert()
		if slices.ContainsFunc(alerts, func(a api.Alert) bool { return a.Kind == api.DataLost && a.App == lt.App }) != stateful {
			t.Errorf("stateful is %v, and the alerts are %+v", stateful, alerts)
		}
	}
}

func TestAnAppThatIsBehindWhatARestoredGroundHadShownIsMissing(t *testing.T) {
	t.Parallel()
	d := newRelayed(t)
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(lt.Deploy(2, "a"))
	d.Report("a", 2, message.Running, 2)
	d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{By: "ada"}))
	for generation, want := range []string{"", "the cluster has lost its record of generation 2: nothing starts", ""} {
		if generation > 0 {
			status := message.AppStatus{App: lt.App, Generation: uint64(generation), State: message.RollingOut, Note: "nothing starts"}
			d.Hear("a", message.Report{Heard: 5_000_000, Apps: []message.AppStatus{status}})
		}
		alerts, _ := d.view(lt.Admin).EachAlert()
		got := ""
		if at := slices.IndexFunc(alerts, func(a api.Alert) bool { return a.Kind == api.AppMissing }); at >= 0 {
			got = alerts[at].Message
		}
		if got != want {
			t.Errorf("with generation %d reported, the alert says %q", generation, got)
		}
	}
}

func TestADeployToASiteWithAnOlderPackageAndNoUpgradeRaisesAnAlert(t *testing.T) {
	t.Parallel()
	d := newRelayed(t)
	d.Submit(lt.Deploy(1, "a"))
	d.Hear("a", message.Report{Version: "4.0.0", Program: level.Previous})
	alerts, _ := d.view(lt.Admin).Alerts()
	if !slices.ContainsFunc(alerts, func(a api.Alert) bool {
		return a.Kind == api.RolloutHalted && strings.Contains(a.Message, "below its level")
	}) {
		t.Errorf("the alerts are %+v", alerts)
	}
}
