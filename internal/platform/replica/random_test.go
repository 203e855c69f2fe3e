package replica_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/replica"
)

var seeds = flag.Uint64("seeds", 40, "how many random schedules to play")

// swap writes a value and returns the old one. With no value, it is a read.
type swap struct{ key, value string }

var registerModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		byKey := map[string][]porcupine.Operation{}
		for _, op := range history {
			in, _ := op.Input.(swap)
			byKey[in.key] = append(byKey[in.key], op)
		}
		for _, part := range byKey {
			parts = append(parts, part)
		}
		return parts
	},
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		legal := output == nil || output == state
		if in, _ := input.(swap); in.value != "" {
			return legal, in.value
		}
		return legal, state
	},
}

// schedule is a site under drawn clients and faults.
type schedule struct {
	*site
	random  *rand.Rand
	history []porcupine.Operation
	writes  int
	old     [3][]world.Snapshot
	// lost is the member whose disk is old or empty, until it has caught up.
	lost    *member
	leaders map[[2]uint64]int
}

// request sends a read or a write to any replica. Events count as the clock.
func (s *schedule) request() { s.requestOf(s.members[s.random.IntN(3)]) }

func (s *schedule) requestOf(m *member) {
	if m.Process() == nil {
		return
	}
	m.Process().Post(func() {
		in := swap{key: fmt.Sprint("k", s.random.IntN(8))}
		op := porcupine.Operation{Input: in, Call: int64(s.Events())}
		if s.random.IntN(3) == 0 {
			m.Barrier(func(err error) {
				if op.Output, op.Return = m.get(in.key), int64(s.Events()); err == nil {
					s.history = append(s.history, op)
				}
			})
			return
		}
		s.writes++
		in.value = fmt.Sprint(s.writes)
		op.Input, op.Return = in, math.MaxInt64
		at := len(s.history)
		s.history = append(s.history, op)
		m.Propose(tag, []byte(in.key+"="+in.value), func(old any, err error) {
			if err == nil {
				s.history[at].Output, s.history[at].Return = old, int64(s.Events())
			} else if errors.Is(err, replica.ErrUnavailable) {
				s.history[at].Input = swap{key: in.key} // its value must never be seen
			}
		})
	})
}

// fault does or undoes something. Faults overlap freely, except disk losses.
func (s *schedule) fault() {
	index := s.random.IntN(3)
	if leader := s.leading(); leader != nil && s.random.IntN(3) == 0 {
		index = leader.Status().Leader
	}
	m, other := s.members[index], s.members[(index+1+s.random.IntN(2))%3]
	undo := func(f func()) { s.After(s.pause(), f) }
	switch s.random.IntN(11) {
	case 0:
		m.Kill()
		undo(m.start)
	case 1:
		m.PowerOff()
		undo(m.start)
	case 2:
		for _, m := range s.members {
			m.PowerOff()
			undo(m.start)
		}
	case 3:
		m.Pause()
		undo(m.Resume)
	case 4:
		m.Partition()
		undo(m.Heal)
	case 5:
		world.Cut(m.Host, other.Host)
		undo(func() { world.Mend(m.Host, other.Host) })
	case 6:
		m.Disk().SetFull(true)
		undo(func() { m.Disk().SetFull(false) })
	case 7:
		if m.Process() != nil && s.random.IntN(8) == 0 {
			for i := range 1100 { // enough to compact the log
				m.Propose(tag, fmt.Appendf(nil, "bulk%d=%d", i%50, s.writes), nil)
			}
		}
	default:
		if s.lost != nil {
			return
		}
		s.lost = m
		if n := s.random.IntN(len(s.old[index]) + 2); n < len(s.old[index]) {
			m.Disk().Restore(s.old[index][n])
		} else if m.Disk().Wipe(); s.random.IntN(2) == 0 {
			m.prepare = replica.Init
		}
		undo(m.start)
	}
}

// pause is from 1 ms to 4 s, and as likely to be on any scale between.
func (s *schedule) pause() time.Duration {
	return time.Duration(float64(time.Millisecond) * math.Exp2(12*s.random.Float64()))
}

// watch runs after every event.
func (s *schedule) watch() bool {
	for index, m := range s.members {
		if m.Process() == nil {
			continue
		}
		status := m.Status()
		if m == s.lost && status.Phase == replica.Running {
			s.lost = nil
		}
		if term := [2]uint64{status.Epoch, status.Term}; status.Leading {
			if earlier, ok := s.leaders[term]; ok && earlier != index {
				s.t.Fatalf("term %v had leaders %d and %d", term, earlier, index)
			}
			s.leaders[term] = index
		}
	}
	return false
}

func (s *schedule) strike(faults int) {
	for range faults {
		s.fault()
		wait := s.pause()
		for range 1 + s.random.IntN(12) {
			s.After(time.Duration(s.random.Int64N(int64(wait))), s.request)
		}
		s.RunUntil(wait, s.watch)
		index := s.random.IntN(3)
		s.old[index] = append(s.old[index], s.members[index].Disk().Snapshot())
	}
}

func (s *schedule) play() {
	s.strike(40)
	s.converge()
	for range 60 {
		s.request()
	}
	s.converge()
}

func newSchedule(t *testing.T, seed uint64) *schedule {
	s := &schedule{site: runningSite(t, seed), leaders: map[[2]uint64]int{}}
	s.random = s.NewRand("schedule")
	return s
}

// observed drops the unanswered writes whose values nobody saw. Such a write
// could always be placed last, and leaving it out keeps the search small.
func observed(history []porcupine.Operation) (kept []porcupine.Operation) {
	seen := map[any]bool{}
	for _, op := range history {
		seen[op.Output] = true
	}
	for _, op := range history {
		if in, _ := op.Input.(swap); op.Output != nil || in.value != "" && seen[in.value] {
			kept = append(kept, op)
		}
	}
	return kept
}

func TestRandomSchedulesAreLinearizable(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSchedule(t, seed)
			s.play()
			history := observed(s.history)
			if len(history) < 60 {
				t.Fatalf("only %d requests were answered", len(history))
			}
			if !porcupine.CheckOperations(registerModel, history) {
				t.Fatal("the history is not linearizable")
			}
		})
	}
}

func TestOneSeedGivesOneHistory(t *testing.T) {
	t.Parallel()
	first, second := newSchedule(t, 1), newSchedule(t, 1)
	first.play()
	second.play()
	if fmt.Sprint(first.history) != fmt.Sprint(second.history) {
		t.Fatal("the histories differ")
	}
}

// Reforms are asked for at drawn moments, needed or not. What they may lose is
// not checked. That an epoch has one history, and that the group recovers, is.
func TestRandomReformsKeepOneHistoryAnEpoch(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSchedule(t, seed)
			epoch := uint64(replica.FirstEpoch)
			reform := func(m *member) {
				if epoch++; m.Process() != nil {
					_ = m.Reform(epoch, nil) // it may be alone
				}
			}
			for range 5 {
				s.strike(8)
				reform(s.members[s.random.IntN(3)])
			}
			if s.Run(time.Minute); s.leading() == nil {
				reform(s.members[0])
			}
			s.converge()
		})
	}
}
