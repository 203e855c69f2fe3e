package upgrade

import (
	"errors"
	"io"
	"log/slog"
	"os"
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
	for _, relay := range []bool{true, false} {
		t.Setenv(installedEnv, "older")
		t.Setenv(programEnv, upgraded.name())
		t.Setenv(countedEnv, "")
		dir := stored(t, state{Current: upgraded})
		for range 2 { // the second is a restart within the process
			if _, err := Boot(t.Context(), dir, slog.New(slog.DiscardHandler), io.Discard, Site{Relay: relay}); err != nil {
				t.Fatal(err)
			}
		}
		if got := reopen(t, dir).mu.state.Starts; got != 1 {
			t.Errorf("relay is %v, and %d starts are counted", relay, got)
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

// underReleased starts a node whose installed program is a script that counts nothing, until its
// program is given up or has been started many times.
func underReleased(t *testing.T, dir Dir, site Site, installed string) Status {
	t.Setenv(installedEnv, script(t, filepath.Join(t.TempDir(), "installed"), "#!/bin/sh\n"+installed))
	for range 4 * mostStarts {
		t.Setenv(programEnv, upgraded.name())
		t.Setenv(countedEnv, "")
		u := reopen(t, dir)
		if err := u.countBoot(site); err != nil {
			t.Fatal(err)
		}
		if judge := u.BeginTrial(); judge != nil {
			u.EndTrial(guard(t.Context(), dir.program(judge.trial.Program), judge, io.Discard))
		}
		if reopen(t, dir).Running().Release != upgraded.Release {
			break
		}
	}
	return reopen(t, dir).Running()
}

func TestUnderTheReleasedPackageAnyNodeGivesUpAProgram(t *testing.T) {
	status := underReleased(t, stored(t, state{Current: upgraded, Generation: 3}), Site{}, "echo ready >&3")
	if !status.Release.IsZero() || !status.Settled || !status.Failure.bars(upgraded.Release, 3) {
		t.Errorf("got %+v", status)
	}
}

func TestTheReleasedPackageIsLeftNoNodeThatItCannotRun(t *testing.T) {
	if status := underReleased(t, stored(t, state{Current: upgraded}), Site{}, "exit 1"); status.Release != upgraded.Release {
		t.Errorf("it cannot start, and got %+v", status)
	}
	ran := filepath.Join(t.TempDir(), "ran")
	status := underReleased(t, stored(t, state{Current: upgraded}), Site{Level: level.Second}, "mkdir "+ran+"; echo ready >&3")
	if _, err := os.Stat(ran); err == nil || status.Release != upgraded.Release {
		t.Errorf("it is below the site's level, and was run: %+v", status)
	}
}

func TestUnderTheReleasedPackageARaisedSiteReturnsToTheProgramBefore(t *testing.T) {
	const text = "#!/bin/sh\necho level 1 >&3; echo ready >&3"
	before := program{Release: digest.Of([]byte("before")), File: "program", Sum: digest.Of([]byte(text)), Steadies: true}
	dir := stored(t, state{Current: upgraded, Previous: before, Generation: 3})
	script(t, dir.program(before), text)
	u := reopen(t, dir)
	u.origin.oneWay = true
	u.sweep()
	if status := underReleased(t, dir, Site{Level: level.Second}, "exit 1"); status.Release != before.Release || !status.Failure.bars(upgraded.Release, 3) {
		t.Errorf("got %+v", status)
	}
}
