package spec_test

import (
	"reflect"
	"strings"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/spec"
)

func shipWith(bearers ...string) (spec.Fleet, error) {
	return spec.ParseFleet("fleet.yaml", []byte(`ground: {node: 1}
relays: [{name: hub, node: 2, storage: 1GB}]
clusters:
  - name: ship
    node: 3
    machines: 1
    quota: 1GB
    bearers:
      - `+strings.Join(bearers, "\n      - ")))
}

func TestBearersAreReadAsPeopleWriteThem(t *testing.T) {
	fleet, err := shipWith(
		"{name: lte, via: wwan0, limit: 2 Mbit/s, to: hub}",
		`{name: leo, via: 192.168.100.7/24, budget: 2 GB / day, cost: 0.5/GB, proxy: "http://gw:3128", limit: 250kB/s}`,
		"{name: certus, seenFrom: [198.51.100.9], standby: true, carries: urgent, cost: 6/MB, budget: 50MB/month}")
	if err != nil {
		t.Fatal(err)
	}
	want := []contact.Bearer{
		{Name: "lte", Site: 3, Hub: 2, Via: "wwan0", Limit: 250_000},
		{Name: "leo", Site: 3, Hub: 1, Via: "192.168.100.0/24", Budget: contact.Budget{Bytes: 2e9, Daily: true}, Cost: 0.0005, Proxy: "http://gw:3128", Limit: 250_000},
		{Name: "certus", Site: 3, Hub: 1, SeenFrom: []string{"198.51.100.9/32"}, Standby: true, Carries: contact.CarriesUrgent, Cost: 6, Budget: contact.Budget{Bytes: 50e6}},
	}
	if got := fleet.Ways()[2].Bearers; !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestAWrongBearerIsRefusedWithItsLine(t *testing.T) {
	for bearer, want := range map[string]string{
		"{via: eth1}":                                       "a name",
		"{name: lte, via: eth1}":                            "listed twice",
		"{name: b, via: eth1, to: ship}":                    "not the ground or another relay",
		"{name: b, via: 10.0.0.300}":                        "not an interface",
		"{name: b, via: 10.0.3.4}":                          "nothing tells b from lte",
		"{name: b, seenFrom: [sea]}":                        "not an address or a network",
		"{name: b, budget: 50MB}":                           "not a budget",
		"{name: b, budget: 50/month}":                       "not from 1 MB",
		"{name: b, budget: }":                               "no value is given",
		"{name: b, cost: null}":                             "no value is given",
		`{name: b, cost: ""}`:                               "not a price",
		"{name: b, cost: $6/MB}":                            "no currency",
		"{name: b, cost: NaN/MB}":                           "not a price",
		"{name: b, limit: 250kB}":                           "not a rate",
		"{name: b, carries: bulk}":                          "not urgent",
		`{name: b, proxy: "gw:3128"}`:                       "not a proxy",
		`{name: b, proxy: "http://gw:99999"}`:               "not a proxy",
		`{name: b, proxy: "http://crew:swordfish@gw:3128"}`: "HTTPS_PROXY",
	} {
		_, err := shipWith("{name: lte, via: 10.0.0.0/16}", bearer)
		if err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "fleet.yaml:10") {
			t.Errorf("%s: got %v, want line 10 and %q", bearer, err, want)
		}
	}
}
