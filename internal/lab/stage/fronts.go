package stage

import (
	"net/netip"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/spec"
)

// placeFronts has the charter name the emulator's sockets in place of the nodes' own, if any
// site has no radio. Each is the UDP port after its node's, which the node leaves unused.
func (s *Stage) placeFronts() error {
	if len(s.Scenario.Weather.IP)+len(s.Scenario.Weather.Bearers) == 0 {
		return nil
	}
	if len(s.Hosts.Names) > 1 {
		return exit.BadInput.Errorf("a scenario whose weather has ip sites or bearers runs on one host")
	}
	s.fronts = map[contact.Node][]netip.AddrPort{}
	for i, site := range s.Installation.Fleet.Sites() {
		nodes, err := spec.Resolve(site.Addresses)
		if err != nil {
			return err
		}
		member := &s.Installation.Charter.Members[i]
		member.Addresses, member.Public = nil, nil
		for _, node := range nodes {
			front := netip.AddrPortFrom(node.Addr(), node.Port()+1)
			s.fronts[site.Node], member.Addresses = append(s.fronts[site.Node], front), append(member.Addresses, front.String())
		}
	}
	return nil
}

// onIP reports whether the site that was given a radio is to do without it.
func (s *Stage) onIP(radio spec.Address) bool {
	return slices.ContainsFunc(s.Installation.Fleet.Sites(), func(site spec.Site) bool { return site.Radio == radio && s.Scenario.Weather.OnIP(site.Node) })
}
