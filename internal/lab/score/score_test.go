package score_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
)

// One cluster behind one relay. A message sent at 100 s is there at 1,010 s, and
// one sent at 2,000 s at 5,010 s, because an outage takes the window between.
var files = scenario.Files{
	scenario.HeaderFile: []byte("name: tiny\nduration: 1h\ndrain: 2h\napps: [{name: a, size: 1000000, kind: binary, replicas: 2, preinstalled: [c]}]"),
	scenario.FleetFile:  []byte("ground: {node: 1}\nrelays: [{name: r, node: 2, storage: 50MB}]\nclusters: [{name: c, node: 3, machines: 3, quota: 1GB}]"),
	scenario.ContactsFile: []byte(`a contact +0 +9000 1 2 10000
a range +0 +9000 1 2 5
a contact +0 +9000 2 1 10000
a range +0 +9000 2 1 5
a contact +0 +9000 3 2 10000
a range +0 +9000 3 2 10
a contact +1000 +1500 2 3 10000
a contact +3000 +3500 2 3 10000
a contact +5000 +5500 2 3 10000
a range +0 +9000 2 3 10
`),
	scenario.WeatherFile: []byte("outages: [{from: 2, to: 3, start: 3000s, end: 3500s}]"),
	scenario.OpsFile: []byte(`{"at":"100s","op":"deploy","app":"a","version":1,"change":0.5,"clusters":["c"],"priority":"routine","required":true}
{"at":"2000s","op":"deploy","app":"a","version":2,"change":0,"clusters":["c"],"priority":"urgent"}`),
}

func start(t float64, id string, machine, version int) record.Event {
	return record.Event{Kind: record.Start, T: t, ID: id, Cluster: "c", App: "a", Machine: machine, Generation: uint64(version + 1), Version: version, Intact: true}
}

func stop(t float64, id string) record.Event { return record.Event{Kind: record.Stop, T: t, ID: id} }

func hook(t float64, generation uint64) record.Event {
	return record.Event{Kind: record.Hook, T: t, Cluster: "c", App: "a", Generation: generation}
}

func shown(t, observed float64, generation uint64) record.Event {
	return record.Event{Kind: record.Shown, Asked: t, T: t, Cluster: "c", App: "a", Generation: generation, State: record.Running, Observed: &observed}
}

// correct is a good run's record, by names that the mistakes refer to.
func correct() map[string]record.Event {
	return map[string]record.Event{
		"run":     {Kind: record.Run, Mode: record.Simulated, Speed: 1, Seconds: 9000},
		"saved 1": {Kind: record.Saved, T: 101, Line: 1, Generation: 2},
		"saved 2": {Kind: record.Saved, T: 2001, Line: 2, Generation: 3},
		"link":    {Kind: record.Link, From: 2, To: 3, Bytes: 600_000},
		"relay":   {Kind: record.Relay, Name: "r", PeakBytes: 600_000},

		"v0 on 0": start(0, "a", 0, 0), "v0 on 1": start(0, "b", 1, 0),
		"hook 2": hook(1060, 2), "stop a": stop(1061, "a"), "v1 on 0": start(1062, "c", 0, 1), "stop b": stop(1069, "b"), "v1 on 1": start(1070, "d", 1, 1),
		"shown 2": shown(1200, 1100, 2),
		"hook 3":  hook(5020, 3), "stop c": stop(5021, "c"), "v2 on 0": start(5022, "e", 0, 2), "stop d": stop(5039, "d"), "v2 on 1": start(5040, "f", 1, 2),
		"shown 3": shown(5115, 5100, 3),
	}
}

// check passes the record through its file format.
func check(t *testing.T, named map[string]record.Event) *score.Result {
	t.Helper()
	s, err := files.Parse("tiny")
	if err != nil {
		t.Fatal(err)
	}
	var events []record.Event
	for _, e := range named {
		events = append(events, e)
	}
	var text bytes.Buffer
	if err := record.Write(&text, events); err != nil {
		t.Fatal(err)
	}
	if events, err = record.Parse("record", text.Bytes()); err != nil {
		t.Fatal(err)
	}
	return score.Check(s, events)
}

