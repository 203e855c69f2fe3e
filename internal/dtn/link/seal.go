package link

import (
	"crypto/cipher"
	"slices"
)

type nonce [12]byte

func (n *nonce) of(incarnation, sequence uint64) []byte {
	return append(appendIncarnation(n[:0], incarnation),
		byte(sequence>>32), byte(sequence>>24), byte(sequence>>16), byte(sequence>>8), byte(sequence))
}

// Keyed is a run with its key. A run of symbols may be sealed off the loop.
type Keyed struct {
	run *Run
	key cipher.AEAD
}

// Key gives the zero Keyed, which has no datagrams, if there is no key for the run's receiver.
func (c *Codec) Key(run *Run) Keyed {
	keys := c.pair(run.To)
	if keys == nil {
		return Keyed{}
	}
	for _, l := range run.lanes {
		l.whole.cut(l.shape)
	}
	return Keyed{run, keys.out}
}

// Seal returns a run's datagrams, which the caller owns.
func (c *Codec) Seal(run *Run) [][]byte { return new(Sealer).Seal(c.Key(run), 0, run.Count) }

// Sealer makes datagrams in one buffer, which stays in the processor's cache.
type Sealer struct {
	nonce     nonce
	buffer    []byte
	datagrams [][]byte
}

// Seal returns up to so many of a run's datagrams, from first on. They lie end to end, and last until the next call.
func (s *Sealer) Seal(k Keyed, first, most int) [][]byte {
	run := k.run
	if run == nil {
		return nil
	}
	s.buffer, s.datagrams = slices.Grow(s.buffer[:0], int(min(run.Bytes(run.Count), int64(most)*MTU))), s.datagrams[:0]
	for i := first; i < min(first+most, run.Count); i++ {
		start := len(s.buffer)
		s.buffer = run.appendClear(s.buffer, i)
		body := len(s.buffer)
		s.buffer = slices.Grow(run.appendBody(s.buffer, i), tagSize)
		k.key.Seal(s.buffer[body:body], s.nonce.of(run.incarnation, run.sequence+uint64(i)), s.buffer[body:], s.buffer[start:body])
		s.buffer = s.buffer[:len(s.buffer)+tagSize]
		s.datagrams = append(s.datagrams, s.buffer[start:])
	}
	return s.datagrams
}
