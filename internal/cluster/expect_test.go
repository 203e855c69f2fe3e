package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

func (r *fakeRuntime) Precheck(string, digest.Sum) { r.prechecked = append(r.prechecked, r.site.Now()) }

func (m *member) Expect(release digest.Sum, _ lan.Peer) { m.expected = append(m.expected, release) }

func TestEachMachineChecksItsFilesDuringTheTurnBeforeItsOwn(t *testing.T) {
	t.Parallel()
	const replicas = 6
	s, first, next := newSite(t, 1, replicas), unhooked(intent(1, "a")), unhooked(intent(2, "b"))
	first.Spec.Replicas, next.Spec.Replicas = replicas, replicas
	s.install(first)
	s.install(next)
	turns := s.instances(web)
	slices.SortFunc(turns, func(a, b *program) int { return int(a.began - b.began) })
	// The first two are told as their fetches end, in no set order.
	for i := 2; i < replicas; i++ {
		told := s.machines[turns[i].machine].prechecked
		if len(told) != 1 || told[0] > turns[i-1].began || i > 2 && told[0] < turns[i-2].began {
			t.Errorf("turn %d: told at %v, and the turns before began at %v and %v", i, told, turns[i-2].began, turns[i-1].began)
		}
	}
}

func TestOnlyTheMachinesThatWillRunAReleaseSoonExpectIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 5)
	s.install(intent(1, "a"))
	staged, due := intent(2, "staged"), intent(3, "due")
	staged.NotBefore = s.leader().now() + 3600
	for _, next := range []message.Intent{staged, due} {
		s.send(next)
		s.leader().expect(next.Release.Short())
		s.Run(time.Second)
	}
	for index, m := range s.machines {
		var want []digest.Sum
		if slices.ContainsFunc(s.instances(web), func(p *program) bool { return p.machine == index }) {
			want = append(want, due.Release)
		}
		equal(t, fmt.Sprint("what machine ", index, " expects"), fmt.Sprint(m.expected), fmt.Sprint(want))
	}
}
