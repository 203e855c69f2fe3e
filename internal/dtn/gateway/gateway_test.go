package gateway_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/gateway"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/tcpcl"
	"lodestar/internal/platform/loop/looptest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// pipes is a network on which the test answers every call.
type pipes chan net.Conn

func (p pipes) Listen(string) (net.Listener, error) { return p, nil }
func (p pipes) Accept() (net.Conn, error)           { return <-p, nil }
func (pipes) Close() error                          { return nil }
func (pipes) Addr() net.Addr                        { return nil }
func (p pipes) Dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	p <- far
	return near, nil
}

type silentRadio struct{ runs int }

func (*silentRadio) Addresses(contact.Node, contact.BearerID) []netip.AddrPort { return nil }
func (*silentRadio) Tunnels(contact.Node, contact.BearerID) []netip.AddrPort   { return nil }
func (r *silentRadio) Transmit(*link.Run, []netip.AddrPort)                    { r.runs++ }
func (*silentRadio) Behind() bool                                              { return false }
func (*silentRadio) Timing() link.Timing                                       { return link.Timing{Lead: time.Second} }

type site struct {
	*gateway.Links
	radio    silentRadio
	calls    pipes
	waiting  []link.Outgoing
	received []bundle.Bundle
	lost     []uint64
	open     bool
}

func (s *site) Next(contact.Node, link.Class) (out link.Outgoing, ok bool) {
	if ok = len(s.waiting) > 0; ok {
		out, s.waiting = s.waiting[0], s.waiting[1:]
	}
	return out, ok
}

func (s *site) Receive(_ contact.Node, data []byte) {
	s.received = append(s.received, must(bundle.Decode(data)))
}
func (s *site) Lost(_ contact.Node, tag uint64)                { s.lost = append(s.lost, tag) }
func (s *site) Opened(contact.Node, contact.Contact)           { s.open = true }
func (s *site) Closed(contact.Node)                            { s.open = false }
func (*site) Revised(contact.Node, contact.Contact)            {}
func (*site) Sent(contact.Node, uint64, time.Time)             {}
func (*site) Again(contact.Node, uint64) (link.Outgoing, bool) { return link.Outgoing{}, false }

const rate = 100_000

func start(t *testing.T, lp looptest.Loop, self contact.Node) *site {
	return startWith(t, lp, self, gateway.Gateway{Connect: "relay:4556", Peers: []contact.Node{3 - self}})
}

func startWith(t *testing.T, lp looptest.Loop, self contact.Node, g gateway.Gateway, changes ...func(*gateway.Config)) *site {
	plan := must(contact.NewPlan(contact.Schedule{Contacts: []contact.Contact{contact.Always(1, 2, rate, 0), contact.Always(2, 1, rate, 0)}}))
	s := &site{calls: make(pipes, 100)}
	config := gateway.Config{
		Self: self, Plan: plan, Network: s.calls, Keys: func(contact.Node) ([32]byte, bool) { return [32]byte{1}, true },
		Gateways: []gateway.Gateway{g},
	}
	for _, change := range changes {
		change(&config)
	}
	s.Links = gateway.New(lp, link.New(lp, link.Config{Self: self, Ground: 1, Plan: plan}, &s.radio), config)
	t.Cleanup(func() { s.Close() })
	s.Start(s)
	s.SetActive(true)
	return s
}

func (s *site) queue(count, size int) {
	for i := range uint64(count) {
		b := bundle.Bundle{Source: bundle.IPN(uint32(1), 1), Destination: bundle.IPN(uint32(2), 1), Created: 1, Sequence: i, Payload: make([]byte, size)}
		b.SetBlock(bundle.FirstPrivate, []byte("ours"))
		s.waiting = append(s.waiting, link.Outgoing{Tag: i + 1, Class: link.Routine, Bytes: b.Encode()})
	}
}

// relay passes bundles from one site to the other, after alter has seen them.
func relay(from, to *site, alter func(*bundle.Bundle)) {
	in, out := must(tcpcl.Open(<-from.calls, "ipn:9.0", false)), must(tcpcl.Open(<-to.calls, "ipn:9.0", false))
	go func() { _, _ = out.Receive() }()
	for data, err := in.Receive(); err == nil; data, err = in.Receive() {
		b := must(bundle.Decode(data))
		alter(&b)
		_ = out.Send(b.Encode(), func() {})
	}
}

