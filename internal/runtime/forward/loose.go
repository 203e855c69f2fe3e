package forward

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// loose is a UDP socket towards one server. Unlike a connected one, it takes
// the answers that the server sends from another of its machine's addresses.
type loose struct {
	*net.UDPConn
	server *net.UDPAddr
}

// loosen replaces a connected UDP socket, or else returns it.
func loosen(connected net.Conn) net.Conn {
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
	return loose{conn, connected.RemoteAddr().(*net.UDPAddr)}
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
		if size, from, err := l.ReadFromUDPAddrPort(buffer); err != nil || int(from.Port()) == l.server.Port {
			return size, err
		}
	}
}
