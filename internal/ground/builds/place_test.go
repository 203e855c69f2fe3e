package builds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/guess/makeup"
	"lodestar/internal/protocol/message"
)

func (g *ground) addManyBuilders(count int) {
	var addresses []string
	for i := range count {
		addresses = append(addresses, fmt.Sprint("builder", i))
	}
	g.addBuilders(addresses...)
}

func TestBuildersAddUpFarPastTheReplicas(t *testing.T) {
	const count, builders = 100, 15
	g := newSlowGround(t)
	g.freeAt = map[string]time.Duration{}
	g.addManyBuilders(builders)
	// Were the replicas to check them all, no number of builders would do better than six computers.
	one := count * g.replicas[0].Estimate(upgradeOf(""), helm).Make
	if took := g.burst(t, count); one < 11*took {
		t.Errorf("%d builders took %v, and one computer would take %v", builders, took, one)
	}
	samples := 0
	for _, r := range g.ran {
		if r.Builder == "" || r.Checker == r.Builder {
			t.Errorf("it ran %+v", r)
		} else if r.Checker == "" {
			samples++
		}
	}
	if samples == 0 || samples > count/5 {
		t.Errorf("the replicas checked %d of %d", samples, count)
	}
}

func TestAReplicaChecksALoneBuildersPatchesAndUrgentOnes(t *testing.T) {
	for builders, priority := range map[int]message.Priority{1: message.Routine, 6: message.Urgent} {
		g := newSlowGround(t)
		g.addManyBuilders(builders)
		for waiter := range 30 {
			g.want(waiter, priority)
		}
		g.finish(t, 30)
		for _, r := range g.ran {
			if r.Checker != "" {
				t.Errorf("with %d builders it ran %+v", builders, r)
			}
		}
		if g.ranOn("builder0") == 0 {
			t.Errorf("of %d builders, the first made nothing", builders)
		}
	}
}

func TestAReplicaChecksTheBetterPatchOfAnUrgentRelease(t *testing.T) {
	g := newSlowGround(t)
	g.addManyBuilders(6)
	for waiter, key := range []string{"0", "1", "2", "3"} {
		record := func(_ depot.Built, done func(error)) { done(nil) }
		g.leader().Want(waiter, Task{Key: key + "+", Order: upgradeOf(key), Work: helm, Optional: true, Better: true, ForUrgent: true, Record: record}, message.Bulk)
	}
	g.Run(time.Hour)
	if !slices.ContainsFunc(g.ran, func(r run) bool { return r.Builder != "" }) || slices.ContainsFunc(g.ran, func(r run) bool { return r.Checker != "" }) {
		t.Errorf("it ran %+v", g.ran)
	}
}

func TestABuilderThatHasFailedMustProveItselfToAReplica(t *testing.T) {
	g := newSlowGround(t)
	g.addManyBuilders(6)
	g.wrong["builder0"] = true
	g.burst(t, 12)
	clear(g.wrong)
	g.ran = nil
	for waiter := 12; waiter < 100; waiter++ {
		g.want(waiter, message.Routine)
	}
	g.finish(t, 100)
	proofs, trusted := 0, false
	for _, r := range g.ran {
		if r.Builder == "builder0" && r.Checker == "" {
			proofs++
		} else if r.Builder == "builder0" || r.Checker == "builder0" {
			trusted = true
			if proofs < probation {
				t.Fatalf("after %d proofs it ran %+v", proofs, r)
			}
		}
	}
	if !trusted {
		t.Errorf("it was not trusted again after %d proofs", proofs)
	}
}

func TestALargeAppStaysWithTheBuildersThatHaveIt(t *testing.T) {
	g := newSlowGround(t)
	g.addManyBuilders(8)
	work, version := depot.Work{Changed: helm.Changed, Guess: helm.Guess, Size: 4e9}, func(app, n int) digest.Sum { return digest.Sum{byte(app), byte(n + 1)} }
	used := map[int]map[string]bool{0: {}, 1: {}, 2: {}}
	for n := range 6 {
		// The apps come in another order each time, so that the first idle builder is seldom the right one.
		for i := range 3 {
			app := (n + i) % 3
			g.order(app, fmt.Sprint(app, "/", n), depot.Order{Base: version(app, n), Target: version(app, n+1)}, work, message.Routine)
			g.Run(time.Second)
			last := g.ran[len(g.ran)-1]
			used[app][last.Builder] = true
		}
		g.finish(t, 3*(n+1))
	}
	for app, builders := range used {
		if len(builders) > 2 {
			t.Errorf("app %d was made on %v", app, builders)
		}
	}
}

func TestABetterPatchThatIsNoLongerWantedIsStoppedAtOnce(t *testing.T) {
	g := newSlowGround(t)
	g.replicas[0].work[upgradeOf("0").Target] = helm
	g.leader().Want(0, Task{Key: "0+", Order: upgradeOf("0"), Work: helm, Optional: true, Better: true}, message.Bulk)
	g.Run(time.Second)
	g.leader().Reorder(0)()
	if g.Run(time.Second); len(g.ran) != 1 || !g.ran[0].cancelled {
		t.Errorf("it ran %+v", g.ran)
	}
}

func TestABuildGoesBackToTheComputerThatBeganIt(t *testing.T) {
	g := newSlowGround(t)
	g.addManyBuilders(3)
	g.replicas[0].tell("builder2", depot.Computer{Cores: twoSlots.Cores, Memory: twoSlots.Memory, Begun: [8]uint64{upgradeOf("0").Mark()}})
	if g.burst(t, 1); g.ran[0].on != "builder2" {
		t.Errorf("it ran %+v", g.ran)
	}
}

func TestALargeAndQuickInstallIsMadeOnTheLeader(t *testing.T) {
	g := newGround(t, 0, 12*time.Hour, gigabit)
	g.addManyBuilders(6)
	g.order(0, "app", depot.Order{Target: digest.Sum{1}}, depot.Work{Changed: 1e9, Guess: 1e9, Size: 1e9, Makeup: makeup.Parts{makeup.Archives: {Changed: 1, Guess: 1}}.Shares()}, message.Routine)
	if g.finish(t, 1); g.ran[0].on != "ground/0" {
		t.Errorf("it ran %+v", g.ran)
	}
}
