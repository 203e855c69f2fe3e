package tcpcl

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// said is what a session has written to its script since the greeting.
func said(s Session) (all []byte) {
	heard := s.(*session).conn.(script).heard
	heard.Lock()
	defer heard.Unlock()
	for _, packet := range heard.packets[2:] {
		all = append(all, packet.Data...)
	}
	return all
}

func TestThePeersReasonForEndingIsNamed(t *testing.T) {
	for reason, want := range map[byte]string{1: "idle timeout", 3: "busy", 4: "contact failure", 5: "resource exhaustion", 0xf0: "reason 240"} {
		term := []byte{sessTerm, 0, reason}
		if _, err := play([]byte("dtn!\x04\x00"), term); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("in place of SESS_INIT, %s gives %v", want, err)
		}
		for _, before := range [][]byte{nil, segment(segmentStart, 1, "", "cut short")} {
			s, _ := play(greeting, before, term)
			if _, err := s.Receive(); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("after %q, %s gives %v", before, want, err)
			}
		}
	}
}

func TestTransfersUnderWayOutlastSessTerm(t *testing.T) {
	s, _ := play(greeting, segment(segmentStart, 7, "", "who"), []byte{sessTerm, 0, 3}, segment(segmentEnd, 7, "", "le"),
		segment(segmentStart|segmentEnd, 8, "", "late"), message(xferAck, byte(segmentStart|segmentEnd), uint64(0), uint64(2)))
	var retried atomic.Int64
	if err := s.Send([]byte("hi"), func() { retried.Add(1) }); err != nil {
		t.Fatal(err)
	}
	if got, err := s.Receive(); string(got) != "whole" {
		t.Fatalf("got %q, %v", got, err)
	}
	refused := make(chan error)
	go func() { refused <- s.Send([]byte("new"), func() { retried.Add(10) }) }()
	if got, err := s.Receive(); err == nil || !strings.Contains(err.Error(), "busy") {
		t.Errorf("then got %q, %v", got, err)
	}
	if err := <-refused; err == nil || retried.Load() != 10 {
		t.Errorf("a new transfer gives %v, and the retries add up to %d", err, retried.Load())
	}
	want := slices.Concat(segment(segmentStart|segmentEnd, 0, "", "hi"),
		message(xferAck, byte(segmentStart), uint64(7), uint64(3)), []byte{sessTerm, termReply, 3},
		message(xferAck, byte(segmentEnd), uint64(7), uint64(5)), message(xferRefuse, byte(refuseTerminating), uint64(8)))
	if got := said(s); !bytes.Equal(got, want) {
		t.Errorf("it said\n%x, not\n%x", got, want)
	}
}

func TestAReplyToSessTermIsNotAnswered(t *testing.T) {
	s, _ := play(greeting, []byte{sessTerm, termReply, 0})
	if _, err := s.Receive(); err == nil || len(said(s)) > 0 {
		t.Errorf("it said %x, and ended with %v", said(s), err)
	}
}
