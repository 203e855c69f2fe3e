package link

import (
	"net/netip"
	"time"
)

// Where UDP gets no answer, the same datagrams go through a tunnel, which the radio dials.
// Its far end is an address like any other, and is challenged like any other.
const (
	// tunnelAfter, a wall time, is how long calls over UDP go unanswered before one is dialled.
	tunnelAfter = 3 * time.Second
	// UDP is tried again at gaps that grow between these.
	firstReturn, lastReturn = 10 * time.Second, 5 * time.Minute

	tunnelZone = "tls"
)

// Tunnel is the address of a tunnel to or from an ordinary one.
func Tunnel(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(address.Addr().As16()).WithZone(tunnelZone), address.Port())
}

// IsTunnel reports whether Tunnel made an address.
func IsTunnel(address netip.AddrPort) bool { return address.Addr().Zone() == tunnelZone }

// Untunnel undoes Tunnel, and leaves any other address as it is.
func Untunnel(address netip.AddrPort) netip.AddrPort {
	if !IsTunnel(address) {
		return address
	}
	return netip.AddrPortFrom(address.Addr().WithZone("").Unmap(), address.Port())
}

// outranked reports whether an address is a tunnel's while UDP is known to work.
// Late answers through the tunnel would otherwise draw both ends back into it.
func (w *path) outranked(address netip.AddrPort) bool {
	return IsTunnel(address) && w.confirmed && !IsTunnel(w.address) && w.loop.Elapsed()-w.proven < w.fleetTime(tunnelAfter)
}

// tunnels is where this node may dial.
func (w *path) tunnels() []netip.AddrPort {
	if w.id != 0 && !w.isSite() {
		return nil
	}
	return w.radio.Tunnels(w.node, w.id)
}

// tryUDP calls past the tunnel that is in use, if this node dialled it and that is due.
func (w *path) tryUDP(now time.Duration) {
	if !w.confirmed || !IsTunnel(w.address) || w.state() != Up || len(w.tunnels()) == 0 {
		return
	}
	gap := max(min((w.triedUDP-w.moved)/4, lastReturn), firstReturn)
	if now >= w.triedUDP+gap {
		w.triedUDP = now
		w.send(errand{status: &status{challenge: true}, to: w.radio.Addresses(w.node, w.id)})
	}
	w.calling.Within(w.triedUDP + gap - now)
}
