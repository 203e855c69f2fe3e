package tunnel

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sys/unix"

	"lodestar/internal/platform/cursor"
)

const (
	// A message is datagrams, each after its length in two bytes.
	mostMessage = 64 << 10
	// queued bounds the messages that wait for one connection.
	queued = 256
	// unsent is what the kernel may hold back, so that urgent work does not wait there behind bulk.
	unsent = 32 << 10
	// A tunnel ends if either direction is idle for idleTime. One that nothing has been sent
	// into ends after strangerTime, since a node answers only its peers.
	idleTime, strangerTime = 90 * time.Second, 15 * time.Second
	// A dialled one also ends once staleSends have brought nothing for staleTime. A
	// connection can outlive its NAT mapping by minutes.
	staleSends, staleTime = 3, 10 * time.Second

	// udpHeaders are what the link counts for each datagram, and tcpHeaders what a segment may have.
	udpHeaders, tcpHeaders = 48, 72
)

// line is one tunnel.
type line struct {
	user  User
	alive context.Context
	end   context.CancelFunc
	queue chan []byte
	idle  *time.Timer
	// answered is set once a datagram has come.
	answered atomic.Bool

	mutex sync.Mutex
	way   Way
	raw   syscall.RawConn // nil unless it is TCP
	// charged is the IP bytes that the user has counted.
	charged int64
	// sends counts those since anything was read, and stale is when the second was.
	sends   int
	running bool
	stale   time.Time
}

func newLine(ctx context.Context, user User, way Way) *line {
	l := &line{user: user, way: way, queue: make(chan []byte, queued)}
	l.alive, l.end = context.WithCancel(ctx)
	l.idle = time.AfterFunc(strangerTime, l.end)
	return l
}

// attach takes the connection beneath TLS.
func (l *line) attach(conn net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if peeked, ok := conn.(*peekedConn); ok {
		conn = peeked.Conn
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		// It works without any of these.
		_ = tcp.SetKeepAlive(false)
		l.raw, _ = tcp.SyscallConn()
		if l.raw != nil {
			_ = l.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsent) })
		}
	}
}

func (l *line) send(way Way, datagrams [][]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.way = way
	l.idle.Reset(idleTime)
	l.sends++
	if l.sends == 2 {
		l.stale = time.Now()
	} else if way.Host != "" && l.running && l.sends > staleSends && time.Since(l.stale) > staleTime {
		l.end()
	}
	for len(datagrams) > 0 {
		var message []byte
		for ; len(datagrams) > 0 && len(message)+2+len(datagrams[0]) <= mostMessage; datagrams = datagrams[1:] {
			message = append(binary.BigEndian.AppendUint16(message, uint16(len(datagrams[0]))), datagrams[0]...)
			l.charged += int64(len(datagrams[0]) + udpHeaders)
		}
		select {
		case l.queue <- message:
		default:
		}
	}
}

// run carries messages both ways until the tunnel ends.
func (l *line) run(socket *websocket.Conn) error {
	l.mutex.Lock()
	from := l.way.To
	l.running, l.sends = true, 0
	l.mutex.Unlock()
	l.meter(false)
	socket.SetReadLimit(mostMessage)
	defer func() { _ = socket.CloseNow() }() // what is unsent is lost, as over UDP
	defer l.end()
	go l.write(socket)
	for {
		waiting, cancel := context.WithTimeout(l.alive, idleTime)
		_, message, err := socket.Read(waiting)
		cancel()
		if err != nil {
			return err
		}
		var datagrams [][]byte
		for c := cursor.Over(message); c.Len() > 0; {
			if d := c.Take(int(c.Fixed(2))); c.Failed() {
				return websocket.CloseError{Code: websocket.StatusProtocolError, Reason: "a datagram is cut short"}
			} else if len(d) > 0 {
				datagrams = append(datagrams, d)
			}
		}
		l.answered.Store(true)
		l.meter(true)
		l.user.Receive(datagrams, from)
	}
}

func (l *line) write(socket *websocket.Conn) {
	defer l.end()
	for {
		select {
		case <-l.alive.Done():
			return
		case message := <-l.queue:
			if socket.Write(l.alive, websocket.MessageBinary, message) != nil {
				return
			}
			l.meter(false)
		}
	}
}

// meter charges what the kernel has really sent, with its repeats and acknowledgements. The dialler also
// pays for what it has got before any datagram, since a replica that does not lead counts nothing.
func (l *line) meter(read bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if read {
		l.sends = 0
	}
	if l.raw == nil || l.way.Bearer == 0 {
		return
	}
	var bytes int64
	_ = l.raw.Control(func(fd uintptr) { // a closed connection has sent no more
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			bytes = int64(info.Bytes_sent) + tcpHeaders*int64(info.Segs_out)
			if l.way.Host != "" && !l.answered.Load() {
				bytes += int64(info.Bytes_received) + tcpHeaders*int64(info.Segs_in)
			}
		}
	})
	if bytes > l.charged {
		l.user.Charge(l.way, bytes-l.charged)
		l.charged = bytes
	}
}
