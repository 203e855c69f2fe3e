package score_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
)

func TestARollbackMayPassOverOnlyWhatAHoldKeptFromBeginning(t *testing.T) {
	withRollback := maps.Clone(files)
	withRollback[scenario.OpsFile] = []byte(`{"at":"100s","op":"deploy","app":"a","version":1,"change":0,"clusters":["c"],"priority":"routine"}
{"at":"200s","op":"deploy","app":"a","version":2,"change":0,"clusters":["c"],"priority":"routine"}
{"at":"2000s","op":"rollback","app":"a","clusters":["c"],"priority":"urgent"}`)
	s, err := withRollback.Parse("tiny")
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		heldFrom, heldUntil float64
		named               uint64
		began, excused      bool
	}{
		"held":                        {heldUntil: 5015, named: 1, excused: true},
		"released before it was made": {heldUntil: 50, named: 1},
		"released before it arrived":  {heldUntil: 500, named: 1},
		"begun all the same":          {heldUntil: 5015, named: 1, began: true},
		"the answer named it":         {heldUntil: 5015, named: 2},
		"the cluster chose":           {heldUntil: 5015, excused: true},
		"it chose past what began":    {heldUntil: 5015, began: true},
		"it chose with no reason":     {heldFrom: 4000, heldUntil: 5015},
		"the answer named no deploy":  {heldUntil: 5015, named: 9},
	} {
		events := []record.Event{
			correct()["run"], start(0, "a", 0, 0), start(0, "b", 1, 0),
			{Kind: record.Saved, T: 101, Line: 1, Generation: 2},
			{Kind: record.Saved, T: 201, Line: 2, Generation: 3},
			{Kind: record.Saved, T: 2001, Line: 3, Generation: 4},
			{Kind: record.Returned, T: 2001, Line: 3, Cluster: "c", Generation: test.named},
			{Kind: record.Held, Asked: 10 + test.heldFrom, T: test.heldUntil, Cluster: "c"},
		}
		if test.began {
			events = append(events, hook(1060, 2))
		}
		if found := score.Check(s, events).Broken; test.excused == slices.ContainsFunc(found, func(f score.Finding) bool {
			return strings.Contains(f.Text, "not 2 of the intended one")
		}) {
			t.Errorf("%s: the findings are %v", name, found)
		}
	}
}

func TestARequestForADeployExcusesNothingOnAClusterThatKeptItsRecord(t *testing.T) {
	s, err := files.Parse("tiny")
	if err != nil {
		t.Fatal(err)
	}
	events := []record.Event{correct()["run"], start(0, "a", 0, 0), start(0, "b", 1, 0), {Kind: record.Saved, T: 101, Line: 1, Generation: 2}}
	asked := append(slices.Clone(events), record.Event{Kind: record.Undeployed, Asked: 200, T: 300, Cluster: "c", App: "a"})
	if without, with := score.Check(s, events).Broken, score.Check(s, asked).Broken; len(without) == 0 || !slices.Equal(without, with) {
		t.Errorf("the findings were %v, and are %v", without, with)
	}
}

func TestARollbackMayBeRefusedOnlyIfAHoldKeptAllBeforeItFromBeginning(t *testing.T) {
	for name, test := range map[string]struct {
		heldUntil                    float64
		preinstalled, began, excused bool
	}{
		"held":                       {heldUntil: 1500, excused: true},
		"released before it arrived": {heldUntil: 500},
		"begun all the same":         {heldUntil: 1500, began: true},
		"installed before":           {heldUntil: 1500, preinstalled: true},
	} {
		withRollback := maps.Clone(files)
		withRollback[scenario.OpsFile] = []byte(`{"at":"100s","op":"deploy","app":"a","version":1,"change":0,"clusters":["c"],"priority":"routine"}
{"at":"200s","op":"deploy","app":"a","version":2,"change":0,"clusters":["c"],"priority":"routine"}
{"at":"2000s","op":"rollback","app":"a","clusters":["c"],"priority":"urgent"}`)
		if !test.preinstalled {
			withRollback[scenario.HeaderFile] = []byte(strings.Replace(string(files[scenario.HeaderFile]), ", preinstalled: [c]", "", 1))
		}
		s, err := withRollback.Parse("tiny")
		if err != nil {
			t.Fatal(err)
		}
		events := []record.Event{
			correct()["run"],
			{Kind: record.Saved, T: 101, Line: 1, Generation: 2},
			{Kind: record.Saved, T: 201, Line: 2, Generation: 3},
			{Kind: record.Refused, T: 2001, Line: 3},
			{Kind: record.Held, Asked: 10, T: test.heldUntil, Cluster: "c"},
		}
		if test.began {
			events = append(events, hook(1060, 2))
		}
		if found := score.Check(s, events).Broken; test.excused == slices.ContainsFunc(found, func(f score.Finding) bool {
			return strings.Contains(f.Text, "was refused")
		}) {
			t.Errorf("%s: the findings are %v", name, found)
		}
	}
}
