package upgrade

import (
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/spec"
)

func TestAnUpgradeThatAnOldDiskBringsBackIsNotTriedUnasked(t *testing.T) {
	var survivors []agent.Instance
	controllers := &Group{Ask: func(int) (Status, error) { return Status{Release: wanted.Release, Settled: true, Ready: true}, nil }}
	b := newBench(t, func(b *bench) {
		r, err := NewRuntime(b.Upgrader, controllers)
		if err != nil {
			t.Fatal(err)
		}
		r.Cleared = func(string) bool { return false }
		survivors = r.Watch(func(agent.Event) {})
	})
	if err := save(b.dir, instanceFile, agent.Instance{ID: "old", Generation: 1, Release: wanted.Release, Spec: wanted.Spec}); err != nil {
		t.Fatal(err)
	}
	b.host.Start()
	if b.world.Run(time.Hour); len(b.trials)+len(survivors) > 0 {
		t.Errorf("it was tried at %v, and the agent was given %v", b.trials, survivors)
	}
}

func TestAnAgentBeginsNoTrialUnderAHoldAndIsNotBlamedForTheWait(t *testing.T) {
	held, told := true, agent.Event{}
	controllers := &Group{Ask: func(index int) (Status, error) {
		return Status{Release: wanted.Release, Settled: true, Ready: true, Held: held && index == 1}, nil
	}}
	b := newBench(t, func(b *bench) {
		r, err := NewRuntime(b.Upgrader, controllers)
		if err != nil {
			t.Fatal(err)
		}
		if len(r.Watch(func(event agent.Event) { told = event })) == 0 {
			r.Start(agent.Instance{ID: "new", App: spec.SelfApp, Generation: 1, Release: wanted.Release, Spec: wanted.Spec})
		}
	})
	b.host.Start()
	if b.world.Run(time.Hour); len(b.trials) > 0 || !told.Refused || told.Exited {
		t.Fatalf("under the hold it was tried at %v, and the agent was told %+v", b.trials, told)
	}
	held = false
	if b.world.Run(time.Hour); len(b.trials) != 1 || !told.Healthy {
		t.Errorf("after the hold it was tried at %v, and the agent was told %+v", b.trials, told)
	}
}
