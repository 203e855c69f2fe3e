package ledger_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

func replicaOf(d *lt.Fixture) *lt.Fixture {
	other := lt.New()
	other.State = maps.Clone(d.State)
	other.Load(other.State)
	return other
}

func decide(d *lt.Fixture, commands ...ledger.Command) (entries [][]byte) {
	var batch []ledger.Undecided
	for _, command := range commands {
		command.Time = d.Now.Unix()
		batch = append(batch, ledger.Undecided{Command: command.Encode()})
	}
	entries, _ = d.Decide(batch)
	return entries
}

// store applies entries, and reports whether the last was void.
func store(d *lt.Fixture, entries [][]byte) (void bool) {
	for _, entry := range entries {
		void = d.Apply(d.State, 1, entry).(ledger.Result).Void
	}
	return void
}

func submitting(submission api.Submission) ledger.Command {
	return ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: submission}}
}

// drawCommand mostly piles up required deploys, so that pairs gain and lose pages.
func drawCommand(random *rand.Rand, d *lt.Fixture, step int) ledger.Command {
	cluster, token := []string{"a", "c"}[random.IntN(2)], fmt.Sprint("t", random.IntN(3))
	switch random.IntN(60) {
	case 0:
		status := message.AppStatus{App: lt.App, Generation: random.Uint64N(d.Latest(lt.App) + 1), State: message.State(1 + random.IntN(3))}
		return ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: cluster, Body: message.Report{Epoch: 1, Index: uint64(step), Apps: []message.AppStatus{status}}}}
	case 1:
		fleet := lt.Fleet()
		fleet.Clusters = fleet.Clusters[:2+random.IntN(2)]
		return ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: fleet}}
	case 2:
		return ledger.Command{Caller: &lt.Admin, Issue: &ledger.Token{Name: token, Hash: lt.Release(step), Grants: []api.Grant{{Role: api.Viewer}}}}
	case 3:
		return ledger.Command{Caller: &lt.Admin, Revoke: &token}
	case 4:
		return ledger.Command{Caller: &lt.Admin, Steer: &api.Steering{Verb: api.Reprioritise, App: lt.App, Generation: random.Uint64N(d.Latest(lt.App) + 1), Priority: new(message.Bulk)}}
	case 5:
		other := lt.Deploy(step, cluster)
		other.App = fmt.Sprint("app", step)
		return submitting(other)
	}
	return submitting(required(lt.Deploy(step, cluster)))
}

func TestDecidingChangesNothingAndItsWritesAloneBringEveryReplicaAlong(t *testing.T) {
	t.Parallel()
	paged := false
	for seed := range uint64(4) {
		random, leader := rand.New(rand.NewPCG(seed, 0)), lt.New()
		follower := replicaOf(leader)
		for step := 1; step < 400; {
			batch := make([]ledger.Command, 1+random.IntN(8))
			for i := range batch {
				batch[i], step = drawCommand(random, leader, step), step+1
			}
			leader.Changed = func(change ledger.Change) { t.Fatalf("seed %d: %v was told before its commit", seed, change) }
			entries := decide(leader, batch...)
			if leader.Changed = nil; leader.Memory() != follower.Memory() || leader.Digest() != follower.Digest() {
				t.Fatalf("seed %d: deciding up to step %d has changed the leader", seed, step)
			}
			store(leader, entries)
			store(follower, entries)
			if restarted := replicaOf(follower).Memory(); leader.Memory() != restarted || follower.Memory() != restarted {
				t.Fatalf("seed %d: at step %d, a replica's memory differs from its disk", seed, step)
			}
			paged = paged || leader.Pair("a", lt.App) != nil && leader.Pair("a", lt.App).Pages.Steps > 0
		}
	}
	equal(t, "whether a pair had pages", paged, true)
}

func TestACommandIsDecidedAlikeOnASnapshotAndLeavesThatAsItWas(t *testing.T) {
	t.Parallel()
	random, d := rand.New(rand.NewPCG(5, 0)), lt.New()
	var snapshot *ledger.Ledger
	compared := 0
	for step := 1; step < 200; step++ {
		command := drawCommand(random, d, step)
		switch random.IntN(8) {
		case 0:
			command = submitting(lt.Act(api.Rollback, "a"))
		case 1:
			other := lt.Deploy(step, "a", "b")
			other.App = "other"
			command = ledger.Command{Caller: &lt.Admin, Batch: &ledger.Batch{Submits: []ledger.Submit{{Submission: lt.Deploy(step, "a", "b")}, {Submission: other}}}}
		}
		command.Time = d.Now.Unix()
		snapshot = ledger.Next(snapshot, d.TakeNews(), maps.Clone(d.State), ledger.Mark{})
		before, entries := snapshot.Memory(), decide(d, command)
		if ledger.IsWide(d.Ledger, command.Encode(), 0) {
			apart, _ := ledger.DecideApart(snapshot, ledger.Undecided{Command: command.Encode()})
			if !slices.EqualFunc(apart, entries, bytes.Equal) || snapshot.Memory() != before || before != d.Memory() {
				t.Fatalf("step %d is decided otherwise, or has changed the snapshot", step)
			}
			compared++
		}
		store(d, entries)
	}
	equal(t, "whether most were compared", compared > 150, true)
}

func TestADecisionIsVoidOnceTheLedgerHasChanged(t *testing.T) {
	t.Parallel()
	for name, overtake := range map[string]func(*lt.Fixture){"another decision": func(d *lt.Fixture) { d.Submit(lt.Deploy(2, "b")) }, "a vouching": vouch} {
		d := lt.New()
		entries := decide(d, submitting(lt.Deploy(1, "a")))
		overtake(d)
		equal(t, "void after "+name, store(d, entries), true)
		equal(t, "its pair", d.Pair("a", lt.App), nil)
	}
}

func TestALargeDecisionTakesEffectWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	d, large := lt.New(), lt.Deploy(1, "a")
	noise := make([]byte, replica.MaxCommand/4)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	large.Message = hex.EncodeToString(noise) // which packing does not shrink
	before, entries := maps.Clone(d.State), decide(d, submitting(large), submitting(large), submitting(large))
	for _, entry := range entries {
		equal(t, "whether an entry fits the log", len(entry) <= replica.MaxCommand, true)
	}
	equal(t, "void without its first part", store(d, entries[1:]), true)
	equal(t, "the keys that are left", len(d.State), len(before))
	store(d, entries[:2])
	d.Load(d.State)
	equal(t, "void across a restart", store(d, entries[2:]), false)
	equal(t, "the newest generation", d.Latest(lt.App), 3)
}

func TestARepetitiveDecisionIsPackedOnlyForReplicasThatReadThat(t *testing.T) {
	t.Parallel()
	for at, packed := range map[level.Level]bool{level.Third: false, level.Top: true} {
		d, large := lt.NewAt(at), lt.Deploy(1, "a")
		large.Message = strings.Repeat("x", replica.MaxCommand/2)
		entries := decide(d, submitting(large))
		equal(t, "whether it is one part", len(entries) == 1, packed)
		equal(t, "void", store(d, entries), false)
		generation, _ := d.Generation(lt.App, 1)
		equal(t, "whether its message is whole", generation.Message == large.Message, true)
	}
}
