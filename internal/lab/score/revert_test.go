package score_test

import (
	"fmt"
	"testing"

	"lodestar/internal/lab/record"
)

func TestOnlyASupersededRollbackLetsARevertPassTheLastGoodRelease(t *testing.T) {
	const broken = `{"at":"2200s","op":"deploy","app":"a","version":%d,"change":0,"clusters":["c"],"priority":"urgent","broken":true}`
	for _, test := range []struct {
		between       string
		next, version int
		right         bool
	}{{`"op":"rollback"`, 3, 1, true}, {`"op":"rollback"`, 3, 0, false}, {`"op":"deploy","version":3,"change":0`, 4, 1, false}} {
		tried, reverted := start(6002, "x", 0, test.next), start(6100, "y", 0, test.version)
		tried.Generation, reverted.Generation = 5, 5
		events := map[string]record.Event{
			"saved 3": {Kind: record.Saved, T: 2101, Line: 3, Generation: 4}, "saved 4": {Kind: record.Saved, T: 2201, Line: 4, Generation: 5},
			"hook 5": hook(6000, 5), "stop e": stop(6001, "e"), "x": tried, "stop x": stop(6099, "x"), "y": reverted,
		}
		ops := `{"at":"2100s",` + test.between + `,"app":"a","clusters":["c"],"priority":"urgent"}` + "\n" + fmt.Sprintf(broken, test.next)
		if findings := checkWith(t, "", "", ops, events); found(findings, "neither intended") == test.right {
			t.Errorf("%+v: %v", test, findings)
		}
	}
}

func TestARollbackOfWhatNeverRanLetsNoRevertPassTheLastGoodRelease(t *testing.T) {
	const ops = `{"at":"2100s","op":"deploy","version":3,"change":0,"broken":%v,"app":"a","clusters":["c"],"priority":"urgent"}
{"at":"2150s","op":"rollback","app":"a","clusters":["c"],"priority":"urgent"}
{"at":"2200s","op":"deploy","version":4,"change":0,"broken":true,"app":"a","clusters":["c"],"priority":"urgent"}`
	for _, broken := range []bool{false, true} {
		tried, reverted := start(6002, "x", 0, 4), start(6100, "y", 0, 1)
		tried.Generation, reverted.Generation = 6, 6
		events := map[string]record.Event{"hook 6": hook(6000, 6), "stop e": stop(6001, "e"), "x": tried, "stop x": stop(6099, "x"), "y": reverted}
		for line := 3; line <= 5; line++ {
			events[fmt.Sprint("saved ", line)] = record.Event{Kind: record.Saved, T: float64(1951 + 50*line), Line: line, Generation: uint64(line + 1)}
		}
		if findings := checkWith(t, "", "", fmt.Sprintf(ops, broken), events); !found(findings, "neither intended") {
			t.Errorf("broken %v: %v", broken, findings)
		}
	}
}
