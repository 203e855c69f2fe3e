package udp

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lodestar/internal/dtn/link"
)

const (
	// socketBuffer holds a quarter of a second of a gigabit link.
	socketBuffer = 32 << 20
	// leastBuffer holds a busy machine's stall of 0.3 s on a link of 100 Mbit/s.
	leastBuffer = 4 << 20
	// maxTrain is how many full datagrams the kernel takes, or gives, in one call.
	maxTrain = 44
)

// Conn is the part of a *net.UDPConn that a Socket uses.
type Conn interface {
	ReadMsgUDPAddrPort(data, control []byte) (size, controlSize, flags int, from netip.AddrPort, err error)
	WriteMsgUDPAddrPort(data, control []byte, to netip.AddrPort) (size, controlSize int, err error)
	LocalAddr() net.Addr
	Close() error
}

// Listen opens a socket with large buffers, as far as the system allows, which
// stamps what arrives and gathers trains of datagrams.
func Listen(address string) (Conn, error) { return ListenWith(net.ListenConfig{}, address) }

// ListenWith is Listen with further options.
func ListenWith(config net.ListenConfig, address string) (Conn, error) {
	packets, err := config.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return nil, err
	}
	conn := packets.(*net.UDPConn)
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			// The socket works without either.
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1)
		})
	}
	if err = errors.Join(err, conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// shortBuffer says so if the system has given a socket too little room for what arrives.
func shortBuffer(conn Conn) error {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	size := 2 * socketBuffer
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { size, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) })
	}
	// The kernel doubles what it was asked for, to cover its own bookkeeping.
	size /= 2
	if err != nil || size >= leastBuffer {
		return err
	}
	return fmt.Errorf("net.core.rmem_max allows %d kB; run `sysctl -w net.core.rmem_max=%d` and restart the node", size/1000, socketBuffer)
}

// Socket moves datagrams in trains. One goroutine may read while others write.
type Socket struct {
	Conn
	data    *buffer
	control []byte
	// singly has each netip.Addr whose route has refused a train.
	singly sync.Map
}

// buffer holds the longest train.
type buffer [1 << 16]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

func borrow() *buffer {
	b, _ := buffers.Get().(*buffer)
	return b
}

func (b *buffer) release() {
	if b != nil {
		buffers.Put(b)
	}
}

// arrival is datagrams from one address. If lent is set they lie in it, until that is released.
type arrival struct {
	datagrams [][]byte
	from      netip.AddrPort
	at        time.Time
	lent      *buffer
	// opened lie in bodies, if the reader has opened the datagrams.
	opened []link.Opened
	bodies *buffer
}

// NewSocket takes over conn.
func NewSocket(conn Conn) *Socket {
	return &Socket{Conn: conn, data: new(buffer), control: make([]byte, 128)}
}

// Read waits for datagrams, which the caller owns. arrived is when the kernel
// got them, which may be long before they are read.
func (s *Socket) Read() (datagrams [][]byte, from netip.AddrPort, arrived time.Time, err error) {
	a, err := s.read(false)
	return a.datagrams, a.from, a.at, err
}

func (s *Socket) read(mayLend bool) (arrival, error) {
	size, controlSize, _, from, err := s.ReadMsgUDPAddrPort(s.data[:], s.control)
	if err != nil {
		return arrival{}, err
	}
	each, arrived := size, time.Now()
	messages, err := unix.ParseSocketControlMessage(s.control[:controlSize])
	for _, m := range messages {
		switch {
		case m.Header.Level == unix.SOL_UDP && m.Header.Type == unix.UDP_GRO:
			each = int(binary.NativeEndian.Uint32(m.Data))
		case m.Header.Level == unix.SOL_SOCKET && m.Header.Type == unix.SCM_TIMESTAMPNS:
			arrived = time.Unix((*unix.Timespec)(unsafe.Pointer(&m.Data[0])).Unix())
		}
	}
	a, data := arrival{datagrams: make([][]byte, 0, size/max(each, 1)+1), from: Plain(from), at: arrived}, s.data[:size]
	if mayLend && size > len(s.data)/2 { // a short train would waste most of one
		a.lent, s.data = s.data, borrow()
	} else {
		data = bytes.Clone(data)
	}
	for len(data) > 0 {
		n := min(max(each, 1), len(data))
		a.datagrams, data = append(a.datagrams, data[:n]), data[n:]
	}
	return a, err
}

// Plain gives an IPv4 address one form, so that addresses can be compared.
func Plain(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// Write sends datagrams to each address. It goes on after an error.
func (s *Socket) Write(datagrams [][]byte, addresses []netip.AddrPort) (failure error) {
	for len(datagrams) > 0 {
		train := datagrams[:trainLength(datagrams)]
		joined := join(train)
		datagrams = datagrams[len(train):]
		for _, to := range addresses {
			if err := s.writeTrain(train, joined, to); err != nil {
				failure = err
			}
		}
	}
	return failure
}

// join copies nothing if the datagrams lie end to end already, as a Sealer's and Read's do.
func join(train [][]byte) []byte {
	joined := train[0]
	for _, d := range train[1:] {
		if len(d) == 0 || cap(joined)-len(joined) < len(d) || &joined[:len(joined)+1][len(joined)] != &d[0] {
			return bytes.Join(train, nil)
		}
		joined = joined[:len(joined)+len(d)]
	}
	return joined
}

// trainLength counts the datagrams of one size at the front.
func trainLength(datagrams [][]byte) int {
	n := 1
	for n < min(len(datagrams), maxTrain) && len(datagrams[n]) == len(datagrams[0]) {
		n++
	}
	return n
}

func (s *Socket) writeTrain(train [][]byte, joined []byte, to netip.AddrPort) error {
	_, refused := s.singly.Load(to.Addr())
	tried := len(train) > 1 && !refused
	if tried {
		if _, _, err := s.WriteMsgUDPAddrPort(joined, segmentSize(len(train[0])), to); err == nil {
			return nil
		}
	}
	for _, d := range train {
		if _, _, err := s.WriteMsgUDPAddrPort(d, nil, to); err != nil {
			return err
		}
	}
	if tried {
		s.singly.Store(to.Addr(), true)
	}
	return nil
}

// segmentSize is the control message that has the kernel cut up a train.
func segmentSize(size int) []byte {
	message := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	header.Level, header.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(message[unix.CmsgLen(0):], uint16(size))
	return message
}
