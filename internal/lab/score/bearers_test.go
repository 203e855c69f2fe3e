package score_test

import (
	"bytes"
	"maps"
	"testing"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

func TestABudgetStartsAgainOnlyIfBothEndsLoseTheCountAtOnce(t *testing.T) {
	usual := files
	defer func() { files = usual }()
	files = maps.Clone(usual)
	files[scenario.FleetFile] = bytes.Replace(usual[scenario.FleetFile], []byte("name: c,"), []byte("name: c, bearers: [{name: sat, to: r, budget: 2MB/day}],"), 1)
	const alone, hub = "small: {c: 1}\n", `{"at":"100s","fault":"wipe","target":"relay/r","for":"50s"}` + "\n"
	site := fault("120s", "wipe", "controller", 0, "1s")
	for name, test := range map[string]struct {
		header, faults string
		day            float64
		bytes          int64
		excused        bool
	}{
		"both at once":       {alone, hub + site, 0, 3e6, true},
		"over two budgets":   {alone, hub + site, 0, 5e6, false},
		"on the next day":    {alone, hub + site, 1, 3e6, false},
		"one of three":       {"", hub + site, 0, 3e6, false},
		"only the site":      {alone, site, 0, 3e6, false},
		"only the hub":       {alone, hub + fault("120s", "kill", "controller", 0, "1s"), 0, 3e6, false},
		"one after the next": {alone, hub + fault("900s", "wipe", "controller", 0, "1s"), 0, 3e6, false},
	} {
		bill := map[string]record.Event{"bill": {Kind: record.Bill, T: test.day * 86400, From: 3, Name: "sat", Bytes: test.bytes}}
		if findings := checkWith(t, "rough: true\n"+test.header, test.faults, "", bill); found(findings, "over its budget") == test.excused {
			t.Errorf("%s: %v", name, findings)
		}
	}
}