func TestLatenessOfACorrectRun(t *testing.T) {
	result := check(t, correct())
	if result.Err() != nil {
		t.Fatal(result.Report())
	}
	if got, want := result.Lateness(), (score.Summary{Count: 2, P50: 30, P99: 60, Mean: 45, Max: 60}); got != want {
		t.Errorf("lateness %+v, want %+v", got, want)
	}
	if wait, last := result.Wait(), result.LastSite(); wait.Count != 2 || wait.Mean <= 45 || last.Max != wait.Max {
		t.Errorf("the wait is %+v, and the last site's %+v", wait, last)
	}
	if got := result.StatusLateness(); got.P50 != 0 || got.Max != 55 {
		t.Errorf("status lateness %+v, want 0 and 55", got)
	}
}

func TestEachMistakeIsCaught(t *testing.T) {
	type events = map[string]record.Event
	with := func(e record.Event, change func(*record.Event)) record.Event {
		change(&e)
		return e
	}
	good := correct()
	for _, test := range []struct {
		promise score.Promise
		text    string
		set     events
		drop    []string
	}{
		{score.Saved, "0 different answers", nil, []string{"saved 2"}},
		{score.Saved, "2 different answers", events{"x": with(good["saved 2"], func(e *record.Event) { e.Generation = 4 })}, nil},
		{score.Saved, "not above", events{"saved 2": with(good["saved 2"], func(e *record.Event) { e.Generation = 2 })}, nil},
		{score.Saved, "never saved", events{"x": hook(6000, 9)}, nil},
		{score.Ordered, "applied after", events{"x": start(6000, "x", 2, 1)}, nil},
		{score.Ordered, "ran twice", events{"x": hook(5030, 3)}, nil},
		{score.Ordered, "passed required", nil, []string{"hook 2", "v1 on 0", "v1 on 1"}},
		{score.Ordered, "without their hooks", nil, []string{"hook 3"}},
		{score.Whole, "damaged files", events{"v2 on 1": with(good["v2 on 1"], func(e *record.Event) { e.Intact = false })}, nil},
		{score.Whole, "neither intended", events{"x": with(start(6000, "x", 2, 2), func(e *record.Event) { e.Version = 0 })}, nil},
		{score.Honest, "went back", events{"x": shown(6000, 1100, 2)}, nil},
		{score.Honest, "was not so", events{"shown 3": shown(5115, 4000, 3)}, nil},
		{score.Honest, "no observation time", events{"shown 3": with(good["shown 3"], func(e *record.Event) { e.Observed = nil })}, nil},
		{score.Honest, "brought that report", events{"shown 3": shown(5115, 5170, 3)}, nil},
		{score.NeverDropped, "within the quota", events{"saved 2": {Kind: record.Refused, T: 2001, Line: 2}}, nil},
		{score.NeverDropped, "never delivered", nil, []string{"hook 3", "stop c", "v2 on 0", "stop d", "v2 on 1", "shown 3"}},
		{score.NeverDropped, "never shown", nil, []string{"shown 3"}},
		{score.Available, "only 0 of 2", events{"stop d": stop(5021.5, "d")}, nil},
		{score.Available, "left running", events{"x": stop(2000, "c")}, nil},
		{score.Possible, "before any link", events{"hook 3": hook(3020, 3)}, nil},
		{score.Possible, "before its bytes", events{"hook 2": hook(1011, 2), "stop a": stop(1012, "a"), "v1 on 0": start(1013, "c", 0, 1)}, nil},
		{score.Possible, "fewer bytes", nil, []string{"link"}},
		{score.Possible, "over its storage", events{"relay": {Kind: record.Relay, Name: "r", PeakBytes: 50_000_001}}, nil},
	} {
		wrong := correct()
		for name, e := range test.set {
			wrong[name] = e
		}
		for _, name := range test.drop {
			delete(wrong, name)
		}
		result := check(t, wrong)
		if !slices.ContainsFunc(result.Broken, func(f score.Finding) bool { return f.Promise == test.promise && strings.Contains(f.Text, test.text) }) {
			t.Errorf("want %s: %s, got %v", test.promise, test.text, result.Broken)
		}
	}
}

func FuzzCheck(f *testing.F) {
	s, err := files.Parse("tiny")
	if err != nil {
		f.Fatal(err)
	}
	var text bytes.Buffer
	for _, e := range correct() {
		if err := record.Write(&text, []record.Event{e}); err != nil {
			f.Fatal(err)
		}
	}
	f.Add(text.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if events, err := record.Parse("fuzz", data); err == nil && score.Check(s, events).Report() == "" {
			t.Fatal("the report is empty")
		}
	})
}
