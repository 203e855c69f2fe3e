package planner

import (
	"testing"
	"time"
)

func TestABuildThatKeepsFailingAsksForAnotherLeader(t *testing.T) {
	r := newRig(t, nil)
	r.failOn = "a>b"
	if r.ship(r.demand(10, "a", "b:routine")); r.stuck {
		t.Fatal("it is stuck although it could do without the base")
	}
	r.failOn = ">c"
	if r.ship(r.demand(11, "", "c:routine")); !r.stuck {
		t.Fatal("it is not stuck")
	}
	r.failOn = ""
	if r.Run(time.Hour); r.stuck {
		t.Fatal("it stays stuck")
	}
}
