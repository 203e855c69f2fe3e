package node

import (
	"fmt"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/gateway"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/tunnel"
	"lodestar/internal/dtn/udp"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/disk/blobs"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// watchedTrust keeps the rest of a process in step with the adopted charter.
type watchedTrust struct {
	message.Trust
	process *process
}

func (t watchedTrust) Adopt(charter message.Charter) {
	t.Trust.Adopt(charter)
	for _, adopt := range t.process.onCharter {
		adopt(charter)
	}
}

// startCustody starts the store-and-forward node on its links. settings holds
// the role's own parts: its KV, and any LAN and Patches.
func (p *process) startCustody(charter message.Charter, settings custody.Config) (*custody.Node, error) {
	p.noteChecking()
	book := &addressBook{loop: p.loop, self: p.secrets.Site.Node, radio: p.Radio, lookups: map[spec.Address]*lookup{}}
	book.siblings = p.siblings()
	book.adopt(charter)
	p.onCharter = append(p.onCharter, book.adopt, p.members.adopt)
	if !p.Radio.IsZero() {
		book.resolve(p.Radio)
	}
	links, err := p.openLinks(charter, book, settings)
	if err != nil {
		return nil, err
	}
	if p.Role != config.Ground {
		p.onCharter = append(p.onCharter, p.keepCharter, p.reviewAddedStandby)
	}
	if p.Role != config.Ground && settings.Blobs == nil {
		if settings.Blobs, err = blobs.Open(p.dataPath("blobs"), p.loop); err != nil {
			return nil, err
		}
	}
	if p.Role == config.Controller {
		p.onCharter = append(p.onCharter, p.charters.post)
	}
	settings.Self, settings.Charter, settings.Trust, settings.Loop = p.secrets.Site.Node, charter, watchedTrust{p.ring, p}, p.loop
	settings.Links, settings.Ring = links, p.ring
	node := custody.New(settings)
	p.probes = append(p.probes, func(r *reading) {
		r.addLinks(node, links, p.secrets.Site.Node, p.loop.Elapsed())
		if held, needed := p.ring.Versions(); held <= needed {
			r.backlog = fmt.Sprintf("this node lacks version %d of its site's key", needed)
		}
	})
	return node, nil
}

// keepCharter passes over one that retires this site, which could not start from it.
func (p *process) keepCharter(charter message.Charter) {
	if _, member := charter.Member(p.secrets.Site.Node); !member {
		return
	}
	if err := p.KeepCharter(charter); err != nil {
		p.log.Warn("cannot keep the newest charter beside node.yaml", "error", err)
	}
}

func (p *process) openLinks(charter message.Charter, book *addressBook, parts custody.Config) (link.Links, error) {
	plan, err := contact.Decode(charter.Plan)
	if err != nil {
		return nil, err
	}
	conn, err := p.host.ListenPacket(p.Listen.String())
	if err != nil {
		return nil, err
	}
	if p.Role == config.Relay {
		if p.tunnels, err = p.host.Listen(p.Listen.String()); err != nil {
			p.log.Warn("cannot take tunnels, so only sites that UDP reaches are served", "error", err)
		}
	}
	links := udp.Open(p.loop,
		link.Config{Self: p.secrets.Site.Node, Ground: charter.Ground().Node, Plan: plan, IP: p.Radio.IsZero(), KV: parts.KV},
		udp.Config{
			Conn: conn, Addresses: book.addresses, Siblings: book.siblingAddresses, Keys: p.ring.LinkKey,
			Direct: book.direct, Dials: book.dials,
			Tunnels:       tunnel.New(tunnel.Config{Listener: p.tunnels, Certificates: p.tls.Certificates, Dial: p.host.Dial}),
			Introductions: link.Introductions{Own: p.secrets.Introduction, Meet: p.ring.Meet, Hellos: p.ring},
		})
	p.closeLater(links)
	if len(p.Gateways) == 0 {
		return links, nil
	}
	settings := gateway.Config{Self: p.secrets.Site.Node, Plan: plan, Keys: p.ring.LinkKey, Hellos: p.ring, Network: p.host, LAN: parts.LAN}
	for _, g := range p.Gateways {
		settings.Gateways = append(settings.Gateways,
			gateway.Gateway{Simple: g.Protocol == spec.STCP, Connect: string(g.Connect), Listen: string(g.Listen), Peers: g.Peers})
	}
	gateways := gateway.New(p.loop, links, settings)
	p.closeLater(gateways)
	return gateways, nil
}
