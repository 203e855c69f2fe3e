package amend_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/ground/amend"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/spec"
)

func TestAChangeOfBearersThatCouldStrandASiteOrSpendTwiceMustBeMeant(t *testing.T) {
	lte, sat := spec.Bearer{Name: "lte", Via: "wwan0"}, spec.Bearer{Name: "sat", Via: "eth2", Budget: spec.Budget{Bytes: 50e6}}
	ship := func(bearers ...spec.Bearer) spec.Fleet {
		return spec.Fleet{
			Ground:   spec.Site{Name: spec.GroundName, Node: 1},
			Clusters: []spec.Cluster{{Site: spec.Site{Name: "ship", Node: 3, Bearers: bearers}, Machines: 1, Quota: 1e9}},
		}
	}
	with := func(edit func(*spec.Bearer)) spec.Fleet {
		edited := sat
		edit(&edited)
		return ship(lte, edited)
	}
	old := ship(lte, sat)
	charter := authority.Charter(old, new(contact.Plan).Encode())
	facts := amend.Facts{Root: keys.NewRing(authority.Private(old.Ground), charter), Ways: map[contact.Link][]link.Way{
		{From: 1, To: 3}: {{Bearer: "lte", State: link.Down}, {Bearer: "sat", State: link.Up, TLS: true, Used: 40e6, Period: contact.Budget{}.Period(epoch)}},
	}}
	const stranded = "none of the ways that reach it now (sat)"
	for name, c := range map[string]struct {
		fleet   spec.Fleet
		refusal string
	}{
		"a slip in via":        {with(func(b *spec.Bearer) { b.Via = "eht2" }), stranded},
		"another proxy":        {with(func(b *spec.Bearer) { b.Proxy = "http://gw:3128" }), stranded},
		"only a dead one left": {ship(lte), stranded},
		"none left":            {ship(), stranded},
		"a new name":           {with(func(b *spec.Bearer) { b.Name = "certus" }), "has used 40 MB this month"},
		"another budget":       {with(func(b *spec.Bearer) { b.Budget.Bytes = 9e7 }), ""},
		"the dead one dropped": {ship(sat), ""},
	} {
		for force, refusal := range map[string]string{"other": c.refusal, "ship": ""} {
			input := directory(old, c.fleet)
			input.ForceBearers = []string{force}
			_, err := amend.Fleet(old, charter, input, authority.Members(c.fleet), facts, epoch)
			if (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
				t.Errorf("%s, forcing %s: got %v, want %q", name, force, err, refusal)
			}
		}
	}
}

func TestTheLastBearerThatAnswersStaysAndNoCountIsLeftAtAnotherHub(t *testing.T) {
	lte, sat := spec.Bearer{Name: "lte", Via: "wwan0"}, spec.Bearer{Name: "sat", Via: "eth2", Standby: true, Budget: spec.Budget{Bytes: 50e6}}
	ship := func(bearers ...spec.Bearer) spec.Fleet {
		return spec.Fleet{
			Ground: spec.Site{Name: spec.GroundName, Node: 1}, Relays: []spec.Relay{{Site: spec.Site{Name: "hub", Node: 2}, Storage: 1e9}},
			Clusters: []spec.Cluster{{Site: spec.Site{Name: "ship", Node: 3, Bearers: bearers}, Machines: 1, Quota: 1e9}},
		}
	}
	old, moved := ship(lte, sat), sat
	moved.To = "hub"
	charter := authority.Charter(old, new(contact.Plan).Encode())
	for _, c := range []struct {
		sat     link.Way
		fleet   spec.Fleet
		refusal string
	}{
		{link.Way{State: link.Standby, Answered: true}, ship(sat), ""},
		{link.Way{State: link.Standby}, ship(sat), "none of the ways"},
		{link.Way{State: link.Unknown}, ship(sat), "none of the ways"},
		{link.Way{State: link.Spent}, ship(sat), "none of the ways"},
		{link.Way{State: link.Standby}, ship(lte, moved), ""},
		{link.Way{State: link.Standby, Used: 7e6}, ship(lte, moved), "has used 7 MB"},
	} {
		c.sat.Bearer, c.sat.Period = "sat", contact.Budget{}.Period(epoch)
		facts := amend.Facts{Root: keys.NewRing(authority.Private(old.Ground), charter), Ways: map[contact.Link][]link.Way{{From: 1, To: 3}: {{Bearer: "lte", State: link.Up}, c.sat}}}
		_, err := amend.Fleet(old, charter, api.NewFleet{Fleet: c.fleet}, authority.Members(c.fleet), facts, epoch)
		if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("with %+v: got %v, want %q", c.sat, err, c.refusal)
		}
	}
}
