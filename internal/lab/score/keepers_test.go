package score_test

import (
	"testing"

	"lodestar/internal/lab/record"
)

func TestADeclarationMayComeTheMomentThatEnoughKeepersAreBack(t *testing.T) {
	const abandon = `{"at":"3000s","op":"deploy","app":"a","clusters":["c"],"priority":"routine","abandon":true}`
	for name, test := range map[string]struct {
		silent   int
		declared float64
		excused  bool
	}{
		"a while after":          {2, 1210, true},
		"at once":                {2, 1200.5, true},
		"before they are back":   {2, 1199, false},
		"they need no such help": {0, 1200.5, false},
	} {
		var faults string
		for i := range test.silent {
			faults += fault("50s", "kill", "controller", i, "2h")
		}
		for i, lasts := range []string{"18m", "18m", "19m"} {
			faults += fault("60s", "power-off", "machine", i, lasts)
		}
		events := map[string]record.Event{
			"saved 3":  {Kind: record.Saved, T: 3001, Line: 3, Generation: 4},
			"declared": roster(test.declared, "controller/2 machine/0 machine/1 machine/2"),
		}
		if findings := checkRough(t, faults, abandon, events); found(findings, "waited for an operator") == test.excused {
			t.Errorf("%s: %v", name, findings)
		}
	}
}
