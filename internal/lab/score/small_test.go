package score_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
)

const small = "rough: true\nsmall: {c: 1}\n"

func TestAnOldDiskExcusesNoStartThatWasNeverRight(t *testing.T) {
	const putBack = `{"at":"6100s","fault":"stale-disk","target":"cluster/c/controller/0","for":"9s","by":"30m"}`
	damaged, stray := start(6120, "x", 0, 1), start(6120, "x", 0, 1)
	damaged.Intact, stray.Version = false, 9
	for want, e := range map[string]record.Event{"damaged files": damaged, "neither intended": stray} {
		if findings := checkWith(t, small, putBack, "", map[string]record.Event{"x": e}); !found(findings, want) {
			t.Errorf("%q is not among %v", want, findings)
		}
	}
	if findings := checkWith(t, small, putBack, "", map[string]record.Event{"x": start(6120, "x", 0, 1)}); found(findings, "applied after") {
		t.Errorf("going back is not excused: %v", findings)
	}
}

func TestALostDiskGoesBackOnlyToWhatTheGroundLastShowed(t *testing.T) {
	for wiped, excused := range map[string]bool{"5100s": true, "6100s": false} {
		older := start(6200, "x", 2, 1)
		older.Generation = 3
		findings := checkWith(t, small, fault(wiped, "wipe", "controller", 0, "9s"), "", map[string]record.Event{"x": older})
		if found(findings, "neither intended") == excused {
			t.Errorf("wiped at %s: %v", wiped, findings)
		}
	}
}

func TestAnAnnouncedImageEmptiesItsMachinesKeeper(t *testing.T) {
	const (
		putBack = `{"at":"110s","fault":"stale-disk","target":"cluster/c/controller/0","for":"9s","told":%v,"by":%q}` + "\n"
		abandon = `{"at":"3000s","op":"deploy","app":"a","clusters":["c"],"priority":"routine","abandon":true}`
	)
	voters := roster(0, "controller/0 controller/1 controller/2")
	voters.Kind = record.Voters
	changed := map[string]record.Event{
		"saved 3": {Kind: record.Saved, T: 3001, Line: 3, Generation: 4}, "voters": voters, "grown": {Kind: record.Grown, Asked: -7200, T: -7100, Cluster: "c"},
		"roster": roster(0, "controller/0 controller/1 controller/2 machine/0"),
	}
	for _, image := range []struct {
		age         string
		told, empty bool
	}{{"3h", true, true}, {"3h", false, false}, {"10m", true, true}, {"10m", false, false}} {
		faults := fmt.Sprintf(putBack, image.told, image.age) + fault("110s", "wipe", "controller", 1, "9s")
		if findings := checkWith(t, "rough: true\nsmall: {c: 2}\n", faults, abandon, changed); found(findings, "waited for an operator") == image.empty {
			t.Errorf("with the image %+v, the findings are %v", image, findings)
		}
	}
}

func TestOnlyASplitSinceItsGrowthLeavesASiteOneKeeperToLose(t *testing.T) {
	const abandon = `{"at":"3000s","op":"deploy","app":"a","clusters":["c"],"priority":"routine","abandon":true}`
	const all = "controller/0 controller/1 controller/2 machine/0 machine/1 machine/2"
	split, late, wipe := fault("1s", "split", "controller", 0, "2h"), fault("2000s", "split", "controller", 0, "2h"), fault("2100s", "wipe", "controller", 0, "9s")
	for _, test := range []struct {
		faults, keepers string
		excused         bool
	}{{split + wipe, "controller/0", true}, {split, "controller/0", false}, {split + wipe, all, false}, {late + wipe, "controller/0", false}} {
		changed := map[string]record.Event{
			"saved 3": {Kind: record.Saved, T: 3001, Line: 3, Generation: 4}, "grown": {Kind: record.Grown, Asked: 1, T: 2, Cluster: "c"},
			"roster": roster(0, test.keepers), "declared": roster(2500, "controller/0 machine/0 machine/1"),
		}
		if findings := checkWith(t, small, test.faults, abandon, changed); found(findings, "waited for an operator") == test.excused {
			t.Errorf("with %+v, the findings are %v", test, findings)
		}
	}
}

