package forward

import (
	"errors"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// loose is a UDP socket towards one server. Unlike a connected one, it takes
// the answers that the server sends from another of its machine's addresses.
type loose struct {
	*net.UDPConn
	server *net.UDPAddr
	// isServers reports whether another address is one of those.
	isServers func(netip.Addr) bool
}

// loosen replaces a connected UDP socket, or else returns it.
func loosen(connected net.Conn, isServers func(netip.Addr) bool) net.Conn {
	local := connected.LocalAddr().(*net.UDPAddr)
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: local.IP, Zone: local.Zone})
	if err != nil {
		return connected
	}
	defer connected.Close()
	// A closed port must still end the flow, so that the client gets another instance.
	level, option := unix.IPPROTO_IP, unix.IP_RECVERR
	if local.IP.To4() == nil {
		level, option = unix.IPPROTO_IPV6, unix.IPV6_RECVERR
	}
	if raw, err := conn.SyscallConn(); err == nil { // each step fails only for a closed socket
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), level, option, 1) })
	}
	return loose{conn, connected.RemoteAddr().(*net.UDPAddr), isServers}
}

func (l loose) Write(datagram []byte) (int, error) {
	size, err := l.WriteToUDP(datagram, l.server)
	if errors.Is(err, unix.ECONNREFUSED) { // Read will not hear of it now
		l.Close()
	}
	return size, err
}

func (l loose) Read(buffer []byte) (int, error) {
	for {
		size, from, err := l.ReadFromUDPAddrPort(buffer)
		if err != nil || int(from.Port()) == l.server.Port && l.mayAnswer(from.Addr().Unmap()) {
			return size, err
		}
	}
}

func (l loose) mayAnswer(from netip.Addr) bool {
	return from == l.server.AddrPort().Addr().Unmap() || l.isServers(from)
}
