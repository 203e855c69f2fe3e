package spec_test

import (
	"reflect"
	"strings"
	"testing"

	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

const fleetFile = `ground: {node: 1, addresses: [g0, g1, "[::1]:9000"]}
relays:
  - {name: orbiter, node: 2, storage: 4 GiB, addresses: [10.0.1.1]}
clusters:
  - name: mars
    node: 3
    machines: 2
    quota: 4GB
    labels: {ring: 1.10}
    addresses: ["c:7400", "c:7404", "c:7408"]
`

func TestFleetIsRead(t *testing.T) {
	fleet, err := spec.ParseFleet("fleet.yaml", []byte(fleetFile))
	if err != nil {
		t.Fatal(err)
	}
	if want := []spec.Address{{Host: "g0", Port: 7400}, {Host: "g1", Port: 7400}, {Host: "::1", Port: 9000}}; !reflect.DeepEqual(fleet.Ground.Addresses, want) {
		t.Errorf("the ground is at %v", fleet.Ground.Addresses)
	}
	stored, err := wire.Decode[spec.Fleet](wire.Encode(fleet))
	mars, _ := stored.Cluster("mars")
	if err != nil || mars.Node != 3 || mars.Quota != 4e9 || mars.Labels["ring"] != "1.10" || stored.Relays[0].Storage != 4<<30 {
		t.Errorf("got %+v, %v", stored, err)
	}
}

func TestFleetMistakesNameTheirLine(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"node: 3", "node: 2", "fleet.yaml:6: clusters[0].node: 2 is already the node number of orbiter"},
		{"name: mars", "name: orbiter", `fleet.yaml:5: clusters[0].name: "orbiter" is already the name of relays[0]`},
		{"name: mars", "name: ../mars", "fleet.yaml:5: clusters[0].name"},
		{"quota:", "qouta:", `fleet.yaml:8: clusters[0]: unknown key "qouta"; did you mean "quota"?`},
		{"machines: 2", "machines: 0", "fleet.yaml:7: clusters[0].machines"},
		{"storage: 4 GiB, ", "", "fleet.yaml:3: relays[0].storage"},
		{"c:7404", "c:7401", "fleet.yaml:10: clusters[0].addresses[1]: c:7401 is taken by clusters[0].addresses[0]"},
		{"g0, ", "", "fleet.yaml:1: ground.addresses: it must list 3, not 2"},
		{"10.0.1.1", `"https://orbiter/"`, "fleet.yaml:3: relays[0].addresses[0]"},
	} {
		_, err := spec.ParseFleet("fleet.yaml", []byte(strings.Replace(fleetFile, c.old, c.new, 1)))
		if err == nil || !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %s", c.new, err, c.want)
		}
	}
}

func FuzzParseFleet(f *testing.F) {
	f.Add([]byte(fleetFile))
	f.Fuzz(func(t *testing.T, data []byte) {
		if fleet, err := spec.ParseFleet("fleet.yaml", data); err == nil && fleet.Ground.Node == 0 {
			t.Fatal("a fleet without a ground was accepted")
		}
	})
}
