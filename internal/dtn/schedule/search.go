package schedule

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// Rank is blind to windows: a job may miss one by a piece, behind others that had
// hours to spare. So when a job is a window later than it would be alone, a search
// moves late jobs up and large ones back, books each order in full, and keeps what
// lowers the weighted waiting.

const (
	// searchGap is how long a search's result stands, unless urgent work comes. It is
	// longer with many patches.
	searchGap = time.Minute
	// A search books at most mostTries orders. With many patches it tries fewer, so
	// that it books about searchWork of them.
	mostTries, searchWork = 20, 20_000
	// mostMoves bounds what is remembered between searches.
	mostMoves = 64
	// A move up divides a job's score by shortMove or, if that is of no use, by longMove.
	shortMove, longMove = 16, 1024

	// windowGap is how much later an arrival must be to count as another window's.
	windowGap = 1800.0
	// leastGain, in weighted seconds, keeps the order from changing for nothing.
	leastGain = 600
	// searchReach is how far off an arrival may be for the search to work on it.
	searchReach = 24 * 3600.0
	// horizon stands for the arrival of a job that has no route.
	horizon = 3 * 24 * 3600.0

	// A job that ends just as a contact does is charged missCost. The charge falls by
	// a factor of e for each marginTime, plus marginShare of the contact, to spare.
	missCost, marginTime, marginShare = 2 * 3600.0, 30.0, 0.05
)

// Order is what the latest search found. The zero Order is plain rank.
type Order struct {
	moves []move
	// made is when, and urgent sums up the urgent jobs that there were.
	made   time.Time
	urgent int64
	rounds uint64
}

// Expired is the same order, to be searched from again at once.
func (o Order) Expired() Order {
	o.made = time.Time{}
	return o
}

// move takes an app's jobs up to one towards the front, or those from one on to the back.
type move struct {
	// cluster is 0 for all, which may share the bytes.
	cluster contact.Node
	app     string
	// since names the job, since each shipment makes its jobs anew.
	since time.Time
	// up divides their scores. It is zero for a move to the back.
	up float64
}

func (m move) takes(j *ranked) bool {
	if m.app != j.App || m.cluster != 0 && m.cluster != j.Cluster.Node {
		return false
	}
	return j.Since.Equal(m.since) || j.Since.After(m.since) == (m.up == 0)
}

// arrange applies moves, in turn, to ranked jobs.
func arrange(jobs []*ranked, moves []move) []*ranked {
	if len(moves) == 0 {
		return jobs
	}
	places := make(map[*ranked]place, len(jobs))
	for _, j := range jobs {
		p := place{int(tier(j.Priority)), j.score}
		for i, m := range moves {
			switch {
			case !m.takes(j):
			case m.up == 0:
				p.tier = int(message.Bulk) + i
			default:
				p = place{int(message.Urgent), p.score / m.up}
			}
		}
		// After a rollback an app's jobs are not in order of age, and a move may take only some.
		if earlier, ok := places[j.before]; ok && earlier.compare(p) > 0 {
			p = earlier
		}
		places[j] = p
	}
	return slices.SortedStableFunc(slices.Values(jobs), func(a, b *ranked) int { return places[a].compare(places[b]) })
}

type place struct {
	tier  int
	score float64
}

func (p place) compare(other place) int {
	return cmp.Or(cmp.Compare(p.tier, other.tier), cmp.Compare(p.score, other.score))
}

// trial is one order, booked.
type trial struct {
	moves []move
	// ends is when each job is of use, with the charge for its risk.
	ends map[*ranked]float64
	// cost is the weighted waiting.
	cost float64
	// busy is set if an open contact has enough booked for the order to matter.
	busy bool
}

func (in *Input) try(jobs []*ranked, moves []move) trial {
	t, b := trial{moves: moves, ends: make(map[*ranked]float64, len(jobs))}, in.newBooking(len(jobs), false)
	b.yields, b.trial = true, true
	b.bookAll(arrange(jobs, moves))
	t.busy = slices.ContainsFunc(b.open, func(l *edge) bool { return float64(sizeOf(b.parcels[l.to.Site])) > l.open.rate*marginTime })
	var end func(j *ranked) float64
	end = func(j *ranked) float64 {
		at, known := t.ends[j]
		if j != nil && !known {
			at = end(j.before)
			if j.bytes > 0 {
				result := b.outcomes[j.Job]
				at = max(at, min(result.arrives, horizon)+result.risk*missCost)
			}
			t.ends[j] = at
		}
		return at
	}
	for _, j := range jobs {
		t.cost += j.worth * end(j)
	}
	return t
}

// risk is 1 for a lot that leaves just as its contact ends.
func (b *Booking) risk(s *window, left float64) float64 {
	end := b.at(s.contact.End)
	if end <= 0 {
		return 0 // no order can change it now
	}
	length := min(end-max(0, b.at(s.contact.Start)), 2*3600)
	return math.Exp(-max(0, end-left) / (marginTime + marginShare*length))
}

