package score_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
)

const (
	skews = `{"at":"10s","fault":"skew-clock","target":"cluster/c/controller/0","for":"2s","by":"5s"}
{"at":"11s","fault":"skew-clock","target":"cluster/c/controller/1","for":"2s","by":"5s"}`
	kills = `{"at":"110s","fault":"kill","target":"cluster/c/controller/0","for":"2s"}
{"at":"111s","fault":"kill","target":"cluster/c/controller/1","for":"2s"}`
)

var (
	wipes        = strings.ReplaceAll(kills, "kill", "wipe")
	oneDiskTwice = strings.Replace(kills, "kill", "wipe", 1) + `
{"at":"112s","fault":"wipe","target":"cluster/c/controller/0","for":"2s"}`
	longKills = strings.ReplaceAll(kills, `"2s"`, `"20m"`)
)

// checkRough judges the correct record with some events added or replaced.
func checkRough(t *testing.T, faults, moreOps string, changed map[string]record.Event) []score.Finding {
	t.Helper()
	return checkWith(t, "rough: true\n", faults, moreOps, changed)
}

func checkWith(t *testing.T, header, faults, moreOps string, changed map[string]record.Event) []score.Finding {
	t.Helper()
	usual := files
	defer func() { files = usual }()
	files = maps.Clone(usual)
	files[scenario.HeaderFile] = append([]byte(header), usual[scenario.HeaderFile]...)
	files[scenario.FaultsFile] = []byte(faults)
	files[scenario.OpsFile] = slices.Concat(usual[scenario.OpsFile], []byte("\n"+moreOps))
	events := correct()
	events["roster"] = roster(0, "controller/0 controller/1 controller/2 machine/0 machine/1 machine/2")
	maps.Copy(events, changed)
	return check(t, events).Broken
}

func roster(t float64, keepers string) record.Event {
	return record.Event{Kind: record.Roster, T: t, Cluster: "c", State: record.Done, Name: "cluster/c/" + strings.ReplaceAll(keepers, " ", " cluster/c/")}
}

func found(findings []score.Finding, text string) bool {
	return slices.ContainsFunc(findings, func(f score.Finding) bool { return strings.Contains(f.Text, text) })
}

func TestAnOverrideExcusesNoGoingBack(t *testing.T) {
	for name, test := range map[string]struct {
		machines int
		lasts    string
		override bool
	}{
		"every keeper given up": {2, "1h", true},
		"no override":           {2, "1h", false},
		"a keeper in reach":     {1, "1h", true},
		"the keepers are back":  {2, "10m", true},
	} {
		var faults string
		for index := range 3 {
			faults += fmt.Sprintf(`{"at":"6100s","fault":"wipe","target":"cluster/c/controller/%d","for":"9s"}`+"\n", index)
		}
		for index := range test.machines {
			faults += fmt.Sprintf(`{"at":"6100s","fault":"power-off","target":"cluster/c/machine/%d","for":%q}`+"\n", index, test.lasts)
		}
		events := map[string]record.Event{
			"roster": roster(0, "controller/0 controller/1 controller/2 machine/0 machine/1"), "x": start(7000, "x", 2, 0), "y": stop(7100, "x"),
		}
		if test.override {
			events["override"] = record.Event{Kind: record.Override, T: 6300, Cluster: "c"}
		}
		if findings := checkRough(t, faults, "", events); !found(findings, "applied after") {
			t.Errorf("%s: %v", name, findings)
		}
		events["again"] = hook(6990, 2)
		if findings := checkRough(t, faults, "", events); !found(findings, "generation 2 applied after") || !found(findings, "ran twice") {
			t.Errorf("%s excuses a hook: %v", name, findings)
		}
	}
}

