package agent

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/protocol/spec"
)

type crampedRuntime struct {
	benchRuntime
	room *error
}

func (r crampedRuntime) CheckRoom(done func(error)) { done(*r.room) }

func TestAnInstanceIsNotStoppedForOneThatCouldNotStart(t *testing.T) {
	b, room := newBench(t), error(syscall.ENOSPC)
	b.agent.config.Runtimes[spec.Process] = crampedRuntime{benchRuntime{bench: b}, &room}
	if b.run(1); !slices.Contains(b.steps, "start") {
		t.Fatal("with nothing to lose, no start was tried")
	}
	if b.run(2); slices.Contains(b.steps, "exit") {
		t.Fatal("the instance was stopped")
	}
	room = nil
	if b.Run(5 * time.Minute); !slices.Contains(b.steps, "exit") {
		t.Fatal("with room again, the instance stays")
	}
}
