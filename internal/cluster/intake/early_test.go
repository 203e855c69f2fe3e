package intake

import (
	"testing"
	"time"

	"lodestar/internal/platform/loop"
)

type clock struct {
	loop.Loop
	now time.Duration
}

func (c *clock) Elapsed() time.Duration { return c.now }
func (c *clock) Speed() float64         { return 1 }

func TestAPatchIsBegunOnlyWhenItsLastPieceIsNear(t *testing.T) {
	const size = 3600
	c, a := &clock{}, &arrival{}
	look := func(after time.Duration, arrived int64) bool {
		c.now += after
		return a.endsSoon(c, arrived, size)
	}
	// A byte comes each second.
	for arrived := int64(10); arrived < size-10; arrived += 10 {
		if got, want := look(10*time.Second, arrived), time.Duration(size-arrived)*time.Second < horizon; got != want {
			t.Fatalf("with %d bytes here, it is %v", arrived, got)
		}
	}
	if look(time.Second, a.last) || look(6*time.Hour, a.last+1) {
		t.Error("it is begun though no pieces are known to be coming")
	}
	if !look(time.Second, a.last+1) {
		t.Error("the hours between two windows count against the rate")
	}
}
