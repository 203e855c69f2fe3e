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

func TestACarrierIsHeldToItsRateAndItsBearersTogetherToItsBudget(t *testing.T) {
	usual := files
	defer func() { files = usual }()
	files = maps.Clone(usual)
	fleet := bytes.Replace(usual[scenario.FleetFile], []byte("name: c,"), []byte("name: c, bearers: [{name: a, via: eth0, carrier: ku}, {name: b, via: eth1, carrier: ku}],"), 1)
	files[scenario.FleetFile] = append(fleet, "\ncarriers: [{name: ku, rate: 1MB/s, budget: 10MB/day}]\n"...)
	bill := func(name string, bytes int64) record.Event {
		return record.Event{Kind: record.Bill, From: 3, Name: name, Bytes: bytes}
	}
	for want, events := range map[string]map[string]record.Event{
		"":                           {"a": bill("a", 9e6), "b": bill("b", 1e6), "ku": {Kind: record.Carrier, Name: "ku", Bytes: 9e6}},
		"carried 11000000 bytes":     {"a": bill("a", 6e6), "b": bill("b", 5e6)},
		"1200 bytes beyond its rate": {"ku": {Kind: record.Carrier, Name: "ku", Bytes: 9e6, Over: 1200}},
	} {
		if findings := checkWith(t, "rough: true\n", "", "", events); want == "" && len(findings) > 0 || want != "" && !found(findings, want) {
			t.Errorf("%q: %v", want, findings)
		}
	}
}
