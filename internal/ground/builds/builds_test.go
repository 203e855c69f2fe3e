package builds

import (
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

func TestABurstIsSharedByEveryComputer(t *testing.T) {
	const count = 60
	alone, three, six := newSlowGround(t), newSlowGround(t), newSlowGround(t)
	alone.replicas[1].host.Kill()
	alone.replicas[2].host.Kill()
	alone.Run(time.Minute)
	six.addBuilders("a", "b", "c")
	one := alone.burst(t, count)
	if took := three.burst(t, count); float64(one) < 2.9*float64(took) {
		t.Errorf("three replicas took %v, and one %v", took, one)
	}
	if took := six.burst(t, count); one < 5*took {
		t.Errorf("three builders more took %v, and one replica %v", took, one)
	}
}

func TestABuilderDoesNotIdleWhileItsPatchIsChecked(t *testing.T) {
	const count = 90
	g := newSlowGround(t)
	g.freeAt = map[string]time.Duration{}
	g.addBuilders("a", "b", "c")
	one := count * g.replicas[0].Estimate(upgradeOf(""), helm).Make
	if took := g.burst(t, count); float64(one) < 5.5*float64(took) {
		t.Errorf("six computers took %v, and one would take %v", took, one)
	}
}

func TestAComputerThatFailsCostsOnlyTime(t *testing.T) {
	const count = 60
	sound := newSlowGround(t).burst(t, count)
	for name, c := range map[string]struct {
		strike func(*ground)
		// within is in times as long as three sound replicas take.
		within float64
	}{
		"a wrong builder":   {func(g *ground) { g.wrong["a"] = true }, 1.3},
		"a slow builder":    {func(g *ground) { g.slow["a"] = true }, 1.3},
		"a failing replica": {func(g *ground) { g.wrong["ground/1"] = true }, 3},
		"a slow replica":    {func(g *ground) { g.slow["ground/1"] = true }, 1.7},
		"a dead replica":    {func(g *ground) { g.After(time.Minute, g.replicas[1].host.Kill) }, 1.7},
		"a frozen replica":  {func(g *ground) { g.After(time.Minute, g.replicas[1].host.Pause) }, 1.7},
		"a replica that restarts": {func(g *ground) {
			g.After(time.Minute, g.replicas[1].host.Kill)
			g.After(time.Minute+time.Millisecond, g.replicas[1].host.Start)
		}, 1.3},
	} {
		g := newSlowGround(t)
		g.addBuilders("a")
		c.strike(g)
		if took := g.burst(t, count); float64(took) > c.within*float64(sound) {
			t.Errorf("with %s it took %v, and with three sound replicas %v", name, took, sound)
		}
	}
}

func TestAnOvertakenBuilderIsStoppedAndShown(t *testing.T) {
	g := newSlowGround(t)
	g.addBuilders("a")
	g.slow["a"] = true
	g.burst(t, 1)
	g.Run(time.Second)
	if line := g.replicas[2].queue.Board().Computers[3]; !g.ran[0].cancelled || g.ran[0].on != "a" || line.Failures != 1 || line.Name != "builder/0" {
		t.Errorf("it ran %+v, and another replica shows %+v", g.ran, line)
	}
}

func TestAReplicaDropsTheBuildsOfALeaderThatHasDied(t *testing.T) {
	g := newSlowGround(t)
	g.want(0, message.Routine)
	g.Run(time.Second)
	g.replicas[0].host.Kill()
	if g.Run(30 * time.Second); g.ranOn("ground/0") > 0 || !g.ran[0].cancelled {
		t.Errorf("it ran %+v", g.ran)
	}
}

func TestOnlyTheLeadersFailuresMakeAnOrderHopeless(t *testing.T) {
	g := newSlowGround(t)
	g.addBuilders("a")
	g.wrong["a"], g.wrong["ground/1"], g.wrong["ground/2"] = true, true, true
	if g.burst(t, 1); g.ranOn("ground/0") != 1 || len(g.ran) != 3 {
		t.Errorf("it ran %+v", g.ran)
	}
	g.wrong["ground/0"] = true
	for range 3 {
		if g.leader().Hopeless("1") {
			t.Fatalf("it is hopeless after %+v", g.ran)
		}
		g.want(1, message.Routine)
		g.Run(time.Hour)
	}
	if !g.leader().Hopeless("1") {
		t.Errorf("it is not hopeless after %+v", g.ran)
	}
}

func TestAnUrgentBuildWaitsForNoRoutineOne(t *testing.T) {
	g := newSlowGround(t)
	for waiter := range 20 {
		g.want(waiter, message.Routine)
	}
	g.Run(time.Second)
	g.want(50, message.Urgent)
	// One that has begun on another replica is hurried there.
	g.order(51, "0", upgradeOf("0"), helm, message.Urgent)
	g.Run(time.Second)
	if last := g.ran[len(g.ran)-1]; len(g.ran) != 7 || !last.Urgent || last.Target != upgradeOf("50").Target {
		t.Errorf("it ran %+v", g.ran)
	}
	for _, r := range g.ran[:6] {
		if r.Urgent != (r.Target == upgradeOf("0").Target) || r.Urgent && r.on == "ground/0" {
			t.Errorf("it ran %+v", r)
		}
	}
}

func TestEveryReplicaShowsAPatchsPlace(t *testing.T) {
	g := newSlowGround(t)
	for waiter := range 10 {
		g.want(waiter, message.Routine)
		g.Run(time.Second)
	}
	g.want(10, message.Bulk)
	g.Run(time.Second)
	// The board does not have this one yet.
	g.want(11, message.Routine)
	for _, r := range g.replicas {
		first, _ := r.queue.Progress(0)
		waiting, _ := r.queue.Progress(8)
		newest, _ := r.queue.Progress(11)
		if _, asked := r.queue.Progress(12); asked || first.Computer == "" || first.Takes == 0 || waiting.Computer != "" || waiting.Ahead != 2 || newest.Ahead != 4 {
			t.Errorf("replica %d shows %+v, %+v and %+v", r.index, first, waiting, newest)
		}
	}
	if backlog := g.replicas[1].queue.Board().Backlog(); backlog.Running != 6 || backlog.Waiting != 5 || backlog.Cores != 6 || backlog.Work < time.Minute {
		t.Errorf("the backlog is %+v", backlog)
	}
}

func TestEffortFollowsTheTimeUntilItRuns(t *testing.T) {
	const always, mbit = 12 * time.Hour, 125_000
	for name, c := range map[string]struct {
		opens, closes time.Duration
		rate          int64
		want          depot.Effort
	}{
		"an open gigabit":             {0, always, 1000 * mbit, depot.Raw},
		"an open 10 Mbit/s":           {0, always, 10 * mbit, depot.Rough},
		"an open 64 kbit/s":           {0, always, 8000, depot.Best},
		"a distant window":            {6 * time.Hour, 7 * time.Hour, 2 * mbit, depot.Best},
		"a window about to close":     {0, 30 * time.Second, 80 * mbit, depot.Rough},
		"one too short for any patch": {0, 30 * time.Second, mbit / 2, depot.Best},
	} {
		g := newGround(t, c.opens, c.closes, c.rate)
		if g.burst(t, 1); g.ran[0].Effort != c.want {
			t.Errorf("%s got %v", name, g.ran[0].Effort)
		}
	}
}

func TestALinkThatIsTakenIsSparedBytes(t *testing.T) {
	g := newGround(t, 0, 12*time.Hour, 1_250_000)
	g.order(0, "large", depot.Order{Target: digest.Sum{9}}, depot.Work{Changed: 1e9, Guess: 1e9}, message.Routine)
	g.Run(time.Second)
	g.want(0, message.Routine)
	if g.finish(t, 2); g.ran[1].Effort > depot.Fast {
		t.Errorf("behind a gigabyte it got %v", g.ran[1].Effort)
	}
}

func TestABacklogLowersTheEffortOnlyIfItKeepsReleasesWaiting(t *testing.T) {
	hurried := func(opens time.Duration) (count int) {
		g := newGround(t, opens, 12*time.Hour, 25_000)
		g.burst(t, 100)
		for _, r := range g.ran {
			if r.Effort > depot.Quick {
				count++
			}
		}
		if last := g.ran[len(g.ran)-1]; last.Effort > depot.Fast {
			t.Errorf("the last got %v", last.Effort)
		}
		return count
	}
	if open, closed := hurried(0), hurried(6*time.Hour); open < 50 || closed > 0 {
		t.Errorf("%d were hurried for open links, and %d for distant windows", open, closed)
	}
}

func TestARelatedAppIsUsedOnlyWhereItPays(t *testing.T) {
	other := []digest.Sum{{2}}
	for name, c := range map[string]struct {
		rate            int64
		share           float64
		looked, related bool
	}{
		"a fast link":      {125e6, 0.8, false, false},
		"a slow link":      {10e3, 0.8, true, true},
		"little in common": {300e3, 0.02, true, false},
	} {
		g := newGround(t, 0, 12*time.Hour, c.rate)
		g.likeness = depot.Likeness{Related: other, Share: c.share}
		g.order(0, "kubectl", depot.Order{Target: digest.Sum{1}, Others: other}, helmInstall, message.Routine)
		if g.finish(t, 1); (g.likenings > 0) != c.looked || (len(g.ran[0].Related) > 0) != c.related {
			t.Errorf("%s: after %d looks it ran %+v", name, g.likenings, g.ran[0].Order)
		}
	}
}

func TestABuildThatNothingWaitsForGivesWay(t *testing.T) {
	const slots = 6
	g := newSlowGround(t)
	for waiter := range slots {
		g.want(waiter, message.Routine)
	}
	g.Run(time.Second)
	for waiter := 1; waiter < slots; waiter++ {
		g.leader().Reorder(waiter)()
	}
	if g.Run(time.Second); g.leader().Board().Backlog().Running != slots {
		t.Errorf("with nothing else to do, it ran %+v", g.ran)
	}
	g.want(slots, message.Routine)
	if g.Run(time.Second); len(g.ran) != slots+1 {
		t.Fatalf("it ran %+v", g.ran)
	}
	// One that was stopped may be asked for again.
	g.want(1, message.Routine)
	g.finish(t, 3)
	for i, r := range g.ran {
		if r.cancelled != (i < slots && r.Target != upgradeOf("0").Target) {
			t.Errorf("build %d was %+v", i, r)
		}
	}
}

// The next leader may run release 2.0, which sends no board.
func TestAReplicaForgetsTheBacklogOfAFormerLeader(t *testing.T) {
	for name, end := range map[string]func(*ground) *Queue[int]{
		"another":        func(g *ground) *Queue[int] { g.replicas[0].host.Kill(); return g.replicas[1].queue },
		"itself":         func(g *ground) *Queue[int] { g.leader().Lead(false); return g.leader() },
		"one that lives": func(g *ground) *Queue[int] { g.leader().Lead(false); return g.replicas[1].queue },
	} {
		g := newSlowGround(t)
		for waiter := range 20 {
			g.want(waiter, message.Routine)
		}
		g.Run(time.Second)
		queue := end(g)
		if g.Run(30 * time.Second); len(queue.Board().Builds)+len(queue.Board().Computers) > 0 {
			t.Errorf("%s: it shows %+v", name, queue.Board().Backlog())
		}
	}
}
