package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestARestoredGroundIsToldTheCauseOfAFailureAgain(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(sickly(2, 1))
	s.build(sickly(2, 1).Release)
	s.Run(time.Hour)
	s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Index: s.report.Index})
	s.Run(time.Hour)
	if status := s.report.Apps[0]; status.State != message.Failed || status.Note != "" || len(status.Outcomes) > 0 {
		t.Fatalf("after the receipt it reports %+v", status)
	}
	restored := &inbound{notice: message.Notice{
		Slot: message.Slot{Kind: message.KindReceipt, From: groundNode}, Stamp: message.Stamp{Epoch: 1000}, Body: wire.Encode(message.Receipt{}),
	}}
	for _, c := range s.controllers {
		c.node.offer(restored)
	}
	if s.Run(time.Minute); s.report.Apps[0].Note == "" {
		t.Error("the report has no cause")
	}
}
