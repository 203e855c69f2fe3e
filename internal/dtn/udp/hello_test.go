package udp_test

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/link/linktest"
	"lodestar/internal/dtn/udp"
	"lodestar/internal/platform/loop/realloop"
)

func TestASiteWithAnEarlierKeyIsAnsweredWhereverItCallsFrom(t *testing.T) {
	t.Parallel()
	plan := must(contact.NewPlan(contact.Schedule{Contacts: []contact.Contact{contact.Always(1, 2, 1e6, 0), contact.Always(2, 1, 1e6, 0)}}))
	conns := []udp.Conn{must(udp.Listen("127.0.0.1:0")), must(udp.Listen("127.0.0.1:0"))}
	// The hub has no address for the site, and cannot open its calls.
	addresses, keys := [][]netip.AddrPort{nil, {conns[0].LocalAddr().(*net.UDPAddr).AddrPort()}}, make([]linktest.Keys, 2)
	keys[0].Rotate()
	bundles := [][]byte{[]byte("report")}
	couriers := []*courier{{received: make(chan []byte, 100)}, {bundles: bundles, waiting: []uint64{1}}}

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	for i, c := range couriers {
		lp := realloop.New(realloop.Config{Now: time.Now, Speed: 20, Log: slog.Default()})
		c.links = udp.Open(lp, link.Config{Self: contact.Node(i + 1), Ground: 1, Plan: plan, IP: true}, udp.Config{
			Conn: conns[i], Addresses: func(contact.Node) []netip.AddrPort { return addresses[i] },
			Keys: keys[i].Key, Introductions: link.Introductions{Hellos: &keys[i]},
		})
		defer c.links.Close()
		c.links.Start(c)
		c.links.SetActive(true)
		running.Go(func() { lp.Run(ctx) })
	}
	expect(ctx, t, couriers[0], bundles)
}
