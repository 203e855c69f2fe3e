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
	usual := files
	defer func() { files = usual }()
	files = maps.Clone(usual)
	files[scenario.HeaderFile] = append([]byte("rough: true\n"), usual[scenario.HeaderFile]...)
	files[scenario.FaultsFile] = []byte(faults)
	files[scenario.OpsFile] = slices.Concat(usual[scenario.OpsFile], []byte("\n"+moreOps))
	events := correct()
	maps.Copy(events, changed)
	return check(t, events).Broken
}

func found(findings []score.Finding, text string) bool {
	return slices.ContainsFunc(findings, func(f score.Finding) bool { return strings.Contains(f.Text, text) })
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
		"a crash with no controller up":           {crash + off(0) + off(1) + off(2), goesBack, "applied after", true},
		"a crash when cut off":                    {crash + partition, goesBack, "applied after", true},
		"a later skew on the ground":              {daySkew("1h50m", "ground/0"), tooEarly, "was not so", false},
		"a later skew on a controller":            {daySkew("1h50m", "cluster/c/controller/0"), tooEarly, "was not so", false},
		"a skew on a machine":                     {daySkew("1h", "cluster/c/machine/0"), tooEarly, "was not so", false},
		"a skew on a controller":                  {daySkew("1h", "cluster/c/controller/0"), tooEarly, "was not so", true},
		"no replica after skews":                  {skews, shortOfReplicas, "left running", false},
		"no replica after short kills":            {kills, shortOfReplicas, "left running", false},
		"no replica after a plea's time":          {longKills, shortOfReplicas, "left running", true},
		"no replica after wipes":                  {wipes, shortOfReplicas, "left running", true},
	} {
		if findings := checkRough(t, test.faults, "", nil); len(findings) > 0 {
			t.Errorf("%s: the correct record has %v", name, findings)
		}
		if findings := checkRough(t, test.faults, "", test.wrong); found(findings, test.text) == test.excused {
			t.Errorf("%s: excused should be %v, but the findings are %v", name, test.excused, findings)
		}
	}
}

func TestOnlyALostLogExcusesWaitingForAnOperator(t *testing.T) {
	const abandon = `{"at":"3000s","op":"deploy","app":"a","clusters":["c"],"priority":"routine","abandon":true}`
	saved := map[string]record.Event{"saved 3": {Kind: record.Saved, T: 3001, Line: 3, Generation: 4}}
	for faults, excused := range map[string]bool{kills: false, wipes: true} {
		if findings := checkRough(t, faults, abandon, saved); found(findings, "waited for an operator") == excused {
			t.Errorf("after %s, excused should be %v, but the findings are %v", faults, excused, findings)
		}
	}
}
