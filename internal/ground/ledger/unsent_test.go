package ledger_test

import (
	"testing"
	"time"

	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestAnUrgentIntentTravelsBehindAnyPileAndTheRestAreBounded(t *testing.T) {
	t.Parallel()
	d := lt.New()
	fix := lt.Deploy(1, "a")
	fix.Priority = new(message.Urgent)
	d.Submit(fix)
	for version := 2; version <= 100; version++ {
		d.Submit(lt.Deploy(version, "a"))
	}
	equal(t, "the oldest posted", unsent(d, "a")[:2], []uint64{1, 37})
	d.Now = d.Now.Add(72 * time.Hour)
	d.Submit(lt.Deploy(101, "a"))
	equal(t, "posted after three days", unsent(d, "a"), []uint64{1, 100, 101})
}
