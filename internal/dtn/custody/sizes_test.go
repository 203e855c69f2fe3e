package custody

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/span"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// groundPair adds two ground replicas that share a LAN, which panics at a message past its limit.
func groundPair(net *network) (hosts [2]*world.Host, nodes *[2]*Node) {
	site, charter := net.NewSite("pair"), net.nodes[ground].Charter()
	nodes = new([2]*Node)
	for i := range hosts {
		hosts[i] = site.Add(lan.Replica(i), func(p *world.Process) {
			nodes[i] = New(Config{
				Self: ground, Charter: charter, Trust: keys.NewRing(net.authority.Private(net.fleet.Ground), charter), Loop: p, KV: p.KV(), LAN: p.Net(),
				Patches: net, Links: &radio{net: net, self: 0, process: p},
			})
		})
		hosts[i].Start()
	}
	net.Run(time.Second)
	return hosts, nodes
}

func idleChain(t *testing.T) *network {
	net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 600, end: 610}, {a: 2, b: 10, start: 600, end: 610}})
	net.Run(time.Second)
	return net
}

func (net *network) signed(kind message.Kind, from contact.Node, key string, body []byte) []byte {
	return message.Sign(message.Notice{Slot: message.Slot{Kind: kind, From: from, To: ground, Key: key}, Body: body}, net.nodes[from].config.Trust)
}

// padded writes the signature in chunks, of which all but one are empty.
func padded(signed []byte, by int) []byte {
	cut := len(signed) - 66
	return slices.Concat(signed[:cut], []byte{0x5f}, signed[cut:], bytes.Repeat([]byte{0x40}, by), []byte{0xff})
}

func inventoryOf(size int) []byte {
	return wire.Encode(fleet.Inventory{Incarnation: 1, Status: make([]byte, size)})
}

func TestWhatCannotBePassedOnIsNotTaken(t *testing.T) {
	net := idleChain(t)
	_, nodes := groundPair(net)
	if err := nodes[0].Inject(net.signed(message.KindInventory, 2, "", inventoryOf(lan.MaxMessage))); !errors.Is(err, message.ErrTooLarge) {
		t.Errorf("an oversized inventory: %v", err)
	}
	if err := nodes[0].Inject(net.signed(message.KindInventory, 2, "second", inventoryOf(1))); err == nil {
		t.Error("a relay may have any number of inventories")
	}
	report, largest := net.signed(message.KindReport, 10, "", []byte("report")), net.signed(message.KindInventory, 2, "", inventoryOf(message.MaxNotice-200))
	if err := errors.Join(nodes[0].Inject(padded(report, 1000)), nodes[0].Inject(largest)); err != nil {
		t.Fatal(err)
	}
	net.Run(time.Second)
	if got := nodes[1].Carry(ground); !slices.EqualFunc(got, [][]byte{largest, report}, bytes.Equal) {
		t.Errorf("the sibling has %d notices, or not as they were signed", len(got))
	}
}

func TestAReplicaStartsOnOversizedNotices(t *testing.T) {
	net := idleChain(t)
	hosts, nodes := groundPair(net)
	report := net.signed(message.KindReport, 10, "", []byte("report"))
	var batch disk.Batch
	batch.Set("custody/notice/16/10/1/", padded(report, lan.MaxMessage))
	batch.Set("custody/notice/17/2/1/", net.signed(message.KindInventory, 2, "", inventoryOf(lan.MaxMessage)))
	hosts[0].Process().KV().Write(&batch)
	hosts[0].Process().KV().Sync(func() {})
	net.Run(time.Second)
	hosts[0].Kill()
	hosts[0].Start()
	net.Run(5 * time.Second)
	if got := nodes[1].Carry(ground); !slices.EqualFunc(got, [][]byte{report}, bytes.Equal) {
		t.Errorf("the sibling has %d notices, or not the report as it was signed", len(got))
	}
}

func TestAReturningSiblingIsSentMuchByDegrees(t *testing.T) {
	net := idleChain(t)
	hosts, nodes := groundPair(net)
	hosts[1].Kill()
	net.Run(5 * time.Second)
	const count = 4
	for k := range count {
		if err := nodes[0].Inject(net.signed(message.KindLog, 10, fmt.Sprint(k), make([]byte, catchUpRate/2))); err != nil {
			t.Fatal(err)
		}
	}
	hosts[1].Start()
	net.Run(900 * time.Millisecond)
	early := len(nodes[1].Carry(ground))
	if net.Run(5 * time.Second); early == count || len(nodes[1].Carry(ground)) != count {
		t.Errorf("it had %d notices within a second, and then %d", early, len(nodes[1].Carry(ground)))
	}
}

func TestANodeSignsNothingThatCannotBePassedOn(t *testing.T) {
	net := idleChain(t)
	net.nodes[10].Post(message.KindLog, ground, "1", make([]byte, lan.MaxMessage))
	for _, signed := range net.nodes[10].Carry(ground) {
		if len(signed) > message.MaxNotice {
			t.Errorf("it offers %d bytes", len(signed))
		}
	}
	scattered := fleet.Inventory{Holdings: slices.Repeat([]fleet.Holding{{Pieces: slices.Repeat(span.Runs{1 << 20}, 1000)}}, 4000)}
	if size := len(encodeInventory(scattered)); size > message.MaxNotice || size < mb {
		t.Errorf("an inventory takes %d bytes", size)
	}
}

func TestRefusedNoticesLeaveNothingBehind(t *testing.T) {
	net := idleChain(t)
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	for stranger := range contact.Node(80_000) {
		notice := message.Notice{Slot: message.Slot{Kind: message.KindReport, From: 1000 + stranger, To: ground}}
		if net.nodes[ground].Inject(wire.Encode([]any{1, wire.Encode(notice), []byte{}})) == nil {
			t.Fatal("an unsigned notice was taken")
		}
	}
	if grown := heap() - before; grown > 4*mb {
		t.Errorf("the heap grew by %d bytes", grown)
	}
	runtime.KeepAlive(net)
}
