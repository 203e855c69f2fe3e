package config_test

import (
	"slices"
	"strings"
	"testing"

	"lodestar/internal/node/config"
	"lodestar/internal/protocol/keys"
)

func TestASiteWithNewFilesMeetsNoRelayThatHasLeftTheFleet(t *testing.T) {
	dir := t.TempDir()
	find := func(fleet, target string) config.Node {
		nodes := must(install(dir, fleet))
		return nodes[slices.IndexFunc(nodes, func(n config.Node) bool { return n.Target() == target })]
	}
	stolen := must(find(oneCluster, "relay/orbiter").Secrets())
	meets := func(fleet string) bool {
		controller := find(fleet, "cluster/mars/controller/0")
		ring := keys.NewRing(must(controller.Secrets()).Site, must(config.ReadCharter(controller.Dir)).Charter)
		return ring.Meet(stolen.Site.Node, stolen.Introduction)
	}
	succeeded := strings.Replace(oneCluster, "orbiter, node: 2", "lander, node: 5", 1)
	for run := range 2 {
		if meets(succeeded) {
			t.Errorf("after %d runs of init, the former relay was met", run+1)
		}
	}
	if retired := must(config.ReadCharter(find(succeeded, "ground/0").Dir)).Charter.Retired; len(retired) > 0 {
		t.Errorf("a new ground would never take nodes %v, though nobody retired them", retired)
	}
	if !meets(oneCluster) {
		t.Error("a relay that was left out by mistake stays out")
	}
}
