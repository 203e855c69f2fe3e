package upgrade

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// runsAfter is a loop that takes a time over whatever it is posted.
func runsAfter(d time.Duration) func(func()) { return func(f func()) { time.AfterFunc(d, f) } }

func never(func()) {}

// hangs reports whether a node is found to hang within a week.
func hangs(t *testing.T, dir Dir, post func(func()), probe func()) (found bool) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 7*24*time.Hour)
		defer cancel()
		found = reopen(t, dir).AwaitHang(ctx, post, probe) != nil
	})
	return found
}

func TestAProgramThatHangsAfterItsTrialIsGivenUp(t *testing.T) {
	dir := stored(t, state{Current: upgraded, Generation: 3, Starts: 1})
	for hang := range 3 {
		if status := reopen(t, dir).Running(); status.Release != upgraded.Release {
			t.Fatalf("it was given up after %d hangs", hang)
		}
		if !hangs(t, dir, never, func() {}) {
			t.Fatal("after a week, the program is not stopped")
		}
	}
	if status := reopen(t, dir).Running(); !status.Release.IsZero() || !status.Failure.bars(upgraded.Release, 3) {
		t.Errorf("it was not given up: %+v", status)
	}
}

// lasts is a loop that hangs after a time.
func lasts(d time.Duration) func(func()) {
	return func(f func()) {
		if d -= hangPoll; d > 0 {
			f()
		}
	}
}

func TestAProgramThatHangsInMidRunIsStopped(t *testing.T) {
	if !hangs(t, stored(t, state{Current: upgraded}), lasts(time.Hour), func() {}) {
		t.Error("it was not")
	}
}

func TestAProgramThatLastsBetweenHangsIsGivenUpUnlessTheyAreADayApart(t *testing.T) {
	for between, kept := range map[time.Duration]bool{2 * time.Minute: false, 25 * time.Hour: true} {
		dir := stored(t, state{Current: upgraded, Generation: 3})
		for hang := range mostHangs {
			u := reopen(t, dir)
			if u.Running().Release != upgraded.Release {
				t.Fatalf("it was given up after %d hangs", hang)
			}
			if u.Steady(); !hangs(t, dir, lasts(between), func() {}) {
				t.Fatal("it is not stopped")
			}
		}
		if status := reopen(t, dir).Running(); (status.Release == upgraded.Release) != kept {
			t.Errorf("with %v between hangs: %+v", between, status)
		}
	}
}

func TestRunningBetweenHangsAddsUpOverRestarts(t *testing.T) {
	for restarts, kept := range map[int]bool{2: false, 3: true} {
		dir := stored(t, state{Current: upgraded, Generation: 3})
		for range mostHangs {
			for range restarts {
				synctest.Test(t, func(t *testing.T) {
					ctx, cancel := context.WithTimeout(t.Context(), 9*time.Hour)
					defer cancel()
					u := reopen(t, dir)
					if u.Steady(); u.AwaitHang(ctx, func(f func()) { f() }, func() {}) != nil {
						t.Error("it was stopped")
					}
				})
			}
			if !hangs(t, dir, lasts(2*time.Minute), func() {}) {
				t.Fatal("it is not stopped")
			}
		}
		if status := reopen(t, dir).Running(); (status.Release == upgraded.Release) != kept {
			t.Errorf("with %d runs of nine hours between hangs: %+v", restarts, status)
		}
	}
}

func TestAProgramThatOnlyTakesLongRunsInTheEnd(t *testing.T) {
	dir, slow := stored(t, state{Current: upgraded}), runsAfter(3*time.Hour)
	for starts := 0; ; starts++ {
		if starts > 5*mostStarts {
			t.Fatal("it is stopped at every start")
		}
		if reopen(t, dir).Running().Release.IsZero() {
			start(t, dir, 1) // the installed program cannot read the data
		} else if !hangs(t, dir, slow, func() {}) {
			return
		}
	}
}

func TestNoProgramIsBlamedForADiskThatStalls(t *testing.T) {
	var stalled func()
	post := func(f func()) {
		if stalled != nil {
			f()
		}
		stalled = f
	}
	probe := func() {
		time.Sleep(5 * time.Hour)
		stalled()
	}
	if hangs(t, stored(t, state{Current: upgraded}), post, probe) {
		t.Error("it was stopped")
	}
}

func TestAProgramThatWasNeverUpgradedIsNotWatched(t *testing.T) {
	if hangs(t, stored(t, state{}), never, func() {}) {
		t.Error("it was stopped")
	}
}
