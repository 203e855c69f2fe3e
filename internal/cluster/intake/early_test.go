package intake

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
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

func TestAnUrgentPatchHasRoomAfterAnEarlyOneHasJoinedTheRoutineOnes(t *testing.T) {
	in := &Intake{applying: map[use]task{}}
	for n := range maxApplying + 1 {
		in.applying[use{target: digest.Short(n + 1)}] = task{priority: message.Routine}
	}
	if routine, urgent := in.hasRoom(task{priority: message.Routine}), in.hasRoom(task{priority: message.Urgent}); routine || !urgent {
		t.Errorf("a routine one has room: %v; an urgent one: %v", routine, urgent)
	}
	if in.applying[use{}] = (task{priority: message.Urgent}); in.hasRoom(task{priority: message.Urgent}) {
		t.Error("urgent ones have room without end")
	}
}

// timers is a clock that keeps what it is asked to call.
type timers struct {
	clock
	due map[time.Duration][]func()
}

func (t *timers) After(wait time.Duration, call func()) loop.Timer {
	t.due[wait] = append(t.due[wait], call)
	return nil
}

func TestOnlyAPatchThatIsStillBeingAppliedIsAnnounced(t *testing.T) {
	var announced []digest.Short
	l := &timers{due: map[time.Duration][]func(){}}
	in := &Intake{loop: l, alarm: loop.NewAlarm(l, func() {}), applying: map[use]task{}, arriving: map[use]*arrival{}}
	in.OnApply = func(target digest.Short) { announced = append(announced, target) }
	ends := map[digest.Short]func(error){}
	begin := func(patch message.Patch, _ depot.PieceReader, done func(error)) { ends[patch.Target] = done }
	const brief, long = 1, 2
	for _, target := range []digest.Short{brief, long} {
		in.apply(task{Patch: message.Patch{Target: target}}, begin, func(message.Patch, error) {})
	}
	ends[brief](nil)
	for _, call := range l.due[longApply] {
		call()
	}
	if !slices.Equal(announced, []digest.Short{long}) {
		t.Errorf("machines are told to expect %v", announced)
	}
}
