package config

import (
	"fmt"
	"net/netip"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/spec"
)

// CheckAddresses refuses a fleet in which some node could never reach another
// that it must. A host name may stand for any kind of address, and passes.
func CheckAddresses(fleet spec.Fleet, plan *contact.Plan) error {
	sites, machines := map[contact.Node]spec.Site{}, map[contact.Node][]spec.Address{}
	for _, cluster := range fleet.Clusters {
		machines[cluster.Node] = cluster.MachineAddresses
	}
	for _, site := range fleet.Sites() {
		sites[site.Node] = site
		for _, address := range slices.Concat(site.Addresses, site.Public, machines[site.Node], []spec.Address{site.Radio}) {
			if problem := unreachable(address); problem != "" {
				return fmt.Errorf("%s: %s %s", site.Name, address.Host, problem)
			}
		}
	}
	for _, site := range fleet.Sites() {
		if err := checkPairs(site.Name, site.Addresses, site.Name, slices.Concat(site.Addresses, machines[site.Node]), isLoopback); err != nil {
			return err
		}
		for _, g := range site.Gateways {
			oneWay := slices.IndexFunc(g.Peers, func(peer contact.Node) bool { return plan.IsOneWay(site.Node, peer) })
			if g.Connect == "" && oneWay >= 0 {
				return fmt.Errorf("%s only listens for its gateway, and the plan has no contact back from %s, whose bundles would tell that gateway from a stranger; give the gateway `connect`",
					site.Name, sites[g.Peers[oneWay]].Name)
			}
		}
		if !site.Radio.IsZero() {
			if err := checkPairs(site.Name, site.Addresses, "its radio", []spec.Address{site.Radio}, family); err != nil {
				return err
			}
			continue
		}
		for _, node := range plan.Neighbours(site.Node) {
			if slices.ContainsFunc(site.Gateways, func(g spec.Gateway) bool { return slices.Contains(g.Peers, node) }) {
				continue
			}
			called := sites[node].Public
			if len(called) == 0 {
				called = sites[node].Addresses
			}
			if err := checkPairs(site.Name, site.Addresses, sites[node].Name, called, family, isLoopback); err != nil {
				return err
			}
		}
	}
	return nil
}

func unreachable(address spec.Address) string {
	switch ip, err := netip.ParseAddr(address.Host); {
	case err != nil:
	case ip.IsUnspecified():
		return "is no address that others can reach; give the computer's own, and set it as `listen` in node.yaml if the node must listen everywhere"
	case ip.IsMulticast(), ip.Unmap() == netip.AddrFrom4([4]byte{255, 255, 255, 255}):
		return "is not the address of one computer"
	case ip.Is6() && ip.IsLinkLocalUnicast() && ip.Zone() == "":
		return "is a link-local address, and needs its interface, as in fe80::1%eth0"
	}
	return ""
}

// A node sends datagrams from its own address, so both ends need one family.
func family(ip netip.Addr) string {
	if ip.Unmap().Is4() {
		return "IPv4"
	}
	return "IPv6"
}

func isLoopback(ip netip.Addr) string {
	if ip.IsLoopback() {
		return "loopback"
	}
	return "not loopback"
}

// checkPairs fails if an address on one side differs in some kind from one on the other.
func checkPairs(from string, own []spec.Address, to string, others []spec.Address, kinds ...func(netip.Addr) string) error {
	for _, a := range own {
		for _, b := range others {
			here, hereErr := netip.ParseAddr(a.Host)
			there, thereErr := netip.ParseAddr(b.Host)
			for _, kind := range kinds {
				if hereErr == nil && thereErr == nil && kind(here) != kind(there) {
					return fmt.Errorf("%s at %s (%s) and %s at %s (%s) cannot reach each other; give them addresses of one kind, or host names",
						from, here, kind(here), to, there, kind(there))
				}
			}
		}
	}
	return nil
}
