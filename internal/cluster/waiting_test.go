package cluster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/protocol/message"
)

// Together they are more than one command of the log can hold.
func TestHundredsOfLargeRequiredIntentsWait(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	const last = 280
	large := func(generation uint64) message.Intent {
		next := intent(generation, "b", "SETTINGS="+strings.Repeat("x", 31_000), fmt.Sprint("N=", generation))
		next.Required, next.After, next.Spec.Replicas, next.Spec.Rollout.MinHealthy = true, generation-1, 1, 0
		return next
	}
	for _, at := range s.NewRand("order").Perm(last - 1) {
		s.tell(message.KindIntent, large(uint64(at)+2))
	}
	s.Run(time.Minute)
	s.powerCut()
	s.startAll()
	s.Run(time.Hour)
	equal(t, "waiting", len(s.status().Waiting), last-1)
	const kept = 2 * app.InRecord
	waiver := large(last + 1)
	waiver.After = kept
	s.deploy(waiver)
	s.expect(last+1, message.Running)
	equal(t, "the hooks that were not waived", fmt.Sprint(len(s.hooks), s.hooks[kept-1].Generation), fmt.Sprint(kept+1, kept))
	s.leader().config.KV.Scan("replica/state/", func(key string, _ []byte) bool {
		equal(t, key+" is a leftover", strings.Contains(key, waitingPrefix), false)
		return true
	})
}

func TestDeployThatARollbackUndidDoesNotRunWhileThatWaits(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	back := intent(3, "z")
	back.Rollback = true
	s.send(back)
	s.deploy(intent(2, "b"))
	s.expectWaiting(3, message.ForRelease)
	s.expectRunning("a a a")
	s.build(back.Release)
	s.expect(3, message.Running)
	equal(t, "the deploy", s.outcomes[2].State, message.Superseded)
}

func TestAnIntentReplacesALostOneThatWaitsUnderItsNumber(t *testing.T) {
	t.Parallel()
	for _, waiting := range []uint64{1, 2 * app.InRecord} {
		s := installed(t, 3)
		last := 1 + waiting
		for generation := uint64(2); generation <= last; generation++ {
			s.send(intent(generation, "lost"))
		}
		again := intent(last, "b")
		s.send(again)
		s.powerCut()
		s.startAll()
		s.Run(time.Hour)
		equal(t, "what waits", s.status().Waiting[waiting-1].Intent, again.Hash())
		s.build(again.Release)
		s.expect(last, message.Running)
		s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Index: s.report.Index})
		index := s.report.Index
		s.Run(2 * time.Hour)
		equal(t, "the receipt that it acted on", s.report.Confirmed, index)
	}
}
