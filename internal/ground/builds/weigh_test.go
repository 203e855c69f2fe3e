package builds

import (
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/guess/makeup"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/message"
)

const gigabit = 125e6

func TestPackedBytesAreOpenedOnlyForASlowLink(t *testing.T) {
	for kind, guess := range map[makeup.Kind]int64{makeup.Archives: 340e6, makeup.Floats: 420e6} {
		var parts makeup.Parts
		parts[kind] = makeup.Part{Changed: 500e6, Guess: guess}
		for _, rate := range []int64{gigabit, 10e3} {
			g := newGround(t, 0, 12*time.Hour, rate)
			g.order(0, "app", depot.Order{Target: digest.Sum{1}}, depot.Work{Changed: 500e6, Guess: guess, Makeup: parts.Shares()}, message.Routine)
			if g.finish(t, 1); (g.ran[0].Effort <= depot.Quick) == (rate == gigabit) {
				t.Errorf("kind %d at %d bytes a second got %v", kind, rate, g.ran[0].Effort)
			}
		}
	}
}

// newBearerGround reaches the first cluster by one bearer, whose rate is not yet measured.
func newBearerGround(t *testing.T, bearer contact.Bearer) *ground {
	g := newGround(t, 0, time.Hour, 1)
	bearer.Name, bearer.Hub, bearer.Site = "leo", 1, 10
	plan, err := contact.NewPlan(contact.Schedule{})
	if err != nil {
		t.Fatal(err)
	}
	g.plan = plan.WithBearers([]contact.Bearer{bearer})
	return g
}

func (g *ground) measure(rate int64) {
	g.ways = map[contact.Link][]link.Way{{From: 1, To: 10}: {{Bearer: "leo", State: link.Up, Rate: rate}}}
}

func TestABearerCountsAtItsMeasuredRateUnlessItsBytesAreLimited(t *testing.T) {
	for name, c := range map[string]struct {
		contact.Bearer
		hurried bool
	}{
		"free":        {contact.Bearer{}, true},
		"budgeted":    {contact.Bearer{Budget: contact.Budget{Bytes: 1e9}}, false},
		"urgent only": {contact.Bearer{Carries: contact.CarriesUrgent}, false},
	} {
		g := newBearerGround(t, c.Bearer)
		g.measure(gigabit)
		if g.burst(t, 1); (g.ran[0].Effort == depot.Raw) != c.hurried {
			t.Errorf("a bearer that is %s got %v", name, g.ran[0].Effort)
		}
	}
}

func TestABearerIsNotTakenByWhatItHasCarriedFasterThanWasGuessed(t *testing.T) {
	g := newBearerGround(t, contact.Bearer{})
	g.order(0, "noise", depot.Order{Target: digest.Sum{9}}, depot.Work{Changed: 100e6, Guess: 100e6}, message.Routine)
	g.Run(20 * time.Second)
	g.measure(gigabit)
	g.want(0, message.Routine)
	if g.finish(t, 2); g.ran[1].Effort != depot.Raw {
		t.Errorf("it got %v", g.ran[1].Effort)
	}
}

func TestALongBuildBeginsAgainOnceItsLinkProvesFast(t *testing.T) {
	g := newBearerGround(t, contact.Bearer{Limit: 10e3})
	g.order(0, "app", depot.Order{Target: digest.Sum{1}}, helmInstall, message.Routine)
	g.Run(30 * time.Second)
	if len(g.ran) != 1 || g.ran[0].Effort != depot.Best {
		t.Fatalf("it began with %+v", g.ran)
	}
	g.measure(gigabit)
	if g.finish(t, 1); len(g.ran) != 2 || !g.ran[0].cancelled || g.ran[1].Effort < depot.Rough || g.Now() > time.Minute+10*time.Second {
		t.Errorf("by %v it ran %+v", g.Now(), g.ran)
	}
}

