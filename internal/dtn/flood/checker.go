package flood

import (
	"bytes"
	"errors"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/protocol/message"
)

const (
	// A worker checks checkedTogether notices at most, which also bounds the turn in which they are stored.
	checkedTogether = 64
	mostCheckers    = 4
	// Past mostUnchecked from links, the loop checks for itself. That slows its reading, and so the senders.
	// A sibling keeps its own pace, and after a restart has several notices to give for each site.
	mostUnchecked = 8192
	// earlyBytes bounds the notices that are kept in case their key comes.
	earlyBytes = 1 << 20
	// It does so too for a part of over largestPart bytes, which bounds the memory of those that wait.
	largestPart = 8 << 10
)

// Checker takes in notices as Flood.Receive does. On a wide fleet's ground it has workers
// verify their signatures, which would otherwise be a fifth of the loop's work.
type Checker struct {
	flood *Flood
	// waiting have no worker yet. batches have or had one, oldest first, and end in that order.
	waiting []*arrival
	batches []*checkBatch
	// fromLinks counts those of waiting.
	fromLinks int
	// latest has each slot's last notice that is being verified. A follower gets most twice.
	latest map[message.Slot]*arrival
	// early did not verify, oldest first, and have earlySize bytes.
	early     []*arrival
	earlySize int
}

// arrival is a notice that has been read, and not yet taken in.
type arrival struct {
	held *Notice
	via  *fleet.Site
	done func(error)
	// answer is set for a part of a file, or a parcel of a logbook.
	answer func(accept bool)
	// repeat is set if the same bytes are ahead of it. verified is the worker's verdict.
	repeat, verified bool
}

type checkBatch struct {
	arrivals []*arrival
	// charters is the Flood's count as it began.
	charters uint64
	checked  bool
}

// NewChecker serves a flood.
func NewChecker(f *Flood) *Checker {
	return &Checker{flood: f, latest: map[message.Slot]*arrival{}}
}

// Receive calls done, now or later, with the error that Flood.Receive would give.
func (c *Checker) Receive(signed []byte, via *fleet.Site, done func(error)) {
	c.ReceivePart(signed, via, nil, done)
}

// ReceivePart is the same for Flood.ReceivePart.
func (c *Checker) ReceivePart(signed []byte, via *fleet.Site, answer func(accept bool), done func(error)) {
	f := c.flood
	opened, signed, err := message.Admit(signed)
	if err != nil {
		done(err)
		return
	}
	a := &arrival{held: &Notice{Notice: opened, Signed: signed}, via: via, done: done, answer: answer}
	wide := f.fleet.Self == f.fleet.Ground && len(f.fleet.Sites) > f.fleet.Bounds.Crowded
	full := via != nil && c.fromLinks >= mostUnchecked
	if known := f.held(opened.Slot); !wide || full || answer != nil && len(signed) > largestPart || known != nil && bytes.Equal(known.Signed, signed) {
		c.finish(a, false)
		return
	}
	ahead := c.latest[opened.Slot]
	a.repeat = ahead != nil && bytes.Equal(ahead.held.Signed, signed)
	c.waiting, c.latest[opened.Slot] = append(c.waiting, a), a
	if via != nil {
		c.fromLinks++
	}
	c.dispatch()
}

// dispatch takes a further worker only for a full batch, so that a trickle is checked together too.
func (c *Checker) dispatch() {
	for len(c.batches) == 0 && len(c.waiting) > 0 || len(c.batches) < mostCheckers && len(c.waiting) >= checkedTogether {
		count, trust := min(len(c.waiting), checkedTogether), c.flood.config.Trust
		batch := &checkBatch{arrivals: c.waiting[:count:count], charters: c.flood.charters}
		c.waiting, c.batches = c.waiting[count:], append(c.batches, batch)
		for _, a := range batch.arrivals {
			if a.via != nil {
				c.fromLinks--
			}
		}
		c.flood.loop.Go(func() {
			for _, a := range batch.arrivals {
				if !a.repeat {
					_, err := message.Verify(a.held.Signed, trust)
					a.verified = err == nil
				}
			}
		}, func() {
			batch.checked = true
			c.advance()
		})
	}
}

func (c *Checker) advance() {
	for len(c.batches) > 0 && c.batches[0].checked {
		batch := c.batches[0]
		c.batches[0], c.batches = nil, c.batches[1:]
		for _, a := range batch.arrivals {
			if c.latest[a.held.Slot] == a {
				delete(c.latest, a.held.Slot)
			}
			// A new charter may have replaced the key that the worker used.
			c.finish(a, a.verified && batch.charters == c.flood.charters)
		}
		clear(batch.arrivals)
	}
	c.dispatch()
}

var errRetired = errors.New("the neighbour has left the fleet")

func (c *Checker) finish(a *arrival, verified bool) {
	if a.via != nil && c.flood.fleet.Sites[a.via.Node] != a.via {
		a.done(errRetired)
		return
	}
	var err error
	switch {
	case a.answer == nil:
		_, err = c.flood.take(a.held, a.via, verified)
	case verified:
		err = takePart(c.flood, a.held.Notice, a.held.Signed, a.via, a.answer)
	default:
		err = c.flood.ReceivePart(a.held.Signed, a.via, a.answer)
	}
	if a.answer == nil && errors.Is(err, message.ErrUnverified) {
		c.keepEarly(a)
	}
	a.done(err)
}

// keepEarly is for a notice that may have overtaken the news of its key. Its sender would not repeat it until its answer was overdue.
func (c *Checker) keepEarly(a *arrival) {
	size := len(a.held.Signed)
	if size > earlyBytes {
		return
	}
	c.early, c.earlySize = append(c.early, &arrival{held: a.held, via: a.via, done: func(error) {}}), c.earlySize+size
	for c.earlySize > earlyBytes {
		c.earlySize -= len(c.early[0].held.Signed)
		c.early[0], c.early = nil, c.early[1:]
	}
}

// Retry is for when a key has changed. It takes in the notices that came ahead of that.
func (c *Checker) Retry() {
	early := c.early
	c.early, c.earlySize = nil, 0
	for _, a := range early {
		c.Receive(a.held.Signed, a.via, a.done)
	}
}