// alone is when each job would end if its app had the region to itself.
func (in *Input) alone(jobs []*ranked) map[*ranked]float64 {
	b, ends, next := in.newBooking(len(jobs), false), make(map[*ranked]float64, len(jobs)), map[*ranked]*ranked{}
	for _, j := range jobs {
		next[j.before] = j
	}
	for _, first := range jobs {
		if first.before == nil {
			b.rehearsing(func() {
				for j, result := first, (outcome{}); j != nil; j = next[j] {
					b.bookJob(j, j.lacking, &result)
					ends[j] = min(result.arrives, horizon)
				}
			})
		}
	}
	return ends
}

// orderSearch is the state of one search.
type orderSearch struct {
	in         *Input
	jobs       []*ranked
	alone      map[*ranked]float64
	rank, best trial
	refused    map[move]bool
	random     *rand.Rand
}

// improve starts from the last order, and returns it as it is if that is recent.
func (in *Input) improve(jobs []*ranked) Order {
	order, patches := Order{made: in.Now, rounds: in.Order.rounds + 1}, 1
	for _, j := range jobs {
		patches += len(j.Patches)
		if j.urgent {
			order.urgent += j.Since.Unix()
		}
	}
	if in.Now.Sub(in.Order.made).Abs() < searchGap*time.Duration(1+patches/500) && order.urgent == in.Order.urgent {
		return in.Order
	}
	tries := min(mostTries, searchWork/patches)
	if len(jobs) < 2 || tries < 2 {
		return order
	}
	rank := in.try(jobs, nil)
	if !rank.busy {
		return order
	}
	s := orderSearch{
		in: in, jobs: jobs, alone: in.alone(jobs), rank: rank,
		refused: map[move]bool{}, random: rand.New(rand.NewPCG(order.rounds, uint64(len(jobs)))),
	}
	s.best = s.rank
	kept := slices.DeleteFunc(slices.Clone(in.Order.moves), func(m move) bool { return !slices.ContainsFunc(jobs, m.takes) })
	if len(kept) > 0 && s.anyLate() {
		s.consider(kept)
	}
	for ; tries > 0 && len(s.best.moves) < mostMoves && s.anyLate(); tries-- {
		m, ok := s.drawUp()
		if !ok || tries%3 == 0 {
			m, ok = s.drawBack()
		}
		if ok && (!s.consider(append(slices.Clip(s.best.moves), m)) || m.up == 0) {
			s.refused[m] = true
		}
	}
	order.moves = s.best.moves
	return order
}

// consider keeps an order that is better, unless it costs an urgent job its window.
func (s *orderSearch) consider(moves []move) bool {
	t := s.in.try(s.jobs, moves)
	harms := func(j *ranked) bool { return j.urgent && t.ends[j] > s.rank.ends[j]+windowGap }
	if t.cost > s.best.cost-leastGain || slices.ContainsFunc(s.jobs, harms) {
		return false
	}
	s.best = t
	return true
}

// lost is the weighted waiting that other apps cost a job.
func (s *orderSearch) lost(j *ranked) float64 {
	if s.alone[j] > searchReach {
		return 0
	}
	return j.worth * max(0, s.best.ends[j]-s.alone[j]-windowGap)
}

func (s *orderSearch) anyLate() bool {
	return slices.ContainsFunc(s.jobs, func(j *ranked) bool { return s.lost(j) > 0 })
}

// drawUp favours the jobs that lose most and are smallest.
func (s *orderSearch) drawUp() (move, bool) {
	return s.draw(func(offer func(move, float64)) {
		for _, j := range s.jobs {
			lost := s.lost(j)
			for earlier := j.before; lost > 0 && earlier != nil && s.lost(earlier) > 0; earlier = earlier.before {
				lost += s.lost(earlier)
			}
			m := move{j.Cluster.Node, j.App, j.Since, shortMove}
			if s.refused[m] {
				m.up = longMove
			}
			offer(m, lost/math.Sqrt(float64(j.remaining+message.PieceSize)))
		}
	})
}

// drawBack favours the largest jobs.
func (s *orderSearch) drawBack() (move, bool) {
	return s.draw(func(offer func(move, float64)) {
		for _, j := range s.jobs {
			odds := math.Pow(float64(j.bytes), 1.5)
			offer(move{j.Cluster.Node, j.App, j.Since, 0}, odds)
			if j.bytes > 0 && len(j.Patches[0].Wanted) > 1 {
				offer(move{0, j.App, j.Since, 0}, odds)
			}
		}
	})
}

// draw picks one of the moves offered, by their odds.
func (s *orderSearch) draw(each func(offer func(move, float64))) (drawn move, ok bool) {
	total := 0.0
	each(func(m move, odds float64) {
		if odds > 0 && !s.refused[m] {
			total += odds
			if s.random.Float64()*total < odds {
				drawn = m
			}
		}
	})
	return drawn, total > 0
}