func TestAnOverrideExcusesAWaitOnlyForWhatWasSavedBeforeTheGroundHeard(t *testing.T) {
	const abandon = `{"at":"3000s","op":"deploy","app":"a","clusters":["c"],"priority":"routine","abandon":true}`
	// The required generation is saved at 100 s.
	for _, test := range []struct {
		override, heard float64
		excused         bool
	}{{50, 110, true}, {50, 90, false}, {3100, 3200, false}} {
		events := map[string]record.Event{
			"saved 3":  {Kind: record.Saved, T: 3001, Line: 3, Generation: 4},
			"override": {Kind: record.Override, T: test.override, Cluster: "c"}, "heard": shown(test.heard, test.override+1, 1),
		}
		if findings := checkRough(t, "", abandon, events); found(findings, "waited for an operator") == test.excused {
			t.Errorf("%+v: %v", test, findings)
		}
	}
}

func TestFaultsExcuseOnlyWhatTheyCanCause(t *testing.T) {
	type events = map[string]record.Event
	daySkew := func(at, target string) string {
		return `{"at":"` + at + `","fault":"skew-clock","target":"` + target + `","for":"1s","by":"24h"}`
	}
	goesBack := events{"p": start(0, "p", 2, 0), "q": stop(1, "p"), "x": start(7000, "x", 2, 0), "y": stop(7100, "x")}
	onMachine := func(at, kind string, machine int, lasts string) string {
		return fmt.Sprintf(`{"at":%q,"fault":%q,"target":"cluster/c/machine/%d","for":%q}`+"\n", at, kind, machine, lasts)
	}
	crash, partition := onMachine("1s", "crash-apps", 2, "0s"), onMachine("6990s", "partition", 2, "1m")
	off := func(controller int) string {
		return strings.Replace(onMachine("6990s", "kill", controller, "1m"), "machine", "controller", 1)
	}
	keepers := func(kind string) string {
		return strings.Replace(onMachine("110s", kind, 0, "20m"), "machine", "controller", 1) +
			onMachine("110s", kind, 0, "20m") + onMachine("110s", kind, 1, "20m") + onMachine("110s", kind, 2, "20m")
	}
	twoSkews := func(first, second, by string) string {
		return fmt.Sprintf(`{"at":"1h","fault":"skew-clock","target":"cluster/c/%s","for":"9s","by":"50m"}
{"at":"1h0m1s","fault":"skew-clock","target":"cluster/c/%s","for":"9s","by":%q}`, first, second, by)
	}
	tooEarly := events{"shown 3": shown(5115, 10, 3)}
	shortOfReplicas := events{"x": stop(2000, "c")}
	for name, test := range map[string]struct {
		faults  string
		wrong   events
		text    string
		excused bool
	}{
		"going back after skews":                  {skews, goesBack, "applied after", false},
		"going back after kills":                  {kills, goesBack, "applied after", false},
		"going back after wipes":                  {wipes, goesBack, "applied after", false},
		"going back after a crash":                {crash + onMachine("6990s", "partition", 1, "1m"), goesBack, "applied after", false},
		"going back when cut off":                 {partition, goesBack, "applied after", false},
		"a crash of other apps":                   {onMachine("100s", "crash-apps", 2, "0s") + partition, goesBack, "applied after", false},
		"no replica after one disk is lost twice": {oneDiskTwice, shortOfReplicas, "left running", false},
		"a crash with one controller up":          {crash + off(0) + off(1), goesBack, "applied after", false},
		"a crash with no controller up":           {crash + off(0) + off(1) + off(2), goesBack, "applied after", false},
		"a crash when cut off":                    {crash + partition, goesBack, "applied after", false},
		"a later skew on the ground":              {daySkew("1h50m", "ground/0"), tooEarly, "was not so", false},
		"a later skew on a controller":            {daySkew("1h50m", "cluster/c/controller/0"), tooEarly, "was not so", false},
		"a skew on a machine":                     {daySkew("1h", "cluster/c/machine/0"), tooEarly, "was not so", false},
		"a skew on a controller":                  {daySkew("1h", "cluster/c/controller/0"), tooEarly, "was not so", true},
		"two skews of one clock":                  {twoSkews("controller/0", "controller/0", "50m"), tooEarly, "was not so", true},
		"two skews of two clocks":                 {twoSkews("controller/0", "controller/1", "50m"), tooEarly, "was not so", false},
		"a skew of some leader":                   {twoSkews("controller/0", "leader", "50m"), tooEarly, "was not so", false},
		"two skews that cancel":                   {twoSkews("controller/0", "controller/0", "-50m"), tooEarly, "was not so", false},
		"no replica after its release is lost":    {wipes + "\n" + onMachine("200s", "wipe", 0, "1s"), shortOfReplicas, "left running", true},
		"no replica after skews":                  {skews, shortOfReplicas, "left running", false},
		"no replica after short kills":            {kills, shortOfReplicas, "left running", false},
		"no replica after long kills":             {longKills, shortOfReplicas, "left running", false},
		"no replica once silent keepers are back": {keepers("pause"), shortOfReplicas, "left running", false},
		"no replica after most keepers are wiped": {keepers("wipe"), shortOfReplicas, "left running", true},
		"no replica after wipes":                  {wipes, shortOfReplicas, "left running", false},
	} {
		if findings := checkRough(t, test.faults, "", nil); len(findings) > 0 {
			t.Errorf("%s: the correct record has %v", name, findings)
		}
		if findings := checkRough(t, test.faults, "", test.wrong); found(findings, test.text) == test.excused {
			t.Errorf("%s: excused should be %v, but the findings are %v", name, test.excused, findings)
		}
	}
}

