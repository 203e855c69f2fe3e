package agent

import (
	"bytes"
	"slices"

	"lodestar/internal/cluster/agent/mask"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// Mask hides the instance's secrets, and the earlier ones.
func (i Instance) Mask() mask.Mask {
	values := slices.Clone(i.Former)
	for name := range i.Spec.Sealed {
		values = append(values, i.Env[name])
	}
	return append(mask.Of(values...), i.Earlier...)
}

// masked is a runtime whose logs and problems show no secret's value. A runtime
// masks a log as it writes it. This covers the rest: problems, and the logs of
// what release 1.0 started.
type masked struct {
	Runtime
	// live is by ID. masks is by app, and all runtimes share it.
	live  map[string]Instance
	masks map[string]masks
}

type masks struct {
	// adopted is never dropped, since a log that was written without it may stay.
	adopted mask.Mask
	// recent is oldest first.
	recent []mask.Mask
}

func maskAll(runtimes map[spec.Runtime]Runtime) map[spec.Runtime]Runtime {
	all, shared := map[spec.Runtime]Runtime{}, map[string]masks{}
	for name, runtime := range runtimes {
		all[name] = &masked{Runtime: runtime, live: map[string]Instance{}, masks: shared}
	}
	return all
}

// as asks whether a runtime has further methods, which its mask would hide.
func as[T Runtime](runtime Runtime) (T, bool) {
	if wrapped, ok := runtime.(*masked); ok {
		runtime = wrapped.Runtime
	}
	found, ok := runtime.(T)
	return found, ok
}

func (r *masked) Watch(events func(Event)) []Instance {
	survivors := r.Runtime.Watch(func(event Event) {
		if event.Problem != "" {
			event.Problem = order.Brief(string(r.live[event.ID].Mask().Apply([]byte(event.Problem), 0)))
		}
		if event.Exited {
			delete(r.live, event.ID)
		}
		events(event)
	})
	for _, survivor := range survivors {
		known := r.masks[survivor.App]
		known.adopted = append(known.adopted, survivor.Mask()...)
		r.live[survivor.ID], r.masks[survivor.App] = survivor, known
	}
	return survivors
}

func (r *masked) Start(instance Instance) {
	known, own := r.masks[instance.App], instance.Mask()
	others := slices.DeleteFunc(known.recent, func(m mask.Mask) bool { return slices.Equal(m, own) })
	instance.Earlier = slices.Concat(instance.Earlier, slices.Concat(others...), known.adopted)
	known.recent = append(others[max(0, len(others)+1-order.FormerSecrets):], own)
	r.masks[instance.App] = known
	r.live[instance.ID] = instance
	r.Runtime.Start(instance)
}

// Tail reads further back than it is asked to, to find a secret that the limit cuts.
func (r *masked) Tail(app string, hook bool, limit int, done func([]byte, int64)) {
	m := r.masks[app].adopted
	if len(m) == 0 {
		r.Runtime.Tail(app, hook, limit, done)
		return
	}
	r.Runtime.Tail(app, hook, limit+m.Longest(), func(text []byte, dropped int64) {
		from := max(0, len(text)-limit)
		if from > 0 {
			from += bytes.IndexByte(text[from:len(text)-1], '\n') + 1
		}
		tail := m.Apply(text, from)
		done(tail[max(0, len(tail)-limit):], dropped+int64(bytes.Count(text[:from], []byte("\n"))))
	})
}
