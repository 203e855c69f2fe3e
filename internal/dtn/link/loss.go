package link

import (
	"math"
	"sync"
)

const (
	// denseTrain is how many datagrams must have gone without a pause before a
	// gap among them shows how long a fade lasts.
	denseTrain = 64
	// outageGap is the longest gap that counts as loss. No code would bridge a
	// longer one, so it must not raise the repair sent in fair weather.
	outageGap = 160
	// meterMemory is how many datagrams pass before the counts are halved.
	meterMemory = 200_000
)

func (r *Run) dense(i int) bool { return r.train+i >= denseTrain }

// meter measures a link's loss at its receiver.
type meter struct {
	datagrams            float64
	lost, gaps           float64
	denseLost, denseGaps float64
}

func (m *meter) arrived(n int) {
	m.datagrams += float64(n)
	if m.datagrams > meterMemory {
		*m = meter{m.datagrams / 2, m.lost / 2, m.gaps / 2, m.denseLost / 2, m.denseGaps / 2}
	}
}

// count adds lost datagrams and the gaps that they make, or takes them back.
func (m *meter) count(lost, gaps float64, dense bool) {
	m.datagrams += lost
	m.lost, m.gaps = max(m.lost+lost, 0), max(m.gaps+gaps, 0)
	if dense {
		m.denseLost, m.denseGaps = max(m.denseLost+lost, 0), max(m.denseGaps+gaps, 0)
	}
}

// estimate errs on the bad side, by less as the evidence grows. With none, it
// is 3% loss in bursts of 10.
func (m *meter) estimate() channel {
	loss := (m.lost + 9) / (m.datagrams + 600) * (1 + 1.4/math.Sqrt(m.gaps+2))
	burst := (m.denseLost + 26) / (m.denseGaps + 4) * (1 + 0.8/math.Sqrt(m.denseGaps+4))
	return channelOf(loss, burst)
}

// channel is a Gilbert model of a link, rounded up to fit two bytes.
type channel struct {
	level uint8 // the loss is 2^(-level/8)
	burst uint8 // the mean length of a fade, in full datagrams
}

func channelOf(loss, burst float64) channel {
	return channel{
		level: uint8(min(max(-8*math.Log2(loss), 4), 120)),
		burst: uint8(min(max(math.Ceil(burst), 1), 64)),
	}
}

func (c channel) loss() float64 { return math.Exp2(-float64(c.level) / 8) }

// worse is the weather that idle repair prepares for.
func (c channel) worse() channel { return channelOf(2*c.loss()+0.01, 1.5*float64(c.burst)) }

const (
	// residual is the chance of losing a block that sized repair aims for. On a
	// long link that costs a window, and a large release is thousands of blocks.
	residual = 1e-5
	// soonResidual replaces it where a lost block costs only minutes.
	soonResidual = 1e-2
	// copyResidual is the same for a block of one datagram, which stands alone
	// and whose every parity symbol is a whole copy.
	copyResidual = 1e-4
	// backResidual replaces that on a short link's way back, which has the status budget.
	// So few datagrams measure it that its loss is taken for two or three times the truth.
	backResidual = 1e-3
)

// parityTables remembers how much parity each size of block needs, by parityKey.
type parityTables struct{ sync.Map }

// parities follow from their keys alone, so all of a simulation's nodes share them.
var parities parityTables

type parityKey struct {
	channel    channel
	spacing    int
	soon, back bool
}

// need is the parity for a block whose symbols leave spacing datagrams apart.
// It may be more than the code has.
func (t *parityTables) need(c channel, sources, spacing int, soon, back bool) int {
	key := parityKey{c, min(max(spacing, 1), 8*int(c.burst)), soon, back}
	table, known := t.Load(key)
	if !known {
		table, _ = t.LoadOrStore(key, key.table())
	}
	return int(table.(*[codeLength]uint8)[sources])
}

// table follows the exact distribution of the losses among n symbols.
func (k parityKey) table() *[codeLength]uint8 {
	loss := k.channel.loss()
	memory := math.Pow(max(1-1/(float64(k.channel.burst)*(1-loss)), 0), float64(k.spacing))
	fades, staysFaded := loss*(1-memory), loss+(1-loss)*memory

	// The chance of each count of losses, by whether the last symbol arrived.
	var good, bad [codeLength + 1]float64
	good[0], bad[0] = 1-loss, loss
	table, covered := new([codeLength]uint8), 0
	for n := 1; n <= codeLength; n++ {
		worst, tail, aim := n, 0.0, residual
		switch {
		case covered == 0 && k.back:
			aim = backResidual
		case covered == 0:
			aim = copyResidual
		case k.soon:
			aim = soonResidual
		}
		for lost := n; lost >= 0; lost-- {
			good[lost], bad[lost] = good[lost]*(1-fades)+bad[lost]*(1-staysFaded), 0
			if lost > 0 {
				bad[lost] = good[lost-1]*fades + bad[lost-1]*staysFaded
			}
			tail += good[lost] + bad[lost]
			if tail <= aim {
				worst = lost - 1
			}
		}
		for ; covered < min(n-worst, codeLength-1); covered++ {
			table[covered+1] = uint8(n - covered - 1)
		}
	}
	for sources := covered + 1; sources < codeLength; sources++ {
		table[sources] = codeLength - 1
	}
	return table
}
