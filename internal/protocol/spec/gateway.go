package spec

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/yamlfile"
)

// The protocols of a gateway.
const (
	TCPCL = "tcpcl"
	STCP  = "stcp"
)

// Gateway is someone else's bundle node, through which a site reaches neighbours.
type Gateway struct {
	// Protocol is TCPCL if it is empty.
	Protocol string `yaml:"protocol,omitempty" cbor:"1,keyasint,omitempty"`
	// Connect is the gateway's address, and Listen is where it connects to.
	Connect BundleAddress `yaml:"connect,omitempty" cbor:"2,keyasint,omitempty"`
	Listen  BundleAddress `yaml:"listen,omitempty" cbor:"3,keyasint,omitempty"`
	// Peers are node numbers, as in the contact plan.
	Peers []contact.Node `yaml:"peers,flow" cbor:"4,keyasint"`
}

// BundleAddress is HOST:PORT. As text, port 4556 may be left out.
type BundleAddress string

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *BundleAddress) UnmarshalText(text []byte) error {
	if _, _, err := net.SplitHostPort(string(text)); err != nil {
		text = []byte(net.JoinHostPort(strings.Trim(string(text), "[]"), "4556"))
	}
	var address Address
	err := address.UnmarshalText(text)
	*b = BundleAddress(address.String())
	return err
}

// gateways runs once every site's node number is known.
func (c fleetCheck) gateways(f Fleet) error {
	sites := map[contact.Node]Site{}
	for _, site := range f.Sites() {
		sites[site.Node] = site
	}
	for _, site := range f.Sites() {
		served := map[contact.Node]bool{}
		for i, g := range site.Gateways {
			path := fmt.Sprintf("%s.gateways[%d]", c.names[site.Name], i)
			if err := g.check(path); err != nil {
				return err
			}
			for _, node := range g.Peers {
				peer, known := sites[node]
				switch {
				case !known || node == site.Node:
					return yamlfile.Field(path+".peers", "%d is not the node number of another site", node)
				case served[node]:
					return yamlfile.Field(path+".peers", "node %d is listed twice", node)
				case !peer.reachesByGateway(site.Node):
					return yamlfile.Field(path+".peers", "%s needs a gateway too, with node %d among its peers", peer.Name, site.Node)
				}
				served[node] = true
			}
		}
	}
	return nil
}

func (g Gateway) check(path string) error {
	switch {
	case g.Protocol != "" && g.Protocol != TCPCL && g.Protocol != STCP:
		return yamlfile.Field(path+".protocol", "it must be %s or %s", TCPCL, STCP)
	case g.Connect == "" && g.Listen == "":
		return yamlfile.Field(path, "connect or listen is needed")
	case g.Protocol == STCP && (g.Connect == "" || g.Listen == ""):
		return yamlfile.Field(path, "an STCP connection is one-way, so both connect and listen are needed")
	case len(g.Peers) == 0:
		return yamlfile.Field(path+".peers", "the node numbers of the sites behind the gateway are needed")
	}
	return nil
}

func (s Site) reachesByGateway(node contact.Node) bool {
	return slices.ContainsFunc(s.Gateways, func(g Gateway) bool { return slices.Contains(g.Peers, node) })
}
