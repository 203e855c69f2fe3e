package emulator

import (
	"slices"
	"sync"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
)

// Carrier is one transmitter, which all that a hub sends by some ways passes before its own link.
type Carrier struct {
	contact.Carrier
	// Ways has, for each site, the bearers that take it. An empty name is the planned link.
	Ways map[contact.Node][]string
}

// CarrierUse is what a carrier has been given, and how much of that its queue had no room for.
type CarrierUse struct {
	Name        string
	Bytes, Over int64
	// Busy is how long it has transmitted.
	Busy time.Duration
}

// carrier is a Carrier in use. A nil one passes everything at once.
type carrier struct {
	Carrier
	queue time.Duration

	mutex sync.Mutex
	free  time.Time
	use   CarrierUse
}

type carriers []*carrier

// newCarriers takes queueLimit in fleet time.
func newCarriers(w Weather, queue time.Duration) (all carriers) {
	for _, row := range w.Carriers {
		c := &carrier{Carrier: row, use: CarrierUse{Name: row.Name}}
		c.queue = queue + c.timeFor(16*link.MTU)
		all = append(all, c)
	}
	return all
}

func (all carriers) of(w way) *carrier {
	name := ""
	if w.bearer != nil {
		name = w.bearer.Name
	}
	for _, c := range all {
		if c.Hub == w.From && slices.Contains(c.Ways[w.To], name) {
			return c
		}
	}
	return nil
}

func (all carriers) uses() (uses []CarrierUse) {
	for _, c := range all {
		c.mutex.Lock()
		uses = append(uses, c.use)
		c.mutex.Unlock()
	}
	return uses
}

func (c *carrier) timeFor(bytes int64) time.Duration {
	return contact.Contact{Rate: c.Rate}.TimeFor(bytes)
}

// pass takes some bytes at t, and says when the first and the last of them leave, unless they are dropped.
func (c *carrier) pass(t time.Time, bytes int64) (first, last time.Time, passed bool) {
	if c == nil {
		return t, t, true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.use.Bytes += bytes
	first = later(t, c.free)
	last = first.Add(c.timeFor(bytes))
	if last.Sub(t) > c.queue {
		c.use.Over += bytes
		return t, t, false
	}
	c.free, c.use.Busy = last, c.use.Busy+last.Sub(first)
	return first, last, true
}
