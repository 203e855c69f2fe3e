package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestAGroupWhoseOnlyNeighbourIsBehindAGatewayUpgrades(t *testing.T) {
	t.Parallel()
	in, fleet, _ := newInstallation(t)
	address := loopback()
	must(0, os.RemoveAll(in.out))
	in.init(strings.NewReplacer(
		"node: 1,", fmt.Sprintf("node: 1, gateways: [{connect: %s, peers: [2]}],", address),
		"node: 2,", fmt.Sprintf("node: 2, gateways: [{listen: %s, peers: [1]}],", address),
	).Replace(fleet))
	if in.install(append(three("ground"), "relay/orbiter")...); len(in.node("ground/0").Gateways) != 1 {
		t.Fatal("the ground has no gateway")
	}
	in.operate("deploy", "-f", writeUpgrade(t, "good", ""), "--cluster", "ground")
	in.operate("wait", "lodestar")
}
