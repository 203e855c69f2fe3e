package upgrade

import (
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/spec"
)

// bench is a node that restarts when it is told to.
type bench struct {
	t     *testing.T
	world *world.World
	host  *world.Host
	dir   Dir
	*Upgrader
	// verdict ends each trial, whose times are in trials.
	verdict error
	trials  []time.Duration
}

var wanted = Want{Release: digest.Of(nil), Generation: 1, Spec: spec.App{Command: []string{"program"}}}

func newBench(t *testing.T, role func(*bench)) *bench {
	b := &bench{t: t, world: world.New(1), dir: Dir(t.TempDir())}
	b.host = b.world.NewHost("node", func(p *world.Process) {
		b.boot(p)
		role(b)
	})
	return b
}

func (b *bench) boot(p *world.Process) {
	var err error
	if b.Upgrader, err = Open(b.dir, slog.New(slog.DiscardHandler)); err != nil {
		b.t.Fatal(err)
	}
	if b.BeginTrial() != nil {
		b.trials = append(b.trials, b.world.Now())
		b.EndTrial(nil, b.verdict)
	}
	b.Node = Node{
		Loop: p, PollGap: time.Minute,
		Install: func(release digest.Sum) error {
			script(b.t, filepath.Join(b.dir.Release(release), "program"), "")
			return nil
		},
		Stop: func(error) {
			b.host.Kill()
			b.world.After(0, b.host.Start)
		},
	}
}

func follower(b *bench) { b.Follow(0, nil, func() (Want, bool) { return wanted, true }) }

func TestAFailedProgramThatIsStillWantedIsTriedAgainEverMoreRarely(t *testing.T) {
	b := newBench(t, follower)
	b.verdict = errors.New("the node was cut off")
	b.host.Start()
	b.world.Run(4 * time.Hour)
	for i, rest := range []time.Duration{30 * time.Minute, time.Hour, 2 * time.Hour} {
		if len(b.trials) != 4 || (b.trials[i+1]-b.trials[i]).Round(10*time.Minute) != rest {
			t.Fatalf("it was tried at %v", b.trials)
		}
	}
	b.verdict = nil
	if b.world.Run(4 * time.Hour); b.Running().Release != wanted.Release || b.Running().Failure != nil {
		t.Errorf("it ends as %+v", b.Running())
	}
}

func TestAWithdrawnTrialIsNoFailure(t *testing.T) {
	b := newBench(t, follower)
	b.verdict = errWithdrawn
	b.host.Start()
	if b.world.Run(150 * time.Second); len(b.trials) != 2 || b.Running().Failure != nil || !b.Running().Release.IsZero() {
		t.Errorf("after trials at %v it is %+v", b.trials, b.Running())
	}
}

func TestAnAgentGoesBackToTheInstalledProgramOnlyWhenItIsToldTo(t *testing.T) {
	cleared := false
	b := newBench(t, func(b *bench) {
		r, err := NewRuntime(b.Upgrader, nil)
		if err != nil {
			t.Fatal(err)
		}
		r.Cleared = func(string) bool { return cleared }
		r.Watch(func(agent.Event) {})
		r.Retain(nil)
	})
	if err := save(b.dir, stateFile, state{Current: program{Release: wanted.Release}}); err != nil {
		t.Fatal(err)
	}
	b.host.Start()
	if b.world.Run(time.Hour); len(b.trials) > 0 {
		t.Fatal("it went back between two programs")
	}
	cleared = true
	if b.world.Run(time.Hour); !b.Running().Release.IsZero() {
		t.Error("it kept its program")
	}
}

func TestAnUnsignedProgramIsTriedOnlyIfTheSiteHasRunIt(t *testing.T) {
	unsigned := func(Want) error { return errors.New("it is not signed") }
	for name, c := range map[string]struct {
		peer  Status
		tried bool
	}{
		"nobody has":            {Status{Settled: true, Ready: true}, false},
		"another has proved it": {Status{Settled: true, Ready: true, Release: wanted.Release}, true},
	} {
		b := newBench(t, func(b *bench) {
			b.CheckSigned = unsigned
			group := &Group{Ask: func(index int) (Status, error) {
				return []Status{{Settled: true, Ready: true}, c.peer, c.peer}[index], nil
			}}
			b.Follow(0, group, func() (Want, bool) { return wanted, true })
		})
		b.host.Start()
		b.world.Run(10 * time.Minute)
		if failure := b.Running().Failure; len(b.trials) > 0 != c.tried || !c.tried && (failure == nil || !strings.Contains(failure.Problem, "not signed")) {
			t.Errorf("%s: trials at %v, and the failure %+v", name, b.trials, failure)
		}
	}

	want, signing := wanted, false
	b := newBench(t, func(b *bench) {
		if signing {
			b.CheckSigned = unsigned
		}
		b.Follow(0, nil, func() (Want, bool) { return want, true })
	})
	b.host.Start()
	b.world.Run(10 * time.Minute)
	want.Release, want.Generation, signing = digest.Of([]byte("next")), 2, true
	b.world.Run(10 * time.Minute)
	want.Release, want.Generation = wanted.Release, 3
	b.world.Run(10 * time.Minute)
	if len(b.trials) != 3 || b.Running().Release != wanted.Release {
		t.Errorf("it did not go back to the program before: trials at %v, and %+v", b.trials, b.Running())
	}
}
