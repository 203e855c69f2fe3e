package custody

import (
	"fmt"
	"slices"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// hearParts lists the tier of each parcel that reaches the ground, and -1 for each part of a file.
func (net *network) hearParts() *[]int {
	tiers := new([]int)
	net.nodes[ground].HandleParts(func(part message.Notice, answer func(bool)) {
		tier, _, isParcel := message.ParseParcelKey(part.Slot.Key)
		if answer(true); !isParcel {
			tier = -1
		}
		*tiers = append(*tiers, tier)
	})
	return tiers
}

func (net *network) postParcels(from contact.Node, tiers ...int) {
	for _, tier := range tiers {
		net.nodes[from].PostParcel(tier, make([]byte, message.ParcelSize), func() {})
	}
}

func TestParcelsOutlastARelaysRestartAndGoOnCoarseToFine(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 100e6, []window{{a: 2, b: 10, start: 1, end: 5}, {a: 2, b: 11, start: 6, end: 10}, {a: 1, b: 2, start: 20, end: 30}})
	heard := net.hearParts()
	net.postParcels(10, 3, 1)
	net.postParcels(11, 2, 0)
	net.runUntil(15)
	net.hosts[2].Kill()
	net.hosts[2].Start()
	net.postParcels(2, 1)
	net.nodes[ground].Post(message.KindReceipt, 10, "", []byte{0xa0})
	if net.runUntil(31); !slices.Equal(*heard, []int{0, 1, 1, 2, 3}) || net.nodes[2].hold.PartSpace() != 0 {
		t.Errorf("the ground heard %v, and the relay keeps %d bytes", *heard, net.nodes[2].hold.PartSpace())
	}
}

func TestParcelsTakeAFiftiethOfABusyLink(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 0, []window{{a: 1, b: 10, start: 1, end: 6}})
	heard := net.hearParts()
	net.postParcels(10, make([]int, 100)...)
	for i := range 300 {
		net.nodes[10].PostPart(fmt.Sprint("1/1/", i), make([]byte, message.PartSize), func() {})
	}
	net.runUntil(7)
	parcels := len(slices.DeleteFunc(slices.Clone(*heard), func(tier int) bool { return tier < 0 }))
	if share := float64(parcels*message.ParcelSize) / (5 * 60 * testRate); share > 0.02 || share < 0.015 {
		t.Errorf("%d parcels among %d took %.3f of the window", parcels, len(*heard), share)
	}
}

func TestNoParcelTakesAMeteredLink(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		first, trunk bool
	}{"the first hop": {true, false}, "the trunk": {false, true}} {
		net := newNetwork(t, 100e6, []window{{a: 10, b: 2, start: 1, end: 30, metered: c.first}, {a: 2, b: 1, start: 1, end: 30, metered: c.trunk}})
		heard := net.hearParts()
		net.runUntil(5)
		room := net.nodes[10].ParcelRoom()
		net.postParcels(10, 0)
		if net.runUntil(20); room != 0 || len(*heard) > 0 || net.nodes[2].hold.PartSpace() > 0 {
			t.Errorf("%s: there was room for %d bytes, and the ground heard %v", name, room, *heard)
		}
	}
}

func TestARelayBoundsItsParcelsAndTakesTheRestLater(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 20e6, append(repeated(40, 9, window{a: 1, b: 2, start: 60, end: 70}), window{a: 2, b: 10, start: 1, end: 500}))
	heard := net.hearParts()
	net.postParcels(10, make([]int, 100)...)
	net.runUntil(50)
	if kept := net.nodes[2].hold.PartSpace(); kept == 0 || kept > 20e6/8 {
		t.Errorf("the relay keeps %d bytes", kept)
	}
	if net.runUntil(500); len(*heard) != 100 {
		t.Errorf("the ground heard %d parcels", len(*heard))
	}
}
