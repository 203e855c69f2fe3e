package shelf

import (
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/world"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/growth"
	"lodestar/internal/platform/lan"
)

func TestAnEmptyShelfCopiesEachOfManySitesAtTheSameCost(t *testing.T) {
	growth.Check(t, 4*fewStreams, []string{".", ".."}, func(sites int) {
		w := world.New(1)
		var shelves [2]*Shelf
		var loops [2]*world.Process
		for index := range shelves {
			w.NewHost(lan.Replica(index).String(), func(p *world.Process) {
				send := func(to lan.Peer, data []byte) {
					p.Post(func() { shelves[to.Index].Receive(lan.Replica(index), data) })
				}
				loops[index] = p
				shelves[index] = Open(Config{Loop: p, KV: p.KV(), Limit: func() int64 { return 1 << 30 }, Send: send, OnPage: func(logbook.Page) {}, OnCopies: func() {}})
			}).Start()
		}
		w.Run(time.Second)
		pages := logbook.EventPages([]logbook.Event{{Epoch: 1, Time: loops[0].Now().Unix(), Kind: logbook.Exit}})
		for site := range sites {
			pages[0].ID.Stream = logbook.Stream{Site: contact.Node(10 + site), Writer: 1}
			shelves[0].Put(pages[0])
		}
		w.Run(time.Minute)
		shelves[1].Up(lan.Replica(0))
		shelves[0].Up(lan.Replica(1))
		w.Run(time.Minute)
		if shelves[1].Behind() || shelves[1].Used() != shelves[0].Used() || shelves[0].Used() == 0 {
			t.Errorf("it has %d of %d bytes", shelves[1].Used(), shelves[0].Used())
		}
	})
}
