package link

import "errors"

// Hear opens datagrams and hands them to a layer. It returns those that were new, in the
// place of the given ones. Its error is ErrForeign only if nothing worse was wrong with any.
func (c *Codec) Hear(l *Layer, datagrams [][]byte, how Arrival) (fresh [][]byte, failure error) {
	fresh, c.opened = datagrams[:0], c.opened[:0]
	for i, datagram := range datagrams {
		run, brief, err := c.open(datagram)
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
			c.latest[source{run.From, run.Bearer}], fresh = *run, append(fresh, datagram)
		}
	}
	return c.hearTrain(l, datagrams[len(datagrams)-c.train.Count:], how, fresh), failure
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
	if only.following = c.symbols; l.Hear(run, 0, run.Count, how) {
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
