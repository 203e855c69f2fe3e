package exe

import (
	"slices"
	"sync/atomic"

	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/offheap"
)

// eachChange visits the fields that segments copy to data, the source and
// target together, with how far each says that its target moved.
func (m *Moves) eachChange(data []byte, segments []match.Segment, visit func(f *field, shift int32)) {
	targetWalk := offheap.NewWalk(m.Disk, data)
	for _, s := range segments {
		if s.From >= m.size {
			continue
		}
		own := s.At - s.From
		first, last := m.within(s.From, s.From+s.Len)
		walk, sourceWalk := offheap.NewWalk(m.Disk, m.fields[first:last]), offheap.NewWalk(m.Disk, data[s.From:][:s.Len])
		for i := first; i < last; i++ {
			walk.At(int(i - first))
			if f := &m.fields[i]; f.end() <= s.From+s.Len {
				sourceWalk.At(int(f.at) - s.From)
				targetWalk.At(int(f.at) + own)
				if change, ok := m.observe(f, m.data[f.at:], data[int(f.at)+own:]); ok {
					visit(f, change+m.origin(f, int32(own)))
				}
			}
		}
	}
}

// stripesOf divides segments into runs of about equal length, for as many goroutines. It does not depend on the cores.
func stripesOf(segments []match.Segment) (stripes [][]match.Segment) {
	const most, least = 16, 4 << 20
	total := 0
	for _, s := range segments {
		total += s.Len
	}
	for share := max(total/most, least); len(segments) > 0; {
		n := 0
		for length := 0; n < len(segments) && length < share; n++ {
			length += segments[n].Len
		}
		stripes, segments = append(stripes, segments[:n]), segments[n:]
	}
	return stripes
}

// Learn finds, and applies, the corrections that are worth their bytes.
func (m *Moves) Learn(data []byte, segments []match.Segment) Corrections {
	c := Corrections{Drifts: m.learnDrifts(data, segments)}
	m.Correct(c)
	c.Overrides = m.learnOverrides(data, segments)
	m.Correct(Corrections{Overrides: c.Overrides})
	return c
}

// learnDrifts gives each anchor the drift that most of its fields agree on (Boyer and Moore's vote).
func (m *Moves) learnDrifts(data []byte, segments []match.Segment) []int32 {
	stripes := stripesOf(segments)
	votes := make([][]vote, len(stripes))
	offheap.Each(len(stripes), func(i int) {
		own := make([]vote, len(m.anchors))
		m.eachChange(data, stripes[i], func(f *field, shift int32) { own[f.anchor].add(vote{m.shifts[f.target] - shift, 1}) })
		votes[i] = own
	})
	drifts := make([]int32, len(m.anchors))
	for anchor := range drifts {
		var all vote
		for _, stripe := range votes {
			all.add(stripe[anchor])
		}
		drifts[anchor] = all.drift
	}
	for i, a := range m.anchors {
		if a.origin == ownPosition && a.bias == 0 {
			drifts[i] = 0
		}
	}
	return drifts
}

// vote is the drift that leads, and by how much.
type vote struct{ drift, lead int32 }

func (v *vote) add(other vote) {
	switch {
	case v.drift == other.drift:
		v.lead += other.lead
	case v.lead >= other.lead:
		v.lead -= other.lead
	default:
		*v = vote{other.drift, other.lead - v.lead}
	}
}

// learnOverrides picks the runs of targets for which one shift predicts more
// fields than Follow does, by the Viterbi algorithm. Its states are the shifts.
func (m *Moves) learnOverrides(data []byte, segments []match.Segment) []Override {
	const gain, cost = 10, 15 // of a field predicted, and of an override
	agreeing := make([]int32, m.count)
	stripes := stripesOf(segments)
	dissents := make([][]uint64, len(stripes))
	offheap.Each(len(stripes), func(i int) {
		m.eachChange(data, stripes[i], func(f *field, shift int32) {
			if shift == m.shifts[f.target] {
				atomic.AddInt32(&agreeing[f.target], 1)
			} else {
				dissents[i] = append(dissents[i], uint64(f.target)<<32|uint64(uint32(shift)))
			}
		})
	})
	dissent := slices.Concat(dissents...)
	slices.Sort(dissent)

	type choice struct {
		Override
		previous *choice
	}
	type state struct {
		score int32
		first int32
		past  *choice
	}
	// Scores count the gain over Follow. harm[i] is what overriding all targets before i would lose.
	var best state
	open := map[int32]state{}
	var harm, passed int32
	crowded := 1 << 10
	for len(dissent) > 0 {
		target := int32(dissent[0] >> 32)
		for ; passed < target; passed++ {
			harm += gain * agreeing[passed]
			if s, ok := open[m.shifts[passed]]; ok && agreeing[passed] > 0 {
				s.score += gain * agreeing[passed]
				open[m.shifts[passed]] = s
			}
		}
		before := best
		for len(dissent) > 0 && int32(dissent[0]>>32) == target {
			shift, votes := int32(dissent[0]), 1
			for votes < len(dissent) && dissent[votes] == dissent[0] {
				votes++
			}
			dissent = dissent[votes:]
			s, ok := open[shift]
			if fresh := before.score - cost + harm; !ok || s.score < fresh {
				s = state{fresh, target, before.past}
			}
			s.score += gain * int32(votes)
			open[shift] = s
			if score := s.score - harm - gain*agreeing[target]; score > best.score {
				best = state{score: score, past: &choice{Override{s.first, target + 1 - s.first, shift}, s.past}}
			}
		}
		if len(open) > crowded {
			for shift, s := range open {
				if s.score < best.score-cost+harm {
					delete(open, shift)
				}
			}
			// Where few states are dropped, a sweep for each target would take quadratic time.
			crowded = max(1<<10, 2*len(open))
		}
	}
	var overrides []Override
	for c := best.past; c != nil; c = c.previous {
		overrides = append(overrides, c.Override)
	}
	slices.Reverse(overrides)
	return overrides
}
