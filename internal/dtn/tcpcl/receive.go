package tcpcl

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"
)

// input reads big-endian fields, and keeps the first error.
type input struct {
	reader *bufio.Reader
	err    error
}

func (in *input) uint(size int) (n uint64) {
	for ; size > 0 && in.err == nil; size-- {
		var b byte
		b, in.err = in.reader.ReadByte()
		n = n<<8 | uint64(b)
	}
	if in.err != nil {
		return 0
	}
	return n
}

// bytes appends n bytes. Memory grows as they come, not as they are declared.
func (in *input) bytes(out []byte, n uint64) []byte {
	buffer := bytes.NewBuffer(out)
	if in.err == nil {
		buffer.Grow(int(min(n, maxSegment)) + bytes.MinRead)
		_, in.err = io.CopyN(buffer, in.reader, int64(n))
	}
	return buffer.Bytes()
}

func (in *input) skip(n uint64) {
	if in.err == nil {
		_, in.err = in.reader.Discard(int(n))
	}
}

// limited reads a length, and fails if it is above a limit.
func (in *input) limited(size int, limit uint64, what string) uint64 {
	n := in.uint(size)
	if n > limit {
		in.err = fmt.Errorf("the other node sent %s of %d bytes, and the limit is %d", what, n, limit)
		return 0
	}
	return n
}

// extensions passes over a list of items, and reports whether every critical
// one is of the known type. Type 0 is reserved, and so means none.
func (in *input) extensions(known uint64) (understood bool) {
	understood = true
	for left := int(in.limited(4, maxExtensions, "extension items")); left > 0 && in.err == nil; {
		flags, kind, length := in.uint(1), in.uint(2), in.uint(2)
		in.skip(length)
		left -= 5 + int(length)
		understood = understood && left >= 0 && (flags&itemCritical == 0 || kind == known && known != 0)
	}
	return understood
}

// transfer is a bundle that is arriving.
type transfer struct {
	id   uint64
	open bool
	data []byte
}

// Read gives each read the idle timeout, so that a slow segment is no silence.
func (s *session) Read(buffer []byte) (int, error) {
	if s.greeted {
		var deadline time.Time
		if s.interval > 0 {
			deadline = time.Now().Add(2 * s.interval)
		} else if s.ended != nil {
			deadline = time.Now().Add(patience)
		}
		if err := s.conn.SetReadDeadline(deadline); err != nil {
			return 0, err
		}
	}
	return s.conn.Read(buffer)
}

func (s *session) Receive() ([]byte, error) {
	var t transfer
	for !s.finished(t) {
		kind := s.in.uint(1)
		if kind == xferSegment && t.open || kind == xferAck {
			s.progressed = time.Now()
		}
		switch {
		case s.in.err != nil:
			return nil, errors.Join(cmp.Or(s.ended, s.in.err), s.Close())
		case kind == xferSegment:
			if s.readSegment(&t) {
				return t.data, nil
			}
		case kind == xferAck:
			if flags, id, _ := s.in.uint(1), s.in.uint(8), s.in.uint(8); flags&segmentEnd != 0 && s.in.err == nil {
				s.settle(id)
			}
		case kind == xferRefuse:
			// Other refusals would only recur, so they are left to custody's timers.
			reason, id := s.in.uint(1), s.in.uint(8)
			if retry := s.settle(id); retry != nil && (reason == refuseRetransmit || reason == refuseTerminating) {
				retry()
			}
		case kind == keepAlive:
		case kind == msgReject:
			s.in.skip(2)
		case kind == sessTerm:
			if answer := s.readTerm(); answer != nil {
				s.reply(answer)
			}
		default:
			reason := byte(rejectUnknown)
			if kind == sessInit {
				reason = rejectUnexpected
			}
			return nil, errors.Join(fmt.Errorf("the other node sent message type %d", kind), s.end([]byte{msgReject, reason, byte(kind)}))
		}
	}
	s.reply(nil)
	<-s.closed
	return nil, errors.Join(s.ended, s.Close())
}

// readSegment reports whether the transfer is now whole.
func (s *session) readSegment(t *transfer) bool {
	flags, id := byte(s.in.uint(1)), s.in.uint(8)
	refuse := func(reason byte) {
		*t = transfer{}
		s.reply(message(xferRefuse, reason, id))
	}
	if flags&segmentStart != 0 {
		*t = (transfer{id: id, open: true})
		if !s.in.extensions(transferLengthItem) {
			refuse(refuseExtension)
		} else if s.ended != nil {
			refuse(refuseTerminating)
		}
	}
	size := s.in.limited(8, maxSegment, "a segment")
	if t.open && uint64(len(t.data))+size > MaxBundle {
		refuse(refuseNoResources)
	}
	if !t.open || t.id != id {
		s.in.skip(size)
		return false
	}
	t.data = s.in.bytes(t.data, size)
	if s.in.err != nil {
		return false
	}
	s.reply(message(xferAck, flags, id, uint64(len(t.data))))
	return flags&segmentEnd != 0
}
