package tcpcl

import (
	"bytes"
	"errors"
	"io"
	"net"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/tshark"
)

// tapped records what both ends write.
type tapped struct {
	net.Conn
	reply bool
	tap   *tap
}

type tap struct {
	sync.Mutex
	packets []tshark.Packet
}

func (c tapped) Write(data []byte) (int, error) {
	c.tap.Lock()
	c.tap.packets = append(c.tap.packets, tshark.Packet{Reply: c.reply, Data: slices.Clone(data)})
	c.tap.Unlock()
	return c.Conn.Write(data)
}

// pair's connection has no buffer, so any wait of a read upon a write is a deadlock.
func pair(t *testing.T) (dialler, listener Session, recorded *tap) {
	near, far := net.Pipe()
	recorded = new(tap)
	var opening sync.WaitGroup
	var nearErr, farErr error
	opening.Go(func() { dialler, nearErr = Open(tapped{near, false, recorded}, "ipn:1.0", true) })
	listener, farErr = Open(tapped{far, true, recorded}, "ipn:2.0", false)
	if opening.Wait(); nearErr != nil || farErr != nil {
		t.Fatal(nearErr, farErr)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return dialler, listener, recorded
}

func drain(s Session) <-chan []byte {
	bundles := make(chan []byte, 100)
	go func() {
		defer close(bundles)
		for b, err := s.Receive(); err == nil; b, err = s.Receive() {
			bundles <- b
		}
	}()
	return bundles
}

func TestBundlesCrossBothWaysAtOnce(t *testing.T) {
	dialler, listener, _ := pair(t)
	near, far := net.Pipe()
	defer near.Close()
	sizes := []int{1, maxSegment, 3*maxSegment + 1, 100}
	var running sync.WaitGroup
	for _, s := range []Session{dialler, listener, Simple(near), Simple(far)} {
		running.Go(func() {
			for _, size := range sizes {
				if err := s.Send(bytes.Repeat([]byte{byte(size)}, size), func() {}); err != nil {
					t.Error(err)
				}
			}
		})
		running.Go(func() {
			received := drain(s)
			for _, size := range sizes {
				if got := <-received; !bytes.Equal(got, bytes.Repeat([]byte{byte(size)}, size)) {
					t.Errorf("got %d bytes, want %d", len(got), size)
				}
			}
		})
	}
	running.Wait()
}

func TestWiresharkReadsASession(t *testing.T) {
	dialler, listener, recorded := pair(t)
	dialler.(*session).segmentMRU = 600
	b := bundle.Bundle{Destination: bundle.IPN(uint32(2), 1), Source: bundle.IPN(uint32(1), 1), Created: 1, Payload: make([]byte, 1000)}
	answers, received := drain(dialler), drain(listener)
	if err := dialler.Send(b.Encode(), func() {}); err != nil {
		t.Fatal(err)
	}
	for <-received; dialler.(*session).awaited(0); {
		time.Sleep(time.Millisecond)
	}
	dialler.Close()
	<-answers
	<-received

	got := tshark.Fields(t, "tcp", recorded.packets, "tcpcl.contact_hdr.version", "tcpcl.v4.sess_init.nodeid_data",
		"tcpcl.v4.xfer_ack.ack_len", "tcpcl.v4.sess_term.flags.reply", "bpv7.crc_status", "_ws.malformed")
	want := map[string][]string{
		"tcpcl.contact_hdr.version": {"4", "4"}, "tcpcl.v4.sess_init.nodeid_data": {"ipn:1.0", "ipn:2.0"},
		"tcpcl.v4.xfer_ack.ack_len": {"600", strconv.Itoa(len(b.Encode()))}, "bpv7.crc_status": {"1", "1"},
	}
	terminated := len(got["tcpcl.v4.sess_term.flags.reply"]) > 0
	if delete(got, "tcpcl.v4.sess_term.flags.reply"); !terminated || !reflect.DeepEqual(got, want) {
		t.Errorf("tshark reads %v; terminated: %v", got, terminated)
	}
}

// script is a peer that says its lines, whatever it hears.
type script struct {
	net.Conn
	lines io.Reader
	heard *tap
}

func (s script) Read(buffer []byte) (int, error) { return s.lines.Read(buffer) }
func (s script) Write(data []byte) (int, error) {
	s.heard.Lock()
	defer s.heard.Unlock()
	s.heard.packets = append(s.heard.packets, tshark.Packet{Data: slices.Clone(data)})
	return len(data), nil
}

func play(lines ...[]byte) (Session, error) {
	conn, _ := net.Pipe()
	return Open(script{conn, bytes.NewReader(slices.Concat(lines...)), new(tap)}, "ipn:1.0", true)
}

var greeting = append([]byte("dtn!\x04\x01"), message(sessInit, uint16(0), uint64(10), uint64(100), uint16(0), uint32(0))...)

func segment(flags byte, id uint64, items, data string) []byte {
	out := message(xferSegment, flags, id)
	if flags&segmentStart != 0 {
		out = append(out, message(0, uint32(len(items)), []byte(items))[1:]...)
	}
	return append(out, message(0, uint64(len(data)), []byte(data))[1:]...)
}

func TestWrongPeersAreNamed(t *testing.T) {
	for lines, want := range map[string]string{"HTTP/1.1 400": "does not speak TCPCL", "dtn!\x03\x00": "version 3", "dtn!\x04\x00\x04": "not SESS_INIT"} {
		if _, err := play([]byte(lines)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", lines, err)
		}
	}
}

func TestUnknownCriticalItemsAndHugeLengthsAreRefused(t *testing.T) {
	const whole = segmentStart | segmentEnd
	s, _ := play(greeting,
		segment(segmentStart, 1, "\x01\x00\x09\x00\x00", "re"), segment(segmentEnd, 1, "", "fused"),
		[]byte{keepAlive}, segment(whole, 2, "\x00\x00\x09\x00\x01x", "taken"),
		message(xferSegment, byte(whole), uint64(3), uint32(0), uint64(1<<62)))
	if got, err := s.Receive(); string(got) != "taken" {
		t.Errorf("got %q, %v", got, err)
	}
	near, _ := net.Pipe()
	for _, s := range []Session{s, Simple(script{near, strings.NewReader("\x00\x00\x00\x00\xff\xff\xff\xff"), nil})} {
		if _, err := s.Receive(); err == nil || !strings.Contains(err.Error(), "the limit is") {
			t.Errorf("got %v", err)
		}
	}
}

func TestOnlyUnsettledTransfersAreRetried(t *testing.T) {
	s, _ := play(greeting,
		message(xferAck, byte(segmentEnd), uint64(0), uint64(25)), message(xferAck, byte(segmentStart), uint64(1), uint64(10)),
		message(xferRefuse, byte(refuseNoResources), uint64(2)), message(xferRefuse, byte(refuseRetransmit), uint64(3)))
	var retried atomic.Int64
	for id := range 4 {
		if err := s.Send(make([]byte, 25), func() { retried.Add(1 << id) }); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Send(make([]byte, 101), nil); !errors.Is(err, ErrTooLarge) {
		t.Errorf("a bundle past the MRU gives %v", err)
	}
	if _, err := s.Receive(); !errors.Is(err, io.EOF) || retried.Load() != 0b1010 {
		t.Errorf("retried %04b, and ended with %v", retried.Load(), err)
	}
}

func FuzzSession(f *testing.F) {
	f.Add(slices.Concat(greeting, segment(segmentStart, 1, "\x01\x00\x01\x00\x00", "a"), segment(segmentEnd, 1, "", "b"), []byte{sessTerm, 0, 0}))
	f.Fuzz(func(t *testing.T, lines []byte) {
		s, err := play(lines)
		for total := 0; err == nil; {
			var b []byte
			b, err = s.Receive()
			if total += len(b); total > len(lines) {
				t.Fatal("more was received than was sent")
			}
		}
	})
}
