package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestRetiringWaitsOutTheGracePeriodOfAReplicaOrARun(t *testing.T) {
	t.Parallel()
	replica := intent(1, "a")
	replica.Spec.Stateful, replica.Spec.Replicas, replica.Spec.Hooks.BeforeRollout = true, 1, nil
	for _, in := range []message.Intent{replica, job(1, "*/10 * * * *", "HOOK=slow")} {
		s := newSite(t, 1, 4)
		in.Spec.Stop.Grace = spec.Duration(15 * time.Minute)
		s.install(in)
		old := s.busyMachine()
		old.unkillable = true
		elsewhere := func() (count int) {
			for _, m := range s.machines {
				count += len(m.programs) * oneIf(m != old)
			}
			return count
		}
		s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Retire, Machine: old.index})
		s.Run(5 * time.Minute)
		equal(t, "what runs elsewhere after 5 minutes", elsewhere(), 0)
		s.leader().PowerOff()
		s.Run(10 * time.Minute)
		equal(t, "what runs elsewhere under the next leader", elsewhere(), 0)
		s.await("a start elsewhere", func() bool { return elsewhere() > 0 })
	}
}
