package upgrade

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestAnElectionDoesNotEndTheTrialOfOneOfTwoSurvivors(t *testing.T) {
	for _, ending := range []string{saidProven, saidWithdrawn} {
		var said strings.Builder
		ready := [3]bool{true, true, false}
		dead := true
		group := &Group{Ask: func(index int) (Status, error) {
			if index == 2 && dead {
				return Status{}, errors.New("is out of reach")
			}
			return Status{Ready: ready[index]}, nil
		}}
		b := newBench(t, func(b *bench) {
			b.Ready, b.Stop = func() bool { return ready[0] }, func(error) {}
			b.mu.state.Trial = &trial{Program: program{Release: wanted.Release}}
			if err := b.Stand(&said); err != nil {
				t.Fatal(err)
			}
			if ending == saidProven {
				b.Prove(0, group, func() bool { return true })
			} else {
				b.Follow(0, group, func() (Want, bool) { return Want{Generation: 2}, true })
			}
		})
		b.host.Start()
		// The other is the first to lose its leader.
		for _, ready = range [][3]bool{{true, true}, {true, false}, {false, false}, {true, true}} {
			if b.world.Run(5 * time.Minute); strings.Contains(said.String(), ending) {
				t.Fatalf("it said %s with only %v ready", ending, ready)
			}
		}
		ready[2], dead = true, false
		if b.world.Run(5 * time.Minute); !strings.Contains(said.String(), ending) {
			t.Errorf("with all three back, it has not said %s", ending)
		}
	}
}

func TestACandidateWithNoLeaderIsNeededOnlyWhileAMemberIsMissing(t *testing.T) {
	for _, c := range []struct {
		name                      string
		wasReady, missing, needed bool
		after                     time.Duration
	}{
		{"the other survivor is frozen", true, true, true, time.Hour},
		{"all three answer", true, false, false, time.Hour},
		{"it was never ready", false, true, false, time.Hour},
		{"it may be its own network that is broken", true, true, false, groupPatience},
	} {
		var said strings.Builder
		ready := c.wasReady
		group := &Group{Ask: func(int) (Status, error) {
			if c.missing {
				return Status{}, errors.New("is out of reach")
			}
			return Status{}, nil
		}}
		b := newBench(t, func(b *bench) {
			b.Ready = func() bool { return ready }
			b.mu.state.Trial = &trial{Program: program{Release: wanted.Release}}
			if err := b.Stand(&said); err != nil {
				t.Fatal(err)
			}
			b.Prove(0, group, func() bool { return true })
		})
		b.host.Start()
		b.world.Run(time.Minute)
		ready = false
		b.world.Run(c.after + time.Minute)
		said.Reset()
		if b.world.Run(reprieve); strings.Contains(said.String(), saidNeeded) != c.needed {
			t.Errorf("if %s, it says %.20q", c.name, said.String())
		}
	}
}

func TestALoneCandidateWithNoStateWaitsForTheGroundUntilItsDeadline(t *testing.T) {
	for _, c := range []struct {
		name            string
		emptied, needed bool
		after           time.Duration
	}{
		{"it has lost its state", true, true, time.Hour},
		{"it is not ready for another reason", false, false, time.Hour},
		{"the deadline has passed", true, false, 48 * time.Hour},
	} {
		var said strings.Builder
		b := newBench(t, func(b *bench) {
			b.Ready, b.Emptied = func() bool { return false }, func() bool { return c.emptied }
			b.mu.state.Trial = &trial{Program: program{Release: wanted.Release}, Deadline: 48 * time.Hour}
			if err := b.Stand(&said); err != nil {
				t.Fatal(err)
			}
			b.Prove(0, &Group{Alone: true}, func() bool { return true })
		})
		b.host.Start()
		b.world.Run(c.after + time.Minute)
		said.Reset()
		if b.world.Run(reprieve); strings.Contains(said.String(), saidNeeded) != c.needed {
			t.Errorf("if %s, it says %.20q", c.name, said.String())
		}
	}
}

func TestACandidateGetsNoReprieveAtItsSecondStart(t *testing.T) {
	judge := newJudge(trial{Deadline: time.Hour})
	judge.again = true
	if _, _ = judge.Hear(saidNeeded+"\n", readyWithin); judge.Limit() != readyWithin {
		t.Errorf("its limit is %v", judge.Limit())
	}
}
