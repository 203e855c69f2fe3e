package main

import (
	"strings"
	"testing"

	"lodestar/internal/node/config"
)

func TestASecondComputerKeepsTheCharterThatTheFirstIsSent(t *testing.T) {
	t.Parallel()
	in, fleet := newShip(t, 2)
	in.deploy(1, "ship", 2)
	in.init(strings.Replace(fleet, "node: 4, machines: 2", "node: 4, machines: 3", 1))
	in.operate("fleet", "apply", in.out)
	eventually(t, "the new count beside the standby's node.yaml", func() bool {
		ship, _ := must(config.ReadCharter(in.node(secondComputer).Dir)).Charter.Member(4)
		return ship.Machines == 3
	})
}
