// Package tcpcl carries bundles over a stream, by TCPCL version 4 (RFC 9174,
// without TLS) or by ION's simple STCP. It never looks inside a bundle, and
// believes nothing that the other node says of itself.
package tcpcl

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Session is one connection. One goroutine sends, while another receives
// without pause; Receive also does the protocol's housekeeping.
type Session interface {
	// Send returns once the bundle is written. Whatever it returns, it calls
	// retry, from any goroutine, if sending the bundle again may help.
	Send(bundle []byte, retry func()) error
	// Receive returns the next bundle. After an error the session is over.
	Receive() ([]byte, error)
	// Claim is the node id that the other node gave, if any. It proves nothing without TLS.
	Claim() string
	// Close may be called at any time, and more than once.
	Close() error
}

// MaxBundle bounds a bundle that is received.
const MaxBundle = 17 << 20

// ErrTooLarge is Send's answer to a bundle that the peer would not take. The
// session goes on.
var ErrTooLarge = errors.New("the bundle is larger than the other node accepts")

const (
	magic   = "dtn!"
	version = 4

	// longestInterval is between keepalives.
	longestInterval = 30 * time.Second
	// patience is how long a greeting or a write may take.
	patience   = time.Minute
	maxSegment = 1 << 20
	// maxExtensions bounds a message's extension items.
	maxExtensions = 1 << 16
)

// The message types.
const (
	xferSegment = 1 + iota
	xferAck
	xferRefuse
	keepAlive
	sessTerm
	msgReject
	sessInit
)

// Flags and reasons.
const (
	segmentEnd   = 0x01
	segmentStart = 0x02
	termReply    = 0x01
	itemCritical = 0x01

	transferLengthItem = 1

	refuseNoResources = 2
	refuseRetransmit  = 3
	refuseExtension   = 5
	refuseTerminating = 6
	termVersion       = 2
	termFailure       = 4
	rejectUnknown     = 1
	rejectUnexpected  = 3
)

type session struct {
	conn    net.Conn
	in      input
	greeted bool
	claim   string
	// ended is the peer's SESS_TERM, and progressed when a transfer last moved since. Both belong to Receive.
	ended      error
	progressed time.Time
	// ending is set with ended. Transfers that have begun may then finish, and no other begins.
	ending atomic.Bool

	interval                time.Duration // between keepalives; 0 for none
	segmentMRU, transferMRU uint64        // the peer's

	writing sync.Mutex
	// replies lets the receiving goroutine answer without waiting for a write,
	// which could be waiting for the peer's own answer to be read. A nil one
	// closes the session, once those before it are written.
	replies chan []byte
	closed  chan struct{}
	closing sync.Once

	mutex    sync.Mutex
	nextID   uint64
	underWay map[uint64]func() // transfers not yet acknowledged; nil once closed
}

// Open greets the other node. self is this node's id, such as "ipn:7.0", and
// dialled says which side connected. It closes conn if it fails.
func Open(conn net.Conn, self string, dialled bool) (Session, error) {
	s := &session{
		conn: conn, replies: make(chan []byte, 4096), closed: make(chan struct{}), underWay: map[uint64]func(){},
	}
	s.in.reader = bufio.NewReader(s)
	if err := s.greet(self, dialled); err != nil {
		return nil, errors.Join(fmt.Errorf("starting a TCPCL session: %w", err), conn.Close())
	}
	s.greeted = true
	go s.speak()
	return s, nil
}

func (s *session) Claim() string { return s.claim }

func (s *session) greet(self string, dialled bool) error {
	if err := s.conn.SetReadDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	hello := message(sessInit, uint16(longestInterval/time.Second), uint64(maxSegment), uint64(MaxBundle), uint16(len(self)), []byte(self), uint32(0))
	exchange := func(ours []byte, theirs func() error) error {
		if dialled {
			if err := s.write(ours); err != nil {
				return err
			}
			return theirs()
		}
		if err := theirs(); err != nil {
			return err
		}
		return s.write(ours)
	}
	var theirVersion uint64
	err := exchange(append([]byte(magic), version, 0), func() error {
		if header := s.in.bytes(nil, uint64(len(magic))); s.in.err == nil && string(header) != magic {
			return errors.New("the other node does not speak TCPCL")
		}
		theirVersion = s.in.uint(2) >> 8
		return s.in.err
	})
	if err != nil {
		return err
	}
	if theirVersion != version {
		_ = s.write([]byte{sessTerm, 0, termVersion}) // a courtesy
		return fmt.Errorf("the other node speaks TCPCL version %d, and this one only version %d; try stcp", theirVersion, version)
	}
	return exchange(hello, s.readInit)
}

