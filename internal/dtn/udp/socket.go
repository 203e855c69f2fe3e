package udp

import (
	"errors"
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"lodestar/internal/dtn/link"
)

const (
	// socketBuffer holds a quarter of a second of a gigabit link.
	socketBuffer = 32 << 20
	batchSize    = 64
)

// Socket moves datagrams in batches. One goroutine may read while others write.
type Socket struct {
	conn     net.PacketConn
	batched  *ipv4.PacketConn // nil unless conn is the kernel's own
	messages []ipv4.Message
}

// Datagram is one that has been received.
type Datagram struct {
	Data []byte
	// Arrived is when the kernel got it, which may be long before it is read.
	Arrived time.Time
}

// NewSocket takes over conn.
func NewSocket(conn net.PacketConn) (*Socket, error) {
	s := &Socket{conn: conn, messages: make([]ipv4.Message, batchSize)}
	for i := range s.messages {
		s.messages[i] = ipv4.Message{Buffers: [][]byte{make([]byte, link.MTU)}, OOB: make([]byte, 64)}
	}
	plain, ok := conn.(*net.UDPConn)
	if !ok {
		return s, nil
	}
	s.batched = ipv4.NewPacketConn(plain)
	return s, Tune(plain)
}

// Tune gives a socket large buffers, as far as the system allows, and time stamps.
func Tune(conn *net.UDPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var stampErr error
	controlErr := raw.Control(func(fd uintptr) { stampErr = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
	return errors.Join(controlErr, stampErr, conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer))
}

// Read waits for datagrams. The caller owns them.
func (s *Socket) Read() ([]Datagram, error) {
	count, err := s.readMessages()
	if err != nil {
		return nil, err
	}
	size := 0
	for _, m := range s.messages[:count] {
		size += m.N
	}
	buffer, datagrams := make([]byte, 0, size), make([]Datagram, count)
	for i, m := range s.messages[:count] {
		buffer = append(buffer[len(buffer):], m.Buffers[0][:m.N]...)
		datagrams[i] = Datagram{Data: buffer[:m.N:m.N], Arrived: arrival(m.OOB[:m.NN])}
	}
	return datagrams, nil
}

func (s *Socket) readMessages() (count int, err error) {
	if s.batched != nil {
		return s.batched.ReadBatch(s.messages, 0)
	}
	s.messages[0].N, _, err = s.conn.ReadFrom(s.messages[0].Buffers[0])
	return 1, err
}

func arrival(control []byte) time.Time {
	if len(control) >= unix.CmsgLen(int(unsafe.Sizeof(unix.Timespec{}))) {
		header, data, _, err := unix.ParseOneSocketControlMessage(control)
		if err == nil && header.Type == unix.SCM_TIMESTAMPNS {
			return time.Unix((*unix.Timespec)(unsafe.Pointer(&data[0])).Unix())
		}
	}
	return time.Now()
}

// Write sends datagrams to an address. After an error, the rest are dropped.
func (s *Socket) Write(datagrams [][]byte, to netip.AddrPort) error {
	address := net.UDPAddrFromAddrPort(to)
	if s.batched == nil {
		for _, d := range datagrams {
			if _, err := s.conn.WriteTo(d, address); err != nil {
				return err
			}
		}
		return nil
	}
	messages := make([]ipv4.Message, len(datagrams))
	for i := range datagrams {
		messages[i] = ipv4.Message{Buffers: datagrams[i : i+1], Addr: address}
	}
	for len(messages) > 0 {
		sent, err := s.batched.WriteBatch(messages, 0)
		if err != nil {
			return err
		}
		messages = messages[sent:]
	}
	return nil
}

// Close ends a Read, with net.ErrClosed.
func (s *Socket) Close() error { return s.conn.Close() }
