package link

import (
	"crypto/cipher"
	"errors"

	"lodestar/internal/platform/cursor"
)

// Opened is a datagram's body, with the key and the nonce that opened it. It is zero if none did.
type Opened struct {
	key                   cipher.AEAD
	incarnation, sequence uint64
	body                  []byte
}

// OpenEarly may be called off the loop. It opens brief datagrams into some room, by what was last heard
// from their source. That is a guess, so Hear takes a body only if it would have used the same key and nonce.
func (c *Codec) OpenEarly(datagrams [][]byte, room []byte) []Opened {
	var last source
	var full leftOut
	var n nonce
	all := make([]Opened, len(datagrams))
	for i, datagram := range datagrams {
		in := cursor.Over(datagram)
		version := in.Fixed(1)
		if from := (source{readRoute(&in).From, readBearer(&in, version)}); from != last {
			c.sharing.Lock()
			last, full = from, c.latest[from]
			c.sharing.Unlock()
		}
		sequence := full.sequenceOf(in.Fixed(2))
		if version&briefMark == 0 || in.Failed() || full.key == nil {
			continue
		}
		if body, err := full.key.Open(room[:0], n.of(full.incarnation, sequence), in.Rest(), datagram[:len(datagram)-in.Len()]); err == nil {
			all[i], room = Opened{full.key, full.incarnation, sequence, body}, body[len(body):]
		}
	}
	return all
}

// Hear opens datagrams and hands them to a layer. It returns those that were new, in the
// place of the given ones. Its error is ErrForeign only if nothing worse was wrong with any.
// early is from OpenEarly, or nil.
func (c *Codec) Hear(l *Layer, datagrams [][]byte, early []Opened, how Arrival) (fresh [][]byte, failure error) {
	fresh, c.opened = datagrams[:0], c.opened[:0]
	for i, datagram := range datagrams {
		var opened Opened
		if early != nil {
			opened = early[i]
		}
		run, brief, err := c.open(datagram, opened)
		if err == nil && brief && c.train.leadsTo(run) {
			c.train.Count, c.symbols = c.train.Count+1, append(c.symbols, run.lanes[0].symbol)
			continue
		}
		switch fresh = c.hearTrain(l, datagrams[i-c.train.Count:i], how, fresh); {
		case err != nil:
			if failure == nil || errors.Is(failure, ErrForeign) {
				failure = err
			}
		case brief:
			lanes := append(c.train.lanes[:0], run.lanes[0])
			c.train, c.symbols = *run, c.symbols[:0]
			c.train.lanes = lanes
		case l.Hear(run, 0, 1, how):
			// A replay must not become what later brief datagrams are read by.
			c.remember(run)
			fresh = append(fresh, datagram)
		}
	}
	return c.hearTrain(l, datagrams[len(datagrams)-c.train.Count:], how, fresh), failure
}

func (c *Codec) remember(full *Run) {
	c.greeter.Heard(full.From)
	if keys := c.pairs[full.From]; keys != nil {
		c.sharing.Lock()
		defer c.sharing.Unlock()
		c.latest[source{full.From, full.Bearer}] = leftOut{full.incarnation, full.sequence, full.oldest, full.stamp, keys.in}
	}
}

// leadsTo reports whether a brief datagram is the next of this train's, with the next symbol of its block.
func (r *Run) leadsTo(next *Run) bool {
	if r.Count == 0 || next.From != r.From || next.Bearer != r.Bearer {
		return false
	}
	own, other := &r.lanes[0], &next.lanes[0]
	sameBlock := other.block == own.block && other.shape == own.shape
	return sameBlock && next.sequence == r.sequence+uint64(r.Count) && other.first == own.first+r.Count
}

// hearTrain hands the train over as one run, which costs the layer no more than one datagram.
func (c *Codec) hearTrain(l *Layer, datagrams [][]byte, how Arrival, fresh [][]byte) [][]byte {
	run := &c.train
	if run.Count == 0 {
		return fresh
	}
	defer func() { run.Count = 0 }()
	only := &run.lanes[0]
	only.following = c.symbols
	if l.Hear(run, 0, run.Count, how) {
		return append(fresh, datagrams...)
	}
	if run.Count == 1 {
		return fresh
	}
	// It is late, or in part a replay. Only single datagrams may fill a gap.
	run.Count, only.following = 1, nil
	for i, datagram := range datagrams {
		if i > 0 {
			run.sequence, only.first, only.symbol = run.sequence+1, only.first+1, c.symbols[i-1]
		}
		if l.Hear(run, 0, 1, how) {
			fresh = append(fresh, datagram)
		}
	}
	return fresh
}
