package spec_test

import (
	"strings"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/spec"
)

const shops = `ground: {node: 1}
relays: [{name: hub, node: 2, storage: 1GB}]
carriers:
  - {name: ku, rate: 45Mbit/s}
  - {name: sims, budget: 100MB/day}
clusters:
  - {name: a, node: 3, machines: 1, quota: 1GB, carrier: ku, bearers: [{name: lte, to: hub, carrier: sims}]}
  - {name: b, node: 4, machines: 1, quota: 1GB, bearers: [{name: sim, to: hub, carrier: sims}]}
`

func TestCarriersTakeTheirBearersHubAndGiveEachItsPart(t *testing.T) {
	fleet, err := spec.ParseFleet("fleet.yaml", []byte(shops))
	if err != nil {
		t.Fatal(err)
	}
	a := fleet.Ways()[2]
	if want := (contact.Carrier{Name: "ku", Hub: 1, Rate: 5_625_000}); a.Carrier != want {
		t.Errorf("its contacts take %+v", a.Carrier)
	}
	want := contact.Carrier{Name: "sims", Hub: 2, Budget: contact.Budget{Bytes: 100e6, Daily: true}}
	if lte := a.Bearers[0]; lte.Carrier != want || lte.Budget != (contact.Budget{Bytes: 8e6, Daily: true}) {
		t.Errorf("its bearer is %+v", lte)
	}
}

func TestAWrongCarrierIsRefusedWithItsLine(t *testing.T) {
	for _, test := range [][3]string{
		{"name: ku, ", "", ":4"},
		{"ku, rate: 45Mbit/s", "ku", "a rate or a budget is needed"},
		{"name: sims,", "name: ku,", "listed twice"},
		{"name: ku,", "name: ku, hub: a,", "not the ground or a relay"},
		{"100MB/day", "7MB/day", "its 2 bearers need at least 8 MB"},
		{"carrier: ku", "carrier: ka", `"ka" is not listed`},
		{"sim, to: hub, carrier: sims", "sim, carrier: sim", `"sim" is not listed`},
		{"sim, to: hub,", "sim,", "give each hub a carrier"},
		{"carrier: ku", "carrier: sims", "only a bearer's bytes are counted"},
		{"name: sim,", "name: sim, budget: 5MB/day,", "none of its own"},
		{"{node: 1}", "{node: 1, carrier: ku}", "ground is the hub of ku"},
	} {
		_, err := spec.ParseFleet("fleet.yaml", []byte(strings.Replace(shops, test[0], test[1], 1)))
		if err == nil || !strings.Contains(err.Error(), test[2]) || !strings.Contains(err.Error(), "fleet.yaml:") {
			t.Errorf("%q as %q gives %v", test[0], test[1], err)
		}
	}
}
