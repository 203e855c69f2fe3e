package config

import (
	"fmt"
	"slices"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// Place returns a copy of a fleet in which every node has the address that
// next gives it. The calls come in the order of Installation.Nodes. controllers counts a cluster's.
func Place(fleet spec.Fleet, controllers func(cluster string) int, next func(role Role) spec.Address) spec.Fleet {
	take := func(role Role, count int) []spec.Address {
		addresses := make([]spec.Address, count)
		for i := range addresses {
			addresses[i] = next(role)
		}
		return addresses
	}
	fleet.Relays, fleet.Clusters = slices.Clone(fleet.Relays), slices.Clone(fleet.Clusters)
	fleet.Ground.Addresses = take(Ground, lan.Replicas)
	if len(fleet.Builders) > 0 {
		fleet.Builders = take(Builder, len(fleet.Builders))
	}
	for i := range fleet.Relays {
		fleet.Relays[i].Addresses = take(Relay, 1)
	}
	for i := range fleet.Clusters {
		cluster := &fleet.Clusters[i]
		cluster.Addresses, cluster.MachineAddresses = take(Controller, controllers(cluster.Name)), take(Agent, cluster.Machines)
	}
	return fleet
}

// OnLoopback places a whole fleet on this machine, from the default port up.
func OnLoopback(fleet spec.Fleet) spec.Fleet {
	const perHost = 2000
	count := -1
	return Place(fleet, func(string) int { return lan.Replicas }, func(Role) spec.Address {
		count++
		host := 1 + count/perHost
		return spec.Address{Host: fmt.Sprintf("127.0.%d.%d", host>>8, host&0xff), Port: spec.DefaultPort + count%perHost*spec.PortsPerNode}
	})
}
