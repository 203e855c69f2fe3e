package sim

import (
	goruntime "runtime"
	"testing"
	"time"
	"weak"

	"lodestar/internal/lab/scenario"
)

func TestARestartedReplicasMemoryIsFreed(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("smoke")
	if err != nil {
		t.Fatal(err)
	}
	r := newRun(s, Options{})
	r.build()
	if err := r.preinstall(); err != nil {
		t.Fatal(err)
	}
	for index := range 3 {
		n := r.groundReplica(index)
		before := weak.Make(n.ground)
		n.host.Kill()
		n.host.Start()
		r.world.Run(time.Minute)
		if goruntime.GC(); before.Value() != nil {
			t.Errorf("replica %d's last process is still in memory", index)
		}
	}
	goruntime.KeepAlive(r)
}
