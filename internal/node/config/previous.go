package config

import (
	"slices"

	"lodestar/internal/platform/lan"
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
