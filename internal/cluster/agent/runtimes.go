package agent

import (
	"fmt"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// runtime returns the runtime that a spec names.
func (a *Agent) runtime(name spec.Runtime) Runtime {
	if runtime, ok := a.config.Runtimes[name]; ok {
		return runtime
	}
	return absent{agent: a, name: name}
}

// absent stands in for a runtime that this machine lacks. Whatever it starts
// exits at once, so the generation fails and says why.
type absent struct {
	agent *Agent
	name  spec.Runtime
}

func (absent) Watch(func(Event)) []Instance { return nil }
func (absent) Stop(string)                  {}
func (absent) Retain([]digest.Sum)          {}

func (r absent) Prepare(_ string, _ digest.Sum, done func(error)) {
	r.agent.loop.Post(func() { done(nil) })
}

func (r absent) Purge(_ string, done func(error)) { r.agent.loop.Post(func() { done(nil) }) }

func (r absent) Tail(_ string, _ bool, _ int, done func([]byte, int64)) {
	r.agent.loop.Post(func() { done(nil, 0) })
}

func (r absent) Start(instance Instance) {
	r.agent.loop.Post(func() {
		r.agent.hear(Event{ID: instance.ID, Exited: true, Problem: fmt.Sprintf("this machine has no %s runtime; set it up in the agent's node.yaml", r.name)})
	})
}

// Recaller is a Runtime that must know of what has run on the machine, though it has stopped.
type Recaller interface {
	Runtime
	// Recall is called before any Start.
	Recall(app string, ran spec.App)
}

// recall tells the runtimes of the versions that an earlier agent ran in the slot.
func (s *slot) recall() {
	ran := []*order.Version{s.Good}
	if s.Ran {
		ran = append(ran, s.Version)
	}
	for _, version := range ran {
		if version == nil {
			continue
		}
		if runtime, ok := as[Recaller](s.agent.runtime(version.Spec.Runtime)); ok {
			runtime.Recall(s.app, version.Spec)
		}
	}
}