func (s *session) readInit() error {
	switch kind := s.in.uint(1); {
	case kind == sessTerm:
		_ = s.write(s.readTerm()) // a courtesy
		return cmp.Or(s.in.err, s.ended)
	case s.in.err == nil && kind != sessInit:
		return fmt.Errorf("the other node sent message type %d, not SESS_INIT", kind)
	}
	s.interval = min(time.Duration(s.in.uint(2))*time.Second, longestInterval)
	s.segmentMRU, s.transferMRU = min(s.in.uint(8), maxSegment), s.in.uint(8)
	s.claim = string(s.in.bytes(nil, s.in.uint(2)))
	if understood := s.in.extensions(0); s.in.err == nil && (!understood || s.segmentMRU == 0) {
		_ = s.write([]byte{sessTerm, 0, termFailure}) // a courtesy
		return errors.New("the other node needs an unknown extension, or takes no segments")
	}
	return s.in.err
}

// message encodes fixed-size fields and byte slices.
func message(kind byte, fields ...any) []byte {
	out := []byte{kind}
	for _, field := range fields {
		out, _ = binary.Append(out, binary.BigEndian, field) // it fails only on a type with no fixed size
	}
	return out
}

func (s *session) write(parts ...[]byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return writeParts(s.conn, parts)
}

// writeParts gives up if the peer takes less than about 1 kB a second.
func writeParts(conn net.Conn, parts net.Buffers) error {
	limit := patience + time.Duration(len(parts[len(parts)-1]))*time.Millisecond
	if err := conn.SetWriteDeadline(time.Now().Add(limit)); err != nil {
		return err
	}
	_, err := parts.WriteTo(conn)
	return err
}

func (s *session) reply(message []byte) {
	select {
	case s.replies <- message:
	case <-s.closed:
	}
}

func (s *session) speak() {
	var ticks <-chan time.Time
	if s.interval > 0 {
		ticks = time.Tick(s.interval / 2)
	}
	for err := error(nil); err == nil; {
		select {
		case <-s.closed:
			return
		case message := <-s.replies:
			if message == nil {
				err = net.ErrClosed
				break
			}
			err = s.write(message)
		case <-ticks:
			err = s.write([]byte{keepAlive})
		}
	}
	_ = s.Close() // Receive reports the end
}

// settle ends the wait for a transfer, and returns its retry function.
func (s *session) settle(id uint64) func() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	retry := s.underWay[id]
	delete(s.underWay, id)
	return retry
}

func (s *session) awaited(id uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.underWay[id] != nil
}

func (s *session) begin(retry func()) (id uint64, open bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.underWay == nil {
		return 0, false
	}
	s.underWay[s.nextID] = retry
	s.nextID++
	return s.nextID - 1, true
}

func (s *session) Send(bundle []byte, retry func()) error {
	if uint64(len(bundle)) > s.transferMRU {
		return fmt.Errorf("%w: %d bytes, against its transfer MRU of %d", ErrTooLarge, len(bundle), s.transferMRU)
	}
	if s.ending.Load() {
		<-s.closed // a retry before then would only come back to this session
		retry()
		return net.ErrClosed
	}
	id, open := s.begin(retry)
	if !open {
		retry()
		return net.ErrClosed
	}
	for flags := byte(segmentStart); flags&segmentEnd == 0 && s.awaited(id); flags &^= segmentStart {
		size := min(uint64(len(bundle)), s.segmentMRU)
		if size == uint64(len(bundle)) {
			flags |= segmentEnd
		}
		header := message(xferSegment, flags, id)
		switch flags {
		case segmentStart | segmentEnd:
			header = binary.BigEndian.AppendUint32(header, 0)
		case segmentStart:
			length := message(0, uint16(transferLengthItem), uint16(8), uint64(len(bundle)))
			header = append(binary.BigEndian.AppendUint32(header, uint32(len(length))), length...)
		}
		if err := s.write(binary.BigEndian.AppendUint64(header, size), bundle[:size]); err != nil {
			return errors.Join(err, s.Close())
		}
		bundle = bundle[size:]
	}
	return nil
}

func (s *session) Close() error {
	if s.ending.Load() {
		return s.end(nil) // the reply to the peer's SESS_TERM was this node's own
	}
	return s.end([]byte{sessTerm, 0, 0})
}

// end says a last word, unless a write is stuck, and closes the connection.
func (s *session) end(farewell []byte) (err error) {
	s.closing.Do(func() {
		close(s.closed)
		if farewell != nil && s.writing.TryLock() {
			_ = s.conn.SetWriteDeadline(time.Now().Add(time.Second))
			_, _ = s.conn.Write(farewell) // the peer may be gone
			defer s.writing.Unlock()
		}
		err = s.conn.Close()
		s.mutex.Lock()
		unsettled := s.underWay
		s.underWay = nil
		s.mutex.Unlock()
		for _, retry := range unsettled {
			retry()
		}
	})
	return err
}
