package agent

import (
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// bench is one agent, with a runtime that notes its steps and a leader that permits every start.
type bench struct {
	*world.World
	depot.Depot
	DataTags
	agent  *Agent
	events func(Event)
	steps  []string
	// checking is how long a check of the files takes, and stopping a stop.
	checking, stopping time.Duration
}

func newBench(t *testing.T) *bench {
	b := &bench{World: world.New(1)}
	b.NewSite("site").Add(lan.Machine(0), func(p *world.Process) {
		var err error
		config := Config{Loop: p, KV: p.KV(), Known: p.KV(), Tags: b, Net: p.Net(), Depot: b, Freezes: func() int { return 0 }}
		config.Runtimes = map[spec.Runtime]Runtime{spec.Process: benchRuntime{bench: b}}
		if b.agent, err = New(config); err != nil {
			t.Fatal(err)
		}
		b.agent.sessions[0].role = order.Leader
	}).Start()
	b.Run(time.Second)
	return b
}

func (b *bench) All() (map[string]uint64, error) { return nil, nil }
func (b *bench) Set(string, uint64)              {}
func (b *bench) Has(digest.Sum) bool             { return true }
func (b *bench) Retain([]digest.Sum)             {}

// run orders a version, and waits for its start.
func (b *bench) run(generation uint64) {
	s := b.agent.slot("web")
	s.obey(order.Order{Generation: generation, Run: order.NewVersion(digest.Of(nil), spec.DefaultApp(), generation)})
	b.RunUntil(time.Minute, func() bool { return s.launch.asking() != 0 })
	s.permit(0, order.Permit{Ask: s.launch.asking(), Generation: generation, Kept: true})
}

type benchRuntime struct {
	Runtime
	*bench
}

func (r benchRuntime) Retain([]digest.Sum) {}
func (r benchRuntime) Start(Instance)      { r.steps = append(r.steps, "start") }

func (r benchRuntime) Tail(string, bool, int, func([]byte, int64)) {}

func (r benchRuntime) Watch(events func(Event)) []Instance {
	r.events = events
	return nil
}

func (r benchRuntime) Prepare(_ string, _ digest.Sum, done func(error)) {
	r.steps = append(r.steps, "check")
	r.agent.loop.After(r.checking, func() { done(nil) })
}

func (r benchRuntime) Stop(id string) {
	r.agent.loop.After(r.stopping, func() {
		r.steps = append(r.steps, "exit")
		r.events(Event{ID: id, Exited: true})
	})
}

func TestFilesAreCheckedAfterTheOldInstanceHasGone(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		b := newBench(t)
		b.checking, b.stopping = 300*time.Millisecond, 100*time.Millisecond
		if b.run(1); crashes { // in the middle of the next check
			benchRuntime{bench: b}.Stop(b.agent.slot("web").instance.id)
		}
		b.run(2)
		if got := strings.Join(b.steps, " "); got != "check start check exit check start" {
			t.Errorf("the steps were: %s", got)
		}
	}
}
