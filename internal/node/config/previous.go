package config

import (
	"slices"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// A node's installed package reads node.yaml before it starts any upgrade, and release 2.0 refuses
// both a fourth replica and an unknown key. So a ground's file has the fourth address under machines, which that ignores.

func (n Node) asStored() Node {
	if n.Role == Ground && len(n.Replicas) == lan.GroundComputers && n.Index < lan.Replicas {
		n.Replicas, n.Machines = n.Replicas[:lan.Replicas], n.Replicas[lan.Replicas:]
	}
	return n
}

func (n Node) fromStored() Node {
	if n.Role == Ground && len(n.Replicas)+len(n.Machines) == lan.GroundComputers {
		n.Replicas, n.Machines = slices.Concat(n.Replicas, n.Machines), nil
	}
	return n
}

// foundingFormat has the layout of pemFormat. Release 4.0 refuses it, and quotes it.
const foundingFormat = "2, for Lodestar 4.1 or later"

// formatOf keeps release 4.0 from founding a cluster of a higher level. It would have no upgrade to repeat,
// and the program that came later would find the cluster's keepers as after a loss.
func formatOf(value any) string {
	if t, ok := value.(Ticket); ok && t.Founds != 0 && t.Site().Role == message.Cluster && t.Site().Level > level.Previous {
		return foundingFormat
	}
	return pemFormat
}
