package stage

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// DefaultPort is a lab's first port. Apps get ports from 20000 up, and
// outgoing connections from 32768 up, so a lab starts well below them.
const DefaultPort = 10000

// Hosts are the computers that share a run. Given the same Hosts, each works
// out the same placement.
type Hosts struct {
	// Names are how the hosts reach each other. With none, the lab takes a
	// loopback address that no other lab has.
	Names []string
	// Self is this computer's place in Names.
	Self int
	// Port is the first that each host uses.
	Port int
	// Bind, if set, is where this computer listens in place of its name.
	Bind string
	// Cut names the hosts whose power may be cut. They own no duties.
	Cut []string
}

// ListenAt is where to listen for a local address.
func (h Hosts) ListenAt(address spec.Address) spec.Address {
	return spec.Address{Host: cmp.Or(h.Bind, address.Host), Port: address.Port}
}

// Claim binds the first port, which keeps other labs off this address.
func (h *Hosts) Claim() (net.Listener, error) {
	if h.Port < 1 || h.Port > math.MaxUint16 {
		return nil, exit.BadInput.Errorf("--port must be from 1 to %d", math.MaxUint16)
	}
	listen := func(host string) (net.Listener, error) {
		return net.Listen("tcp", h.ListenAt(spec.Address{Host: host, Port: h.Port}).String())
	}
	if len(h.Names) > 0 {
		return listen(h.Names[h.Self])
	}
	var err error
	for range 10 {
		host := net.IPv4(127, byte(1+rand.N(254)), byte(rand.N(256)), byte(1+rand.N(254))).String()
		var listener net.Listener
		if listener, err = listen(host); err == nil {
			h.Names = []string{host}
			return listener, nil
		}
	}
	return nil, fmt.Errorf("finding a free loopback address: %w", err)
}

// Owns reports whether the nth of some duties falls to this host.
func (h Hosts) Owns(n int) bool {
	owners := h.Owners()
	return owners[n%len(owners)] == h.Self
}

// Owners are the hosts that may be given duties.
func (h Hosts) Owners() (owners []int) {
	for host := h.shared(0); host < len(h.Names); host++ {
		if !slices.Contains(h.Cut, h.Names[host]) {
			owners = append(owners, host)
		}
	}
	return owners
}

// shared deals work around the hosts. With enough of them, the first three are
// kept for the ground.
func (h Hosts) shared(n int) int {
	if len(h.Names) < 2*lan.Replicas {
		return n % len(h.Names)
	}
	return lan.Replicas + n%(len(h.Names)-lan.Replicas)
}

// place gives every node an address, and every site a radio beside its first.
func (h Hosts) place(s *scenario.Scenario) (spec.Fleet, error) {
	fleet := s.Fleet
	used, highest := map[string]int{}, 0
	take := func(host string, ports int) spec.Address {
		address := spec.Address{Host: host, Port: h.Port + 1 + used[host]}
		used[host] += ports
		highest = max(highest, h.Port+used[host])
		return address
	}
	// Relays and controllers are dealt first, so that they spread evenly.
	grounds, servers, agents := 0, 0, len(fleet.Relays)+lan.Replicas*len(fleet.Clusters)
	controllers := func(cluster string) int { return cmp.Or(s.Small[cluster], lan.Replicas) }
	fleet = config.Place(fleet, controllers, func(role config.Role) spec.Address {
		var host int
		switch role {
		case config.Ground:
			host, grounds = grounds%len(h.Names), grounds+1
		case config.Agent:
			host, agents = h.shared(agents), agents+1
		default:
			host, servers = h.shared(servers), servers+1
		}
		return take(h.Names[host], spec.PortsPerNode)
	})
	addRadio := func(site *spec.Site) { site.Radio = take(site.Addresses[0].Host, 1) }
	addRadio(&fleet.Ground)
	for i := range fleet.Relays {
		addRadio(&fleet.Relays[i].Site)
	}
	for i := range fleet.Clusters {
		cluster := &fleet.Clusters[i]
		for index := range min(s.Small[cluster.Name], cluster.Machines) { // it is on its controller's computer
			cluster.MachineAddresses[index] = take(cluster.Addresses[index].Host, spec.PortsPerNode)
		}
		addRadio(&cluster.Site)
	}
	if highest > math.MaxUint16 {
		return fleet, exit.BadInput.Errorf("a host would need %d ports from %d; use more hosts", highest-h.Port, h.Port)
	}
	return fleet, nil
}

// IsLocal reports whether an address is on this computer.
func (h Hosts) IsLocal(address spec.Address) bool { return address.Host == h.Names[h.Self] }
