package spec_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/protocol/spec"
)

func fleetWithGateway(gateway string) (spec.Fleet, error) {
	return spec.ParseFleet("fleet.yaml", fmt.Appendf(nil, `ground:
  node: 1
  gateways: [%s]
relays:
  - {name: a, node: 2, storage: 1GB, gateways: [{listen: 0.0.0.0, peers: [1]}]}
  - {name: b, node: 3, storage: 1GB}
`, gateway))
}

func TestGatewaysAreChecked(t *testing.T) {
	fleet, err := fleetWithGateway("{connect: dtn.example, peers: [2]}")
	if err != nil || fleet.Ground.Gateways[0].Connect != "dtn.example:4556" {
		t.Fatalf("got %+v, %v", fleet.Ground.Gateways, err)
	}
	for gateway, want := range map[string]string{
		"{peers: [2]}": "connect or listen is needed",
		"{connect: a, protocol: ltp, peers: [2]}":  "it must be tcpcl or stcp",
		"{connect: a, protocol: stcp, peers: [2]}": "both connect and listen",
		"{connect: a}":                 "node numbers of the sites",
		"{connect: a, peers: [2, 9]}":  "9 is not the node number",
		"{connect: a, peers: [2, 2]}":  "listed twice",
		"{connect: a, peers: [2, 3]}":  "b needs a gateway too",
		`{connect: "a:0", peers: [2]}`: "the port",
	} {
		if _, err := fleetWithGateway(gateway); err == nil || !strings.HasPrefix(err.Error(), "fleet.yaml:3:") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", gateway, err)
		}
	}
}
