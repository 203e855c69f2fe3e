package node

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/spec"
)

func TestASiteHearsANeighbourThatItCannotTransmitTo(t *testing.T) {
	w := world.New(1)
	plan, err := contact.NewPlan(contact.Schedule{Contacts: []contact.Contact{
		{From: 1, To: 2, Start: world.Epoch.Add(time.Minute), End: world.Epoch.Add(time.Hour), Rate: 100_000, Delay: time.Second},
	}})
	if err != nil {
		t.Fatal(err)
	}
	sites := []spec.Site{{Name: "ground", Node: 1}, {Name: "moon", Node: 2}}
	authority, radio := keys.SeededAuthority(1), emulator.NewRadio(w, plan, emulator.Weather{})
	charter := authority.Charter(spec.Fleet{Ground: sites[0], Clusters: []spec.Cluster{{Site: sites[1]}}}, plan.Encode())
	heard := map[string]func() bool{}
	for _, site := range sites {
		w.NewHost(site.Name, func(p *world.Process) {
			links := radio.Attach(p, link.Config{Self: site.Node, Ground: 1, Plan: plan})
			node := custody.New(custody.Config{Self: site.Node, Charter: charter, Trust: keys.NewRing(authority.Private(site), charter), Loop: p, KV: p.KV(), Links: links})
			node.Activate(1, 1)
			heard[site.Name] = func() bool {
				var r reading
				r.addLinks(node, links, site.Node, p.Elapsed())
				silent := slices.ContainsFunc(r.samples, func(s sample) bool { return s.name == "link_silence_seconds" })
				if silent != (site.Node == 2) {
					t.Errorf("at %v, %s has a link_silence_seconds: %v", w.Now(), site.Name, silent)
				}
				return r.heard
			}
		}).Start()
	}
	if w.Run(time.Second); heard["moon"]() {
		t.Fatal("moon has heard the ground before their contact")
	}
	w.Run(10 * time.Minute)
	if !heard["moon"]() || heard["ground"]() {
		t.Fatalf("over a link from the ground alone, moon heard: %v; the ground heard: %v", heard["moon"](), heard["ground"]())
	}
}