func fault(at, kind, role string, index int, lasts string) string {
	return fmt.Sprintf(`{"at":%q,"fault":%q,"target":"cluster/c/%s/%d","for":%q}`+"\n", at, kind, role, index, lasts)
}

func TestADamagedCopyExcusesAWaitOnlyIfTheControllersLoseTheirs(t *testing.T) {
	for name, test := range map[string]struct {
		faults  string
		at      float64
		excused bool
	}{
		"before wipes": {wipes, 100, true},
		"before kills": {kills, 100, false},
		"after wipes":  {wipes, 1000, false},
	} {
		changed := map[string]record.Event{"x": stop(2000, "c"), "flip": {Kind: record.Damaged, T: test.at, Cluster: "c"}}
		if findings := checkRough(t, test.faults, "", changed); found(findings, "left running") == test.excused {
			t.Errorf("%s: excused should be %v, but the findings are %v", name, test.excused, findings)
		}
	}
}

func TestASplitControllerIsASilentKeeper(t *testing.T) {
	var powerCut string
	for i := range 3 {
		powerCut += fault("110s", "power-off", "controller", i, "2s") + fault("110s", "power-off", "machine", i, "10m")
	}
	// After a power cut, one of six keepers may be silent.
	split, pause := fault("600s", "split", "controller", 1, "90m"), fault("700s", "pause", "machine", 2, "90m")
	noReplicas := map[string]record.Event{"x": stop(2000, "c"), "y": stop(2000, "d")}
	for faults, excused := range map[string]bool{powerCut + split: false, powerCut + pause: false, split + pause: false, powerCut + split + pause: true} {
		if findings := checkRough(t, faults, "", noReplicas); found(findings, "has been left running") == excused {
			t.Errorf("after %s, excused should be %v, but the findings are %v", faults, excused, findings)
		}
	}
}

func TestOnlyLostKeepersExcuseWaitingForAnOperator(t *testing.T) {
	const abandon = `{"at":"3000s","op":"deploy","app":"a","clusters":["c"],"priority":"routine","abandon":true}`
	saved := map[string]record.Event{"saved 3": {Kind: record.Saved, T: 3001, Line: 3, Generation: 4}}
	mostKeepers := wipes + "\n" + strings.ReplaceAll(strings.ReplaceAll(wipes, "controller", "machine"), "110s", "111s")
	for faults, excused := range map[string]bool{kills: false, wipes: false, mostKeepers: true} {
		if findings := checkRough(t, faults, abandon, saved); found(findings, "waited for an operator") == excused {
			t.Errorf("after %s, excused should be %v, but the findings are %v", faults, excused, findings)
		}
	}
}

