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