func TestARelayCanAddBlocksButForgeNothing(t *testing.T) {
	lp := looptest.New(t, 100)
	a, b := start(t, lp, 1), start(t, lp, 2)
	alterations := []func(*bundle.Bundle){
		func(b *bundle.Bundle) { b.Payload[0]++ },
		func(b *bundle.Bundle) { b.Lifetime-- },
		func(b *bundle.Bundle) { b.RemoveBlock(bundle.IntegrityBlock) },
		func(b *bundle.Bundle) { b.Source, b.Destination = b.Destination, b.Source },
		func(b *bundle.Bundle) { b.Flags |= bundle.AdminRecord },
		func(b *bundle.Bundle) {
			b.SetBlock(bundle.HopCountBlock, []byte{0x82, 9, 1}) // one hop of nine
			b.SetCustody(bundle.Custody{Number: 1, Series: 1})
			b.CRC, b.PayloadCRC = bundle.CRC32, bundle.CRC16
		},
	}
	a.queue(len(alterations), 100)
	go relay(a, b, func(b *bundle.Bundle) { alterations[must(bundle.Decode(b.Payload)).Sequence](b) })
	lp.Await(func() bool { return len(b.received) > 0 })
	if got := b.received[0]; got.Sequence != 5 || len(got.Blocks) != 1 || string(got.Blocks[0].Data) != "ours" {
		t.Errorf("received %+v", got)
	}
	if a.radio.runs > 0 || b.Heard(1).IsZero() {
		t.Errorf("%d datagrams went around the gateway; heard at %v", a.radio.runs, b.Heard(1))
	}
}

func TestBundlesArePacedToTheContact(t *testing.T) {
	lp := looptest.New(t, 100)
	a, b := start(t, lp, 1), start(t, lp, 2)
	a.queue(50, rate)
	go relay(a, b, func(*bundle.Bundle) {})
	lp.Await(func() bool { return len(b.received) == 50 })
	if took := lp.Elapsed(); took < 45*time.Second {
		t.Errorf("50 seconds of bundles took %v", took)
	}
}

func TestABrokenConnectionLosesWhatWasUnacknowledgedAndIsRedialled(t *testing.T) {
	lp := looptest.New(t, 100)
	a := start(t, lp, 1)
	a.queue(1, 100)
	conn := <-a.calls
	must(tcpcl.Open(conn, "ipn:9.0", false))
	lp.Await(func() bool { return len(a.waiting) == 0 })
	conn.Close()
	lp.Await(func() bool { return len(a.lost) == 1 && !a.open })

	session := must(tcpcl.Open(<-a.calls, "ipn:9.0", false))
	lp.Await(func() bool { return a.open })
	a.SetActive(false)
	lp.Await(func() bool { return !a.open })
	if _, err := session.Receive(); err == nil {
		t.Error("an inactive replica stays connected")
	}
}

func TestTheTriesOfALargeBundleAddUp(t *testing.T) {
	lp := looptest.New(t, 1000)
	a, b := start(t, lp, 1), start(t, lp, 2)
	payload := make([]byte, 3_000_000)
	must(rand.Read(payload))
	// Each try is 13 bundles, so none of them arrives whole.
	for try := range uint64(20) {
		one := bundle.Bundle{Source: bundle.IPN(uint32(1), 1), Destination: bundle.IPN(uint32(2), 1), Created: 1, Sequence: 1 << try, Payload: payload}
		a.waiting = append(a.waiting, link.Outgoing{Tag: try + 1, Bytes: one.Encode()})
	}
	count := 0
	go relay(a, b, func(b *bundle.Bundle) {
		if count++; count%7 == 0 || len(b.Encode()) > 270_000 {
			b.Payload = nil
		}
	})
	lp.Await(func() bool { return len(b.received) > 0 })
	if !bytes.Equal(b.received[0].Payload, payload) {
		t.Error("the payload changed")
	}
}

func TestProbesEndNoSession(t *testing.T) {
	lp := looptest.New(t, 1)
	a := startWith(t, lp, 1, gateway.Gateway{Listen: ":4556", Peers: []contact.Node{2}})
	call := func() net.Conn {
		near, far := net.Pipe()
		a.calls <- far
		return near
	}
	session := must(tcpcl.Open(call(), "ipn:9.0", true))
	greeting := firstBundle(lp, must(tcpcl.Open(<-start(t, lp, 2).calls, "ipn:9.0", false)))
	go func() { _ = session.Send(greeting, func() {}) }() // a failure shows in the wait
	got := collect(lp, session)
	lp.Await(func() bool { return a.open })
	lingering := call()
	for range 20 {
		call().Close()
		defer call().Close()
	}
	if _, err := lingering.Read(make([]byte, 1)); err == nil {
		t.Fatal("silent connections have no bound")
	}
	a.queue(1, 100)
	a.Wake(2)
	if lp.Await(func() bool { return got.bundles == 1 || got.err != nil }); got.err != nil {
		t.Errorf("the session has ended: %v", got.err)
	}
}