func TestABuildWhoseBytesWereTakenForRandomBeginsAgain(t *testing.T) {
	g, order := newGround(t, 0, 12*time.Hour, 12e6), depot.Order{Target: digest.Sum{1}}
	g.truly = map[digest.Sum]depot.Work{order.Target: {Changed: 28e6, Guess: 6e6}}
	g.order(0, "app", order, depot.Work{Changed: 28e6, Guess: 28e6}, message.Routine)
	if g.finish(t, 1); g.ran[0].Effort > depot.Quick || !g.ran[0].cancelled || g.Now() > time.Minute {
		t.Errorf("by %v it ran %+v", g.Now(), g.ran)
	}
}

func TestAPromotedBuildBeginsAgainOnlyIfItWouldRunSooner(t *testing.T) {
	for name, c := range map[string]struct {
		rate, ahead int64
		after       time.Duration
		builds      int
	}{
		"behind a gigabyte": {1_250_000, 1e9, 5 * time.Second, 3},
		"nearly made":       {1_250_000, 1e9, 60 * time.Second, 2},
		"on a slow link":    {8000, 1e6, 5 * time.Second, 2},
	} {
		g := newGround(t, 0, 12*time.Hour, c.rate)
		g.order(0, "large", depot.Order{Target: digest.Sum{9}}, depot.Work{Changed: c.ahead, Guess: c.ahead}, message.Routine)
		g.Run(time.Second)
		g.want(0, message.Routine)
		g.Run(c.after)
		g.want(0, message.Urgent)
		if g.finish(t, 2); len(g.ran) != c.builds || c.builds == 3 && (g.ran[2].Effort < depot.Rough || !g.ran[2].Urgent) {
			t.Errorf("%s, it ran %+v", name, g.ran)
		}
	}
}

func TestASiteThatDecodesFasterIsSentFewerBytes(t *testing.T) {
	efforts := func(cores int) (sum depot.Effort) {
		for rate := int64(20e3); rate < 400e3; rate += rate / 8 {
			g := newGround(t, 0, 12*time.Hour, rate)
			g.decodeCores = cores
			g.order(0, "app", upgradeOf("app"), depot.Work{Changed: 500e6, Guess: 12e6}, message.Routine)
			g.Run(time.Second)
			sum += g.ran[0].Effort
		}
		return sum
	}
	if one, usual, many := efforts(1), efforts(0), efforts(16); one <= usual || usual <= many {
		t.Errorf("the efforts add up to %d for one core, %d for two and %d for 16", one, usual, many)
	}
}

func TestABuildThatNothingWaitsForSharesItsComputerWithNoOther(t *testing.T) {
	g := newSlowGround(t)
	g.replicas[1].host.Kill()
	g.replicas[2].host.Kill()
	g.Run(time.Minute)
	g.want(0, message.Routine)
	g.Run(time.Second)
	g.leader().Reorder(0)()
	g.want(1, message.Routine)
	if g.finish(t, 1); len(g.ran) != 2 || !g.ran[0].cancelled {
		t.Errorf("it ran %+v", g.ran)
	}
}

func TestAPatchThatIsSentAheadIsQuickToDecodeIfIdleTimeHasRoomForThat(t *testing.T) {
	large, small := depot.Work{Changed: 500e6, Guess: 20e6}, depot.Work{Changed: 20e6, Guess: 1e6}
	for name, c := range map[string]struct {
		work       depot.Work
		rate, room int64
		hurried    bool
	}{
		"a large one in a wide window": {large, 1e6, 1e9, true},
		"a small one":                  {small, 1e6, 1e9, false},
		"a window that only just fits": {large, 6e3, 1e9, false},
		"a quota that only just fits":  {large, 1e6, 21e6, false},
	} {
		g := newGround(t, 6*time.Hour, 7*time.Hour, c.rate)
		order := upgradeOf("app")
		g.replicas[0].work[order.Target] = c.work
		g.leader().Want(0, Task{Key: "app", Order: order, Work: c.work, Optional: true, Better: true, Ahead: c.room}, message.Bulk)
		g.Run(time.Second)
		if hurried := g.ran[0].Effort != depot.Best; hurried != c.hurried {
			t.Errorf("%s got %v", name, g.ran[0].Effort)
		}
	}
}
