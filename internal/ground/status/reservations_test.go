package status_test

import (
	"strings"
	"testing"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// besideALargeApp answers the last of some deploys, on three machines where a running app leaves 1,160 MiB.
func besideALargeApp(deploys ...api.Submission) (saved api.Saved) {
	d := lt.New()
	d.Submit(reserving("large", 700, 2))
	equipment := message.EquipmentOf(make([]map[string]string, 3))
	equipment.Offers = message.OffersOf([]spec.Resources{{Memory: 1 << 30}, {Memory: 1 << 30}, {Memory: 512 << 20}})
	d.Hear("a", message.Report{
		Time: d.Now.Unix(), Machines: 3, Equipment: equipment,
		Apps: []message.AppStatus{{App: "large", Generation: 1, State: message.Running, Healthy: 2}},
	})
	for _, deploy := range deploys {
		number := d.Submit(deploy).Number
		saved = view(d, lt.Admin).Saved(deploy.App, number)
	}
	return saved
}

func reserving(app string, mebibytes units.Size, replicas spec.Replicas) api.Submission {
	return deployWith(app, func(a *spec.App) { a.Resources.Memory, a.Replicas = mebibytes<<20, replicas })
}

func TestAWarningOfNoRoomTakesNoUnfinishedDeployForGranted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		deploys []api.Submission
		ending  string
	}{
		"beside what runs":         {[]api.Submission{reserving("db", 500, 3)}, "other apps leave " + spec.Resource("memory").Text(1160<<20)},
		"behind another deploy":    {[]api.Submission{reserving("log", 400, 3), reserving("db", 200, 1)}, "if their unfinished deploys all find room"},
		"behind one for all":       {[]api.Submission{reserving("log", 400, spec.All), reserving("db", 200, 1)}, ""},
		"with too little after it": {[]api.Submission{reserving("log", 400, spec.All), reserving("db", 400, 2)}, "all find room"},
	} {
		said := besideALargeApp(c.deploys...).Warnings
		if right := len(said) == 0 && c.ending == "" || len(said) == 1 && c.ending != "" && strings.HasSuffix(said[0].Message, c.ending); !right {
			t.Errorf("%s, it said %v", name, said)
		}
	}
}

func TestADeployWithRoomForNoReplicaIsGivenNoTime(t *testing.T) {
	t.Parallel()
	saved := besideALargeApp(reserving("log", 500, 1), reserving("db", 700, 1))
	if len(saved.Warnings) != 1 || !strings.HasPrefix(saved.Warnings[0].Message, "only 0 of") {
		t.Fatal(saved.Warnings)
	}
	if eta := saved.Clusters[0].ETA; eta != nil {
		t.Errorf("it is said to run at %v", eta)
	}
	if fitting := besideALargeApp(reserving("log", 500, 1)); fitting.Clusters[0].ETA == nil {
		t.Error("one that fits has no time either")
	}
}
