package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/tcpcl"
)

// plainRelay is a bundle node that knows RFC 9171 and no more: no custody, no
// priorities and none of Lodestar's blocks. It also drops every seventh bundle.
type plainRelay struct {
	t                *testing.T
	store            map[uint64]chan []byte // by destination
	bundles, payload atomic.Int64
}

func (r *plainRelay) accept(address string, serve func(net.Conn)) {
	listener := must(net.Listen("tcp", address))
	r.t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
}

func (r *plainRelay) take(session tcpcl.Session) {
	for data, err := session.Receive(); err == nil; data, err = session.Receive() {
		b := must(bundle.Decode(data))
		if r.bundles.Add(1)%7 == 0 {
			continue
		}
		r.payload.Add(int64(len(b.Payload)))
		b.SetBlock(bundle.PreviousNodeBlock, []byte{0x82, 2, 0x82, 0x18, 99, 0}) // ipn:99.0
		b.SetBlock(bundle.HopCountBlock, []byte{0x82, 20, 1})                    // one hop of 20
		// The plan gives this hop 60 s, and the run is at speed 100.
		time.AfterFunc(600*time.Millisecond, func() { r.store[b.Destination.Node] <- b.Encode() })
	}
}

func (r *plainRelay) forward(node uint64, session tcpcl.Session) {
	defer session.Close()
	for {
		select {
		case <-r.t.Context().Done():
			return
		case data := <-r.store[node]:
			if session.Send(data, func() {}) != nil {
				return
			}
		}
	}
}

func TestReleasesCrossAPlainRelayUnderCustody(t *testing.T) {
	t.Parallel()
	groundSide, orbiterSide, orbiter := loopback(), loopback(), loopback()
	relay := &plainRelay{t: t, store: map[uint64]chan []byte{1: make(chan []byte, 10_000), 2: make(chan []byte, 10_000)}}
	relay.accept(groundSide+":4556", func(conn net.Conn) {
		if session, err := tcpcl.Open(conn, "ipn:99.0", false); err == nil {
			go relay.forward(1, session)
			relay.take(session)
		}
	})
	relay.accept(orbiterSide+":4556", func(conn net.Conn) { relay.take(tcpcl.Simple(conn)) })
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			if conn, err := net.Dial("tcp", orbiter+":4556"); err == nil {
				relay.forward(2, tcpcl.Simple(conn))
			}
		}
	}()

	scenario := t.TempDir()
	if err := os.CopyFS(scenario, os.DirFS(faults)); err != nil {
		t.Fatal(err)
	}
	write(t, filepath.Join(scenario, "faults.jsonl"), `{"at":"2m","fault":"kill","target":"ground/leader","for":"5m"}`+"\n")
	// The last op removes an app, which would excuse its bytes from crossing.
	ops := strings.Split(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(scenario, "ops.jsonl"))))), "\n")
	write(t, filepath.Join(scenario, "ops.jsonl"), strings.Join(ops[:len(ops)-1], "\n")+"\n")
	write(t, filepath.Join(scenario, "fleet.yaml"), fmt.Sprintf(`
ground: {node: 1, gateways: [{connect: %s, peers: [2]}]}
relays:
  - {name: orbiter, node: 2, storage: 100MB, gateways: [{protocol: stcp, connect: %s, listen: %s, peers: [1]}]}
clusters:
  - {name: mars, node: 3, machines: 3, quota: 100MB}
`, groundSide, orbiterSide, orbiter))
	start(t, nil, "lab", "run", scenario, "--speed", "100", "--out", t.TempDir()).exits(0)
	if bundles, payload := relay.bundles.Load(), relay.payload.Load(); bundles < 7 || payload < 150_000 {
		t.Errorf("the relay saw only %d bundles, with %d bytes", bundles, payload)
	}
}
