package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestALeaderThatWasDeposedUnawaresTakesNoLaterReportForALoss(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{1, 3, 8} {
		s := installed(t, machines)
		first := s.leader()
		first.Pause()
		s.Run(10 * time.Second)
		s.install(intent(2, "b"))
		s.holdAll("not yet")
		s.deploy(intent(3, "c"))
		s.Run(time.Minute)
		receipt := message.Receipt{Epoch: s.report.Epoch, Term: s.leader().office.Fence.Term, Index: s.report.Index}
		equal(t, "whether it still thinks that it leads", first.office.Established, true)
		first.receiveReceipt(receipt, func() {}) // it has lain in the socket, ahead of any word from the peers
		first.Resume()
		s.Run(time.Hour)
		equal(t, "the losses", s.losses(), "")
		equal(t, "the request", s.epochRequest.Nonce, 0)
		s.holdAll("")
		s.expect(3, message.Running)
		equal(t, "the hooks", len(s.hooks), 3)
	}
}
