package spec

import (
	"fmt"
	"math"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

const (
	// DefaultPort is a node's first port, unless its address names another.
	DefaultPort = 7400
	// PortsPerNode is how many ports in a row a node may use.
	PortsPerNode = 4
)

// Address is a host and a port. As text, the port may be left out.
type Address struct {
	Host string
	Port int
}

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]*$`)

// UnmarshalText reads HOST, HOST:PORT or [IPV6]:PORT.
func (a *Address) UnmarshalText(text []byte) error {
	host, port, err := net.SplitHostPort(string(text))
	if err != nil {
		host, port = strings.Trim(string(text), "[]"), strconv.Itoa(DefaultPort)
	}
	if _, err := netip.ParseAddr(host); err != nil && !hostPattern.MatchString(host) {
		return fmt.Errorf("%q is not an address such as 10.0.0.5 or host:%d", text, DefaultPort)
	}
	number, err := strconv.Atoi(port)
	if highest := math.MaxUint16 - PortsPerNode + 1; err != nil || number < 1 || number > highest {
		return fmt.Errorf("the port of %q must be from 1 to %d", text, highest)
	}
	*a = Address{Host: host, Port: number}
	return nil
}

// MarshalText writes HOST:PORT.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

func (a Address) String() string { return net.JoinHostPort(a.Host, strconv.Itoa(a.Port)) }

// IsZero reports whether there is no address.
func (a Address) IsZero() bool { return a == Address{} }

// Plus is a later port on the same host.
func (a Address) Plus(ports int) Address { return Address{Host: a.Host, Port: a.Port + ports} }

// Resolve looks up the hosts of some addresses.
func Resolve(addresses []Address) ([]netip.AddrPort, error) {
	resolved := make([]netip.AddrPort, len(addresses))
	for i, address := range addresses {
		found, err := net.ResolveUDPAddr("udp", address.String())
		if err != nil {
			return nil, err
		}
		resolved[i] = netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), found.AddrPort().Port())
	}
	return resolved, nil
}
