package config

import (
	"maps"
	"path/filepath"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// Alone reports whether the node is of a cluster whose group has one place.
func (n Node) Alone() bool {
	return (n.Role == Controller || n.Role == Agent) && lan.Places(len(n.Replicas)) == 1
}

// AgentPart is the node's agent: the one that a controller runs, or else the node itself.
func (n Node) AgentPart() Node {
	if !n.Agent {
		return n
	}
	n.Role, n.Agent, n.Data, n.Listen = Agent, false, filepath.Join(n.Data, "machine"), spec.Address{}
	if n.Index < len(n.Machines) {
		n.Listen = n.Machines[n.Index]
	}
	return n
}

// combined counts a cluster's first controllers that each run a machine too.
func (in *Installation) combined(cluster spec.Cluster) int {
	count, decided := in.Combined[cluster.Node]
	if !decided && lan.Places(len(cluster.Addresses)) == 1 {
		count = len(cluster.Addresses)
	}
	return min(count, len(cluster.Addresses), cluster.Machines)
}

// keepCombined leaves each installed machine in the process that has its data, even once its cluster
// has grown. Only a second computer that is new as a controller and as a machine becomes one more.
func (in *Installation) keepCombined(earlier CharterFile) error {
	before := map[contact.Node]spec.Cluster{}
	for _, cluster := range earlier.Fleet.Clusters {
		before[cluster.Node] = cluster
	}
	in.Combined = map[contact.Node]int{}
	maps.Copy(in.Combined, earlier.Combined) // a site that is left out may be put back
	for _, cluster := range in.Fleet.Clusters {
		was, installed := before[cluster.Node]
		member, _ := earlier.Charter.Member(cluster.Node)
		if installed && len(member.Addresses) >= lan.Replicas && len(cluster.Addresses) < lan.Replicas {
			return exit.BadInput.Errorf("%s has three controllers, and cannot go back to one; retire it, and add it again with another name and number", cluster.Name)
		}
		if joins := len(member.Addresses) == 1 && was.Machines == 1 && len(cluster.Addresses) == 2; installed && !joins {
			in.Combined[cluster.Node] = earlier.Combined[cluster.Node]
		} else if joins {
			delete(in.Combined, cluster.Node)
		}
		in.Combined[cluster.Node] = in.combined(cluster)
		if in.Combined[cluster.Node] == 0 {
			delete(in.Combined, cluster.Node)
		}
	}
	return nil
}
