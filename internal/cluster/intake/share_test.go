package intake

import (
	"fmt"
	"slices"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

func TestEachAppHasOneOwnerAndEachOwnerItsPart(t *testing.T) {
	t.Parallel()
	const apps = 600
	for count := 1; count <= 3; count++ {
		owned := make([]int, count)
		for i := range apps {
			var distances []int
			for place := range count {
				distances = append(distances, Share{place, count}.distance(fmt.Sprint("app-", i)))
			}
			if !slices.Equal(slices.Sorted(slices.Values(distances)), []int{0, 1, 2}[:count]) {
				t.Fatalf("app %d is at %v from the controllers", i, distances)
			}
			owned[slices.Index(distances, 0)]++
		}
		if slices.Min(owned) < apps/count*4/5 {
			t.Errorf("the controllers own %v", owned)
		}
	}
}

func TestUrgentWorkGoesFirstThenAControllersOwnAndThenTheEndOfAnothers(t *testing.T) {
	t.Parallel()
	of := func(priority message.Priority, distance int, size int64) task {
		return task{Patch: message.Patch{Size: size}, priority: priority, distance: distance}
	}
	want := []task{
		of(message.Urgent, 0, 9), of(message.Urgent, 2, 8), of(message.Routine, 0, 1), of(message.Routine, 0, 7), of(message.Bulk, 0, 2),
		of(message.Bulk, 1, 3), of(message.Routine, 1, 6), of(message.Routine, 1, 4), of(message.Bulk, 2, 5),
	}
	got := slices.Clone(want)
	slices.Reverse(got)
	if inTurn(got); !slices.EqualFunc(got, want, func(a, b task) bool { return a.Size == b.Size }) {
		t.Errorf("the order is %+v", got)
	}
}

func TestSpareWorkTakesOnlyAnIdleControllerAndNobodysPlace(t *testing.T) {
	t.Parallel()
	own, spare := task{priority: message.Routine}, task{priority: message.Routine, spare: true}
	in := &Intake{applying: map[use]task{}}
	if !in.hasRoom(spare) {
		t.Error("an idle controller does not help")
	}
	if in.applying[use{}] = spare; in.hasRoom(spare) {
		t.Error("it helps with two at once")
	}
	if in.applying[use{target: 1}], in.applying[use{target: 2}] = own, own; !in.hasRoom(own) {
		t.Error("its own waits for another's")
	}
}

func TestAnothersUrgentPatchPassesRoutineOnesButJoinsNoUrgentOne(t *testing.T) {
	t.Parallel()
	in, anothers := &Intake{applying: map[use]task{}}, task{priority: message.Urgent, distance: 1}
	for n := range maxApplying {
		in.applying[use{target: digest.Short(n + 1)}] = task{priority: message.Routine}
	}
	if !in.hasRoom(anothers) {
		t.Error("it waits for its owner")
	}
	if in.applying = map[use]task{{}: {priority: message.Urgent}}; in.hasRoom(anothers) {
		t.Error("it slows this controller's own")
	}
}
