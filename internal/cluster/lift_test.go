package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestOnlyAReceiptAboveTheClustersOwnStampBeginsAnEpoch(t *testing.T) {
	t.Parallel()
	const lift = 2
	s := installed(t, 3)
	for _, c := range s.controllers {
		c.node.lift = lift
	}
	epochAfterReceipt := func(above uint64) uint64 {
		own := s.leader().office.Fence
		s.tell(message.KindReceipt, message.Receipt{Epoch: own.Epoch, Term: own.Term + above})
		s.Run(time.Hour)
		return s.report.Epoch
	}
	equal(t, "the epoch after a receipt from before the lift", epochAfterReceipt(0), 1)
	equal(t, "the epoch after a receipt of its own stamp", epochAfterReceipt(lift), 1)
	equal(t, "the epoch after a receipt of a copy's", epochAfterReceipt(lift+1), 2)
	equal(t, "the epoch after the next of its own", epochAfterReceipt(lift), 2)
}
