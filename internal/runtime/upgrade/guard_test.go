package upgrade

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/wire"
)

func script(t *testing.T, path, text string) string {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(text), 0o755); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestOnlyACandidateThatSaysSoIsProven(t *testing.T) {
	const long, short = time.Minute, 300 * time.Millisecond
	for _, c := range []struct {
		text     string
		deadline time.Duration
		want     string
	}{
		{"#!/bin/sh\necho ready >&3; echo proven >&3; exec sleep 100", long, ""},
		{"#!/bin/sh\nexit 0", long, "ended (exit status 0)"},
		{"#!/bin/sh\necho ready >&3; echo last words; exit 7", long, "ended (exit status 7): last words"},
		{"#!/bin/sh\nexec sleep 100", short, "was not ready within 300ms"},
		{"#!/bin/sh\necho ready >&3; exec sleep 100", short, "within 300ms"},
		{"#!/bin/sh\necho withdrawn >&3; exec sleep 100", long, errWithdrawn.Error()},
		{"for another architecture", long, "cannot start"},
	} {
		output, err := guard(t.Context(), script(t, filepath.Join(t.TempDir(), "program"), c.text), newJudge(trial{Deadline: c.deadline}), io.Discard)
		if (err == nil) != (c.want == "") || (err != nil && !strings.Contains(err.Error()+": "+string(output), c.want)) {
			t.Errorf("%q: got %v with %q, want %q", c.text, err, output, c.want)
		}
	}
}

func TestACandidateThatIsNeededOutlastsItsDeadline(t *testing.T) {
	for first, proven := range map[string]bool{"ready\nneeded\n": true, "ready\n": false} {
		synctest.Test(t, func(t *testing.T) {
			heard, mouth := net.Pipe()
			var candidate sync.WaitGroup
			defer candidate.Wait()
			defer heard.Close()
			candidate.Go(func() {
				fmt.Fprint(mouth, first)
				time.Sleep(3 * time.Second)
				fmt.Fprint(mouth, "ready\nproven\n")
			})
			if err := listen(heard, newJudge(trial{Deadline: 2 * time.Second})); (err == nil) != proven {
				t.Errorf("after %q: %v", first, err)
			}
		})
	}
}

func TestANewerStateFileIsRefused(t *testing.T) {
	outer, dir := envelope{Format: fileFormat + 1}, t.TempDir()
	outer.Sum = outer.sum()
	script(t, filepath.Join(dir, stateFile), string(wire.Encode(outer)))
	if _, err := Boot(t.Context(), Dir(dir), slog.New(slog.DiscardHandler), io.Discard, Site{}); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("got %v", err)
	}
}

// boot starts a node whose state calls for a trial of a program that would pass.
func boot(t *testing.T, change func(*trial)) Status {
	t.Helper()
	t.Setenv(installedEnv, "")
	const text = "#!/bin/sh\necho proven >&3"
	dir, release := t.TempDir(), digest.Of([]byte("release"))
	script(t, filepath.Join(dir, release.String(), "program"), text)
	due := trial{Program: program{Release: release, File: "program", Sum: digest.Of([]byte(text))}, Generation: 4, Deadline: time.Minute}
	change(&due)
	if err := save(Dir(dir), stateFile, state{Trial: &due}); err != nil {
		t.Fatal(err)
	}
	upgrader, err := Boot(t.Context(), Dir(dir), slog.New(slog.DiscardHandler), io.Discard, Site{})
	if err != nil {
		t.Fatal(err)
	}
	status := upgrader.Running()
	if !status.Release.IsZero() || !status.Settled || status.Failure.bars(release, 5) {
		t.Fatalf("got %+v, not the installed program", status)
	}
	return status
}

func TestADamagedProgramIsNeverRunNorBlamed(t *testing.T) {
	if status := boot(t, func(due *trial) { due.Program.Sum[0]++ }); status.Failure != nil {
		t.Error(status.Failure.Problem)
	}
}

func TestAProgramThatKeepsTakingItsComputerDownIsGivenUp(t *testing.T) {
	if status := boot(t, func(due *trial) { due.Attempts = mostAttempts }); status.Failure.Generation != 4 || !strings.Contains(status.Failure.Problem, "went down") {
		t.Error(status.Failure.Problem)
	}
}

func FuzzDamagedStateIsForgotten(f *testing.F) {
	f.Add(uint(0), byte(1))
	f.Add(uint(1), byte(3))
	f.Add(uint(50), byte(0x80))
	f.Fuzz(func(t *testing.T, at uint, flip byte) {
		dir, stored := Dir(t.TempDir()), state{Current: program{Release: digest.Of(nil), File: "program"}}
		if err := save(dir, stateFile, stored); err != nil {
			t.Fatal(err)
		}
		data, err := dir.Read(stateFile)
		if err != nil {
			t.Fatal(err)
		}
		data[at%uint(len(data))] ^= flip
		script(t, dir.path(stateFile), string(data))
		if got, err := load[state](dir, stateFile); err != nil || (got != stored && got != state{}) {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

func TestAProgramBelowItsSitesLevelFailsItsTrial(t *testing.T) {
	for says, passes := range map[string]bool{"": false, "echo level 0 >&3": false, "echo level 1 >&3": true, "echo level 2 >&3": true} {
		program := script(t, filepath.Join(t.TempDir(), "program"), "#!/bin/sh\n"+says+"\necho ready >&3; echo proven >&3")
		_, err := guard(t.Context(), program, newJudge(trial{Deadline: time.Minute, Level: level.Second}), io.Discard)
		if (err == nil) != passes || !passes && !strings.Contains(err.Error(), "has level 1") {
			t.Errorf("%q: %v", says, err)
		}
	}
}