func TestARestartOfTheReleaseBeforeDoesNotMakeItTheLastGoodOne(t *testing.T) {
	under := func(generation uint64, e record.Event) record.Event {
		e.Generation = generation
		return e
	}
	// Version 1 has both its replicas from 1,070 s, and is still on trial.
	for version, wrong := range map[int]bool{0: true, 1: false} {
		findings := checkRough(t, "", "", map[string]record.Event{
			"p": under(2, start(1072, "p", 2, 0)), "q": under(2, start(1073, "q", 3, 0)), "stop p": stop(1074, "p"), "stop q": stop(1074, "q"),
			"x": under(3, start(5020.5, "x", 2, version)), "y": stop(5020.7, "x"),
		})
		if found(findings, "nor the last good one") != wrong {
			t.Errorf("a later start of version %d should be wrong: %v, but the findings are %v", version, wrong, findings)
		}
	}
}

func TestSilentKeepersExcuseNoStopOfAGoodReplica(t *testing.T) {
	faults := fault("110s", "pause", "controller", 1, "40m") + fault("110s", "pause", "machine", 1, "40m") + fault("110s", "pause", "machine", 2, "40m")
	findings := checkRough(t, faults, "", map[string]record.Event{"x": stop(3000, "c"), "y": stop(3001, "d")})
	if !found(findings, "only 0 of 2") {
		t.Errorf("the stops are excused: %v", findings)
	}
}

func TestAStandbyLeavesTwoDeadControllersNoExcuse(t *testing.T) {
	deaths := fault("110s", "kill", "controller", 0, "2h") + fault("120s", "kill", "controller", 1, "2h")
	for header, excused := range map[string]bool{"rough: true\n": true, "rough: true\nstandbys: {c: 1}\n": false} {
		if findings := checkWith(t, header, deaths, "", map[string]record.Event{"x": stop(2000, "c")}); found(findings, "left running") == excused {
			t.Errorf("with %q, excused should be %v, but the findings are %v", header, excused, findings)
		}
	}
}

func TestTheCrewsOverrideEndsAWait(t *testing.T) {
	faults := fault("110s", "kill", "controller", 0, "2h") + fault("110s", "kill", "machine", 2, "2h")
	for i := range 2 {
		faults += fault("120s", "kill-agent", "machine", i, "2s")
	}
	for at, excused := range map[float64]bool{200: false, 4900: true} {
		changed := map[string]record.Event{"x": stop(2000, "c"), "y": stop(2000, "d"), "crew": roster(at, "controller/1 controller/2 machine/0 machine/1")}
		if findings := checkRough(t, faults, "", changed); found(findings, "has been left running") == excused {
			t.Errorf("with an override at %v s, excused should be %v, but the findings are %v", at, excused, findings)
		}
	}
}

func TestAnUnaskedRestartIsAReplicaOnlyOfItsOwnRelease(t *testing.T) {
	const rollback = `{"at":"2001s","op":"rollback","app":"a","clusters":["c"],"priority":"urgent"}`
	under := func(generation uint64, e record.Event) record.Event {
		e.Generation = generation
		return e
	}
	// Machine 1 is cut off before generation 3, with version 1, and restarts that after a crash.
	faults := fault("5000s", "partition", "machine", 1, "1h") + fault("5039s", "crash-apps", "machine", 1, "0s")
	for version, wrong := range map[int]bool{1: false, 2: true} {
		op := rollback
		if version == 2 {
			op = `{"at":"2001s","op":"deploy","app":"a","version":3,"change":0,"clusters":["c"],"priority":"urgent"}`
		}
		findings := checkRough(t, faults, op, map[string]record.Event{
			"saved 3": {Kind: record.Saved, T: 2002, Line: 3, Generation: 4}, "hook 3": hook(5105, 4), "stop c": stop(5109, "c"),
			"v2 on 0": under(4, start(5110, "e", 0, 2*version-1)), "v2 on 1": start(5200, "f", 1, 1), "shown 3": shown(5315, 5300, 4),
		})
		if found(findings, "was not so") != wrong {
			t.Errorf("with version %d, running should be wrong: %v, but the findings are %v", version, wrong, findings)
		}
	}
}

