package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAFetchTakesNoCopyWhileANewerOneMayBeOutOfReach(t *testing.T) {
	t.Parallel()
	for _, newLeader := range []bool{false, true} {
		s := installed(t, 3)
		s.machines[2].powerOff()
		if newLeader {
			s.leader().Kill()
		}
		s.Run(time.Hour)
		answer := s.ask(message.Request{ID: 1, Action: message.Fetch, App: web, Machine: message.AnyMachine, Path: "rows"})
		contains(t, answer.Problem, "machines [2] are out of reach")
	}
}

func TestAFetchDoubtsAnUnheardMachineThoughTheAppWasOnceStateful(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	once := intent(1, "a")
	once.Spec.Stateful, once.Spec.Replicas = true, 1
	s.install(once)
	s.install(intent(2, "a"))
	s.machines[2].powerOff()
	s.leader().Kill()
	s.Run(time.Hour)
	contains(t, s.ask(message.Request{ID: 1, Action: message.Fetch, App: web, Machine: message.AnyMachine, Path: "rows"}).Problem, "machines [2] are out of reach")
}

func TestAFetchReadsNoDataThatAPurgeHasMissedOrAReplicaHasLeft(t *testing.T) {
	t.Parallel()
	fetch := message.Request{ID: 1, Action: message.Fetch, App: web, Machine: message.AnyMachine, Path: "rows"}
	s := installed(t, 3)
	s.machines[0].powerOff()
	s.Run(time.Second)
	s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
	s.expect(2, message.Removed)
	s.After(10*time.Second, s.machines[0].Host.Start)
	contains(t, s.ask(fetch).Problem, "no machine that was asked")

	s = vacated(t)
	s.machines[1].reinstall(false)
	s.machines[2].reinstall(false)
	s.Run(time.Hour)
	contains(t, s.ask(fetch).Problem, "no machine that was asked")
}

// onePart is a file that every machine has.
type onePart struct{}

func (onePart) Modified(_, _ string) (int64, error) { return 1, nil }
func (onePart) Drop(uint64, string)                 {}

func (onePart) Snapshot(uint64, string, string) (message.File, error) {
	return message.File{Parts: 1}, nil
}

func (onePart) Part(uint64, string, int) (message.File, []byte, error) {
	return message.File{Parts: 1}, []byte("rows"), nil
}

func TestAPurgeThatComesDueWaitsForAFileOnItsWay(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.files = onePart{}
	s.powerCut()
	s.startAll()
	s.Run(10 * time.Minute)
	s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true, NotBefore: s.leader().now() + 600})
	s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Fetch, App: web, Machine: message.AnyMachine, Path: "rows"})
	s.Run(time.Hour)
	s.expectWaiting(2, message.ForFetch)
	s.restartLeader()
	s.expectWaiting(2, message.ForFetch)
	s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Answers: []uint64{1}})
	s.expect(2, message.Removed)
}
