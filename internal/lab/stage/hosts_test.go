package stage

import (
	"fmt"
	"testing"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/node/config"
	"lodestar/internal/protocol/spec"
)

func TestPlacementSpreadsGroupsAndRepeatsNoPort(t *testing.T) {
	played, err := scenario.Load("day-small")
	if err != nil {
		t.Fatal(err)
	}
	for _, count := range []int{1, 3, 6, 50} {
		hosts := Hosts{Port: DefaultPort}
		for i := range count {
			hosts.Names = append(hosts.Names, fmt.Sprint("host", i))
		}
		fleet, err := hosts.place(played)
		if err != nil {
			t.Fatal(err)
		}
		taken, roles := map[spec.Address]bool{}, map[string][]config.Role{}
		take := func(address spec.Address) {
			if taken[address] {
				t.Errorf("%d hosts: %s is used twice", count, address)
			}
			taken[address] = true
		}
		for _, node := range (&config.Installation{Fleet: fleet}).Nodes() {
			roles[node.Listen.Host] = append(roles[node.Listen.Host], node.Role)
			for port := range spec.PortsPerNode {
				take(node.Listen.Plus(port))
			}
		}
		for _, site := range fleet.Sites() {
			take(site.Radio)
			apart := map[string]bool{}
			for _, address := range site.Addresses {
				apart[address.Host] = true
			}
			if len(apart) != min(count, len(site.Addresses)) {
				t.Errorf("%d hosts: the replicas of %s are at %v", count, site.Name, site.Addresses)
			}
		}
		if len(roles) != count || (count >= 6 && len(roles["host0"]) != 1) {
			t.Errorf("%d hosts: %d are used, and the first runs %v", count, len(roles), roles["host0"])
		}
	}
}