func TestASilentKeeperMustBeDroppedAndTakenBack(t *testing.T) {
	without := roster(500, "controller/0 controller/1 controller/2 machine/0 machine/1")
	for wrong, changed := range map[bool]map[string]record.Event{true: nil, false: {"dropped": without}} {
		if findings := checkRough(t, fault("110s", "kill", "machine", 2, "1h"), "", changed); found(findings, "still a keeper") != wrong || found(findings, "still no keeper") == wrong {
			t.Errorf("it should be wrong: %v, but the findings are %v", wrong, findings)
		}
	}
}

func TestOnlyAFaultSinceAnImportExcusesARolloutThatShowsNoSign(t *testing.T) {
	early := shown(3600, 3500, 3)
	early.State = record.RollingOut
	changed := map[string]record.Event{"media": {Kind: record.Carried, Asked: 2100, T: 3400, Cluster: "c"}, "x": early}
	for at, excused := range map[string]bool{"3401s": true, "3300s": false, "3550s": false} {
		if findings := checkRough(t, fault(at, "pause", "controller", 0, "1m"), "", changed); found(findings, "was not so") == excused {
			t.Errorf("with a pause at %s, excused should be %v, but the findings are %v", at, excused, findings)
		}
	}
}

func TestOnlyVotersCountAsControllersThatAreAway(t *testing.T) {
	const standbys = "rough: true\nstandbys: {c: 2}\n"
	off := func(at, lasts string, controllers ...int) (faults string) {
		for _, index := range controllers {
			faults += fault(at, "kill", "controller", index, lasts)
		}
		return faults
	}
	crash := fault("1s", "crash-apps", "machine", 2, "0s")
	goesBack := map[string]record.Event{"p": start(0, "p", 2, 0), "q": stop(1, "p"), "x": start(7000, "x", 2, 0), "y": stop(7100, "x")}
	if findings := checkWith(t, standbys, crash+off("6990s", "1m", 0, 3, 4), "", goesBack); !found(findings, "applied after") {
		t.Errorf("a restart beside two voters is excused: %v", findings)
	}
	goesBack["voters"] = record.Event{Kind: record.Voters, T: 6000, Cluster: "c", Name: "cluster/c/controller/0 cluster/c/controller/3 cluster/c/controller/4"}
	if findings := checkWith(t, standbys, crash+off("6990s", "1m", 0, 3, 4), "", goesBack); !found(findings, "applied after") {
		t.Errorf("a restart with no voter is excused: %v", findings)
	}
	stops := map[string]record.Event{"x": stop(2000, "c"), "y": stop(2001, "d")}
	for other, excused := range map[int]bool{1: true, 3: false} {
		if findings := checkWith(t, standbys, off("1990s", "1m", 0, other), "", stops); found(findings, "only 0 of 2") == excused {
			t.Errorf("with controller %d away too, excused should be %v, but the findings are %v", other, excused, findings)
		}
	}
}

func TestAWaitAtATakeoverKeepsTheReleaseBeforeGoodOnlyForAWhile(t *testing.T) {
	faults := fault("5041s", "pause", "controller", 1, "1m") + fault("5041s", "pause", "machine", 1, "1m") + fault("5041s", "pause", "machine", 2, "1m")
	for at, wrong := range map[float64]bool{5200: false, 8000: true} {
		old := start(at, "x", 2, 1)
		old.Generation = 3
		if findings := checkRough(t, faults, "", map[string]record.Event{"x": old, "y": stop(at+1, "x")}); found(findings, "nor the last good one") != wrong {
			t.Errorf("a start at %v s should be wrong: %v, but the findings are %v", at, wrong, findings)
		}
	}
}

func TestFullOrSlowMachinesExcuseNoWait(t *testing.T) {
	for _, kind := range []string{`"fill-disk"`, `"slow-disk","by":"9s"`} {
		var faults string
		for i := range 3 {
			faults += strings.Replace(fault("110s", "kill", "machine", i, "25m"), `"kill"`, kind, 1)
		}
		if findings := checkRough(t, faults, "", map[string]record.Event{"x": stop(1700, "c"), "y": stop(2700, "d"), "z": start(2701, "z", 1, 1)}); !found(findings, "left running") {
			t.Errorf("%s is an excuse: %v", kind, findings)
		}
	}
}
