package upgrade

import (
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/level"
)

var upgraded = program{Release: digest.Of([]byte("upgraded")), File: "program", Steadies: true}

func stored(t *testing.T, s state) Dir {
	dir := Dir(t.TempDir())
	if err := save(dir, stateFile, s); err != nil {
		t.Fatal(err)
	}
	return dir
}

func reopen(t *testing.T, dir Dir) *Upgrader {
	u, err := Open(dir, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return u
}

// start counts some starts, and returns the upgrader of the last.
func start(t *testing.T, dir Dir, times int) (u *Upgrader) {
	for range times {
		u = reopen(t, dir)
		u.countStart()
	}
	return u
}

func TestAProgramThatNeverLastsTakesTurnsWithTheInstalledOne(t *testing.T) {
	dir := stored(t, state{Current: upgraded, Generation: 3})
	if status := start(t, dir, mostStarts).Running(); status.Release != upgraded.Release {
		t.Fatalf("it was given up early: %+v", status)
	}
	if status := start(t, dir, 1).Running(); !status.Release.IsZero() || !status.Failure.bars(upgraded.Release, 3) {
		t.Fatalf("it was not given up: %+v", status)
	}
	if status := start(t, dir, mostStarts).Running(); status.Release != upgraded.Release {
		t.Fatalf("the installed one does no better, and stays: %+v", status)
	}
	start(t, dir, mostStarts).Steady()
	if status := start(t, dir, 2*mostStarts).Running(); !status.Release.IsZero() {
		t.Errorf("the installed one has lasted, and is left: %+v", status)
	}
}

func TestStartsThatLastOrAreExcusedDoNotAddUp(t *testing.T) {
	for _, outcome := range []func(*Upgrader){(*Upgrader).Steady, (*Upgrader).Excuse} {
		dir := stored(t, state{Current: upgraded})
		for range mostStarts + 1 {
			outcome(start(t, dir, 1))
		}
		if status := reopen(t, dir).Running(); status.Release != upgraded.Release {
			t.Errorf("got %+v", status)
		}
	}
}

func TestACandidateThatLeftItsNodeUnableToStartRunsIt(t *testing.T) {
	dir := stored(t, state{Trial: &trial{Program: upgraded}})
	reopen(t, dir).EndTrial(nil, errors.New("it wrote a newer format, and heard nobody"))
	if status := start(t, dir, mostStarts+1).Running(); status.Release != upgraded.Release {
		t.Errorf("got %+v", status)
	}
}

func TestAProgramCountsItsOwnStartsWhereTheInstalledProgramDoesNot(t *testing.T) {
	for _, site := range []Site{{Relay: true}, {}} {
		t.Setenv(installedEnv, "older")
		t.Setenv(programEnv, upgraded.name())
		t.Setenv(countedEnv, "")
		dir := stored(t, state{Current: upgraded})
		for range 2 { // the second is a restart within the process
			if _, err := Boot(t.Context(), dir, slog.New(slog.DiscardHandler), io.Discard, site); err != nil {
				t.Fatal(err)
			}
		}
		if got := reopen(t, dir).mu.state.Starts; got != 1 {
			t.Errorf("on site %v, %d starts are counted", site, got)
		}
	}
}

func TestARelaysCandidateMustStartASecondTime(t *testing.T) {
	t.Setenv(installedEnv, "")
	t.Setenv(countedEnv, "")
	const text = "#!/bin/sh\nmkdir \"$0.ran\" || exit 3\necho ready >&3; echo proven >&3"
	candidate := program{Release: upgraded.Release, File: "program", Sum: digest.Of([]byte(text))}
	dir := stored(t, state{Trial: &trial{Program: candidate, Deadline: time.Minute}})
	script(t, filepath.Join(dir.Release(candidate.Release), "program"), text)
	u, err := Boot(t.Context(), dir, slog.New(slog.DiscardHandler), io.Discard, Site{Relay: true})
	if err != nil {
		t.Fatal(err)
	}
	if status := u.Running(); !status.Release.IsZero() || !strings.Contains(status.Failure.Problem, "at its second start") {
		t.Errorf("got %+v", status)
	}
}

func TestAnInstalledProgramBelowTheSitesLevelIsOnlyTheLastResort(t *testing.T) {
	for _, c := range []struct {
		installed string
		site      level.Level
		starts    int
	}{{"", level.Second, mostStarts}, {level.Top.String(), level.Top, mostStarts}, {"", level.Top, mostRounds * mostStarts}} {
		t.Setenv(installedEnv, "older")
		t.Setenv(installedLevelEnv, c.installed)
		t.Setenv(programEnv, upgraded.name())
		t.Setenv(countedEnv, countedFirst)
		dir := stored(t, state{Current: upgraded})
		// fail counts as the installed program does, and returns how many starts the upgrade got.
		fail := func(most int) (starts int) {
			for ; starts < most && start(t, dir, 1).Running().Release == upgraded.Release; starts++ {
				if _, err := Boot(t.Context(), dir, slog.New(slog.DiscardHandler), io.Discard, Site{Level: c.site}); err != nil {
					t.Fatal(err)
				}
			}
			return starts
		}
		fail(c.starts / 2)
		reopen(t, dir).Steady()
		if got := fail(2 * c.starts); got != c.starts {
			t.Errorf("%+v: the upgrade was given up after %d starts", c, got)
		}
	}
}

func TestStartsThatEndBeforeTheUpgradeBeginsCallForTheLastResortOnlyInARow(t *testing.T) {
	t.Setenv(installedEnv, "older")
	t.Setenv(installedLevelEnv, "")
	t.Setenv(programEnv, upgraded.name())
	t.Setenv(countedEnv, countedFirst)
	dir := stored(t, state{Current: upgraded})
	for starts := 1; starts <= mostRounds*mostStarts; starts++ {
		if start(t, dir, 1).Running().Release != upgraded.Release {
			t.Fatalf("the upgrade was given up at start %d", starts)
		}
		if starts%(mostStarts-1) != 0 { // killed just after the installed program has counted it
			continue
		}
		if _, err := Boot(t.Context(), dir, slog.New(slog.DiscardHandler), io.Discard, Site{Level: level.Top}); err != nil {
			t.Fatal(err)
		}
	}
	if status := start(t, dir, 1).Running(); !status.Release.IsZero() {
		t.Errorf("it was never given up: %+v", status)
	}
}