func TestOnlyARemovalLeavesAnOldDisksReleaseUninstalled(t *testing.T) {
	const (
		putBack = `{"at":"6100s","fault":"stale-disk","target":"cluster/c/controller/0","for":"9s","by":"30m"}`
		removal = `{"at":"5100s","op":"remove","app":"a","clusters":["c"]}` + "\n"
		deploy  = `{"at":"5100s","op":"deploy","app":"a","version":3,"change":0,"clusters":["c"],"priority":"routine","broken":true}` + "\n"
		broken  = `{"at":"5200s","op":"deploy","app":"a","version":%d,"change":0,"clusters":["c"],"priority":"routine","broken":true}`
	)
	changed := map[string]record.Event{
		"saved 3": {Kind: record.Saved, T: 5101, Line: 3, Generation: 4}, "saved 4": {Kind: record.Saved, T: 5201, Line: 4, Generation: 5},
		"stop e": stop(5150, "e"), "stop f": stop(5150, "f"), "hook 5": hook(5250, 5),
		"x": start(6120, "x", 0, 2), "y": start(6120, "y", 1, 2), "stop x": stop(6130, "x"), "stop y": stop(6130, "y"),
	}
	for ops, excused := range map[string]bool{removal + fmt.Sprintf(broken, 3): true, deploy + fmt.Sprintf(broken, 4): false} {
		if findings := checkWith(t, small, putBack, ops, changed); found(findings, "left running") == excused {
			t.Errorf("after %s, the findings are %v", ops, findings)
		}
	}
}

func TestOnlyDamageOnTheVotersComputerExcusesASmallSitesWait(t *testing.T) {
	for machine, excused := range []bool{true, false} {
		changed := map[string]record.Event{"x": stop(2000, "c"), "flip": {Kind: record.Damaged, T: 1500, Cluster: "c", Machine: machine}}
		for _, site := range []string{small, "rough: true\nsmall: {c: 2}\n"} {
			if findings := checkWith(t, site, "", "", changed); found(findings, "left running") == excused {
				t.Errorf("damage on machine %d of %q: %v", machine, site, findings)
			}
		}
	}
}

func TestOneControllersProofDoesNotDoForASiteThatHasGrown(t *testing.T) {
	for saved, excused := range map[time.Duration]bool{time.Minute: true, 2 * time.Hour: false} {
		findings := score.CheckPrograms(score.Programs{
			AloneUntil: map[string]time.Duration{"c": time.Hour},
			Upgrades:   []score.Upgrade{{Generation: 1, Version: 1, Sites: []string{"c"}, Saved: saved}},
			Trials:     []score.Trial{{Node: scenario.Target{Role: scenario.Controller, Site: "c"}, To: 3 * time.Hour, Generation: 1, Version: 1, Proved: true}},
			Outcomes:   []score.Outcome{{Site: "c", At: 4 * time.Hour, Generation: 1}},
		})
		if found(findings, "had proved it") == excused {
			t.Errorf("saved at %v: %v", saved, findings)
		}
	}
}

func TestASiteDoesNotGoBackFromAnUpgradeThatWasShownRunning(t *testing.T) {
	controller, agent := scenario.Target{Role: scenario.Controller, Site: "c"}, scenario.Target{Role: scenario.Machine, Site: "c", Index: 1}
	p := score.Programs{
		Small: map[string]int{"c": 1}, AloneUntil: map[string]time.Duration{"c": 9 * time.Hour}, End: 9 * time.Hour,
		Upgrades: []score.Upgrade{{Generation: 1, Version: 1, Sites: []string{"c"}}},
		Trials: []score.Trial{
			{Node: controller, To: time.Hour, Generation: 1, Version: 1, Proved: true},
			{Node: agent, To: 2 * time.Hour, Generation: 1, Version: 1, Failed: true},
		},
		Faults:   []scenario.Fault{{At: 3 * time.Hour, Kind: scenario.Wipe, Target: controller}},
		Outcomes: []score.Outcome{{Site: "c", At: 4 * time.Hour, Generation: 1}, {Site: "c", At: 6 * time.Hour, Generation: 1, Failed: true}},
		Running:  []score.Running{{Node: controller}},
	}
	if len(p.Unfinished()) == 0 {
		t.Error("nothing was found")
	}
}
