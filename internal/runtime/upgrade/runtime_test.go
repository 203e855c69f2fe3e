package upgrade

import (
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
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
