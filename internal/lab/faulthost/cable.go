package faulthost

import (
	"io"
	"net"
	"net/netip"

	"lodestar/internal/dtn/udp"
)

// cable passes a stream through the computer. During a partition nothing
// crosses, not even a close, so both ends hear only silence.
func (c *computer) cable(outer net.Conn) net.Conn {
	if rate := c.condition().Rate; rate > 0 {
		return pacedConn{outer, c, rate}
	}
	near, far := net.Pipe()
	pump := func(to, from net.Conn) {
		_, _ = io.Copy(stalling{to, c}, from) // either way, the stream is over
		<-c.connected()
		to.Close()
	}
	go pump(outer, far)
	go pump(far, outer)
	return cabledConn{near, outer}
}

type stalling struct {
	to       io.Writer
	computer *computer
}

func (s stalling) Write(data []byte) (int, error) {
	<-s.computer.connected()
	return s.to.Write(data)
}

type cabledConn struct {
	net.Conn
	outer net.Conn
}

func (c cabledConn) LocalAddr() net.Addr  { return c.outer.LocalAddr() }
func (c cabledConn) RemoteAddr() net.Addr { return c.outer.RemoteAddr() }

type listener struct {
	net.Listener
	computer *computer
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.computer.cable(conn), nil
}

// packetConn loses every datagram during a partition.
type packetConn struct {
	udp.Conn
	computer *computer
}

func (p packetConn) ReadMsgUDPAddrPort(data, control []byte) (size, controlSize, flags int, from netip.AddrPort, err error) {
	for {
		size, controlSize, flags, from, err = p.Conn.ReadMsgUDPAddrPort(data, control)
		if err != nil || !p.computer.condition().Partitioned {
			return size, controlSize, flags, from, err
		}
	}
}

func (p packetConn) WriteMsgUDPAddrPort(data, control []byte, to netip.AddrPort) (size, controlSize int, err error) {
	if p.computer.condition().Partitioned {
		return len(data), len(control), nil
	}
	return p.Conn.WriteMsgUDPAddrPort(data, control, to)
}
