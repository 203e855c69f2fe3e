package link

import (
	"math"
	"time"
)

// Some links are dead for much of each window, in stretches far longer than a
// fade and shorter than a block. No block would ever arrive whole, so the
// receiver measures the share of time that is alive, and blocks are sent often
// enough for that share to hold them.
const (
	// dropout is the shortest pause in a busy stream that is not just loss.
	dropout = 5 * time.Second
	// It takes manyDropouts, which leave less than choppyShare alive, to count.
	manyDropouts, choppyShare = 4, 0.8
	// The counts are halved after dropoutCount datagrams, and forgotten after dropoutMemory.
	dropoutCount, dropoutMemory = 100_000, 48 * time.Hour
	// outlastTime is what a repeat is spread over.
	outlastTime = 2 * time.Minute
	// On a link with less than promptDelay, failures are put down to a busy computer for busyFor.
	promptDelay, busyFor = time.Second, 30 * time.Second
	// maxCopies bounds how often a symbol is sent in one pass.
	maxCopies, maxDoublings = 64, 4
)

// dropoutMeter is a receiver's count of them.
type dropoutMeter struct {
	dropouts, dead, alive float64
	latest                time.Duration
}

func (m *dropoutMeter) count(heard int, skipped uint64, pause, now time.Duration) {
	if now-m.latest > dropoutMemory {
		*m = dropoutMeter{latest: now}
	}
	if skipped > outageGap && pause < maxProbe {
		m.dropouts, m.dead, m.latest = m.dropouts+1, m.dead+float64(skipped), now
	}
	m.alive += float64(heard)
	if m.alive+m.dead > dropoutCount {
		m.dropouts, m.dead, m.alive = m.dropouts/2, m.dead/2, m.alive/2
	}
}

// share is the part of the time that is alive, in 256ths, or 0 if that is most of it.
func (m *dropoutMeter) share(now time.Duration) uint8 {
	share := m.alive / (m.alive + m.dead)
	if m.dropouts < manyDropouts || share > choppyShare || now-m.latest > dropoutMemory {
		return 0
	}
	return uint8(max(256*share, 1))
}

// alive is the share of the time in which the way there carries a block of so
// many symbols. A way that carries only small ones is never measured, so for
// those it is taken to be as bad as the way back.
func (p *peer) alive(symbols int) float64 {
	share := p.aliveThere
	if share == 0 && symbols <= spacedSources {
		share = p.receiver.dropouts.share(p.loop.Elapsed())
	}
	if share == 0 || p.repair != Adaptive || p.flow != nil {
		return 1
	}
	return float64(share) / 256
}

func (p *peer) choppy() bool { return p.alive(maxSources) < 1 }

// outlast adds to a block's pending symbols, so that as many as it needs will
// probably fall in the time that is alive. Each repeat that has been in vain
// halves that time, and doubles how long the next is spread over.
func (s *sender) outlast(b *block, needs symbolSet) {
	doublings := min(b.vain, maxDoublings)
	alive := min(s.alive(needs.count()), 1/float64(int(1)<<doublings)) * (1 - s.channel.loss())
	// rounds is how often a set must be sent for a share of it to arrive.
	rounds := func(share float64) int { return min(int(math.Ceil(math.Log1p(-share)/math.Log1p(-alive))), maxCopies) }
	const spare = 1.4
	enough := int(spare * float64(needs.count()) / alive)
	switch {
	case needs.count() <= spacedSources:
		b.missing, b.copies = needs, rounds(0.95)
		b.pending = b.pending.with(needs)
	case b.shape.sources+b.parity+enough-needs.count() <= codeLength:
		b.addParity(enough - needs.count())
	default:
		b.missing, b.copies = symbolRange(0, codeLength), rounds(min(spare*float64(needs.count())/float64(codeLength-b.shape.sources+needs.count()), 0.95))-1
		b.addParity(codeLength)
		if b.pass == repeatPass {
			b.pending = b.missing
		}
	}
	if b.pass == repeatPass || b.gap > 0 {
		// It may be alone on the link, and must not fit into one dropout.
		symbols := time.Duration(b.pending.count() + b.copies*b.missing.count())
		b.gap = max(b.gap, int(outlastTime<<doublings/max(symbols, 1)/s.slot()), 1)
	}
}

// mayBeBusy reports whether tries that have failed since some time say nothing of dropouts yet. Where answers
// come at once, a busy computer drops several in a row, and spreading the next over minutes would idle the link.
func mayBeBusy(s *sender, since time.Duration) bool {
	return s.window.Delay < promptDelay && s.loop.Elapsed()-since < busyFor && s.converses(s.Now())
}

// backOff pauses for a random time if answers keep saying that nothing arrived. An
// answer comes at the same place after each dropout, and so would each new try.
func (s *sender) backOff(lost bool) {
	if !lost || !s.sending() || s.flow != nil || s.window.Delay > shortDelay {
		return
	}
	if s.misses == 0 {
		s.missingSince = s.loop.Elapsed()
	}
	s.misses++
	if s.misses > manyDropouts && !mayBeBusy(s, s.missingSince) {
		s.free = max(s.free, s.loop.Elapsed()+time.Duration(s.loop.Rand().Float64()*float64(outlastTime/2)))
	}
}
