package node

import (
	"net/netip"

	"lodestar/internal/config"
	"lodestar/internal/disk/blobs"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/udp"
	"lodestar/internal/keys"
	"lodestar/internal/message"
	"lodestar/internal/spec"
)

// startCustody starts the store-and-forward node on its links. settings holds
// the role's own parts: its KV, and any LAN and Patches.
func (p *process) startCustody(charter message.Charter, settings custody.Config) (*custody.Node, error) {
	p.ring = keys.NewRing(p.secrets.Site, charter)
	links, err := p.openLinks(charter)
	if err != nil {
		return nil, err
	}
	if p.Role != config.Ground {
		if settings.Blobs, err = blobs.Open(p.dataPath("blobs"), p.loop); err != nil {
			return nil, err
		}
	}
	settings.Self, settings.Charter, settings.Trust, settings.Loop = p.secrets.Site.Node, charter, p.ring, p.loop
	settings.Links = links
	node := custody.New(settings)
	p.probes = append(p.probes, func(r *reading) { r.addLinks(node, links, p.secrets.Site.Node) })
	return node, nil
}

func (p *process) openLinks(charter message.Charter) (link.Links, error) {
	plan, err := contact.Decode(charter.Plan)
	if err != nil {
		return nil, err
	}
	addresses, err := p.neighbourAddresses()
	if err != nil {
		return nil, err
	}
	conn, err := p.host.ListenPacket(p.Listen.String())
	if err != nil {
		return nil, err
	}
	links, err := udp.Open(p.loop,
		link.Config{Self: p.secrets.Site.Node, Ground: charter.Ground().Node, Plan: plan},
		udp.Config{Conn: conn, Addresses: addresses, Keys: p.ring.LinkKey})
	if err != nil {
		return nil, err
	}
	p.closeLater(links)
	return links, nil
}

// neighbourAddresses says where to send each neighbour's datagrams.
func (p *process) neighbourAddresses() (func(contact.Node) []netip.AddrPort, error) {
	if !p.Radio.IsZero() {
		radio, err := spec.Resolve([]spec.Address{p.Radio})
		return func(contact.Node) []netip.AddrPort { return radio }, err
	}
	resolved := map[contact.Node][]netip.AddrPort{}
	for node, addresses := range p.Neighbours {
		var err error
		if resolved[node], err = spec.Resolve(addresses); err != nil {
			p.log.Warn("a neighbour is out of reach until the next start", "neighbour", node, "error", err)
		}
	}
	return func(node contact.Node) []netip.AddrPort { return resolved[node] }, nil
}
