package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestWhatALedgerRemembersOfAnAppIsWhatAFreshOneFinds(t *testing.T) {
	t.Parallel()
	const versions = 12
	random, d, failures := rand.New(rand.NewPCG(1, 0)), lt.New(), 0
	d.Submit(lt.Deploy(1, "a", "b", "c"))
	for step := range uint64(150) {
		cluster := []string{"a", "b", "c"}[random.IntN(3)]
		command := submitting(lt.Deploy(1+random.IntN(versions), cluster))
		if random.IntN(2) == 0 {
			status := message.AppStatus{App: lt.App, Generation: newest(d, cluster).Generation, State: []message.State{message.RollingOut, message.Running, message.Failed}[random.IntN(3)]}
			command = ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: cluster, Body: message.Report{Epoch: 1, Index: 1 + step, Apps: []message.AppStatus{status}}}}
		}
		store(d, decide(d, command))
		fresh := replicaOf(d)
		for version := range versions + 2 {
			release := lt.Release(version)
			failure, failed := d.FailureOf(lt.App, release)
			want, _ := fresh.FailureOf(lt.App, release)
			if failure.Generation != want.Generation || d.Keeps(d.App(lt.App), release) != slices.Contains(fresh.Releases(fresh.App(lt.App)), release) {
				t.Fatalf("at step %d, they differ about version %d", step, version)
			}
			if failed {
				failures++
			}
		}
	}
	if failures == 0 {
		t.Error("no release ever failed")
	}
}
