package agent

import (
	"bytes"
	"maps"
	"slices"

	"lodestar/internal/cluster/agent/mask"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/spec"
)

const maskPrefix = "agent/mask/"

// masked is a runtime whose logs and problems show no secret's value. All that
// an app prints leaves the machine through it.
type masked struct {
	Runtime
	kv disk.KV
	// apps names the app of each live instance, by ID.
	apps map[string]string
}

// masks are those of the last two sets of secrets that an app's instances, and
// its hooks, were started with. A log can be that of the instance before.
type masks struct {
	Instances [2]mask.Mask `cbor:"1,keyasint"`
	Hooks     [2]mask.Mask `cbor:"2,keyasint"`
}

func maskAll(runtimes map[spec.Runtime]Runtime, kv disk.KV) map[spec.Runtime]Runtime {
	all := map[spec.Runtime]Runtime{}
	for name, runtime := range runtimes {
		all[name] = &masked{Runtime: runtime, kv: kv, apps: map[string]string{}}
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

func (r *masked) stored(app string) masks {
	data, _ := r.kv.Get(maskPrefix + app)
	stored, _ := order.Decode[masks](data) // an app without secrets has none
	return stored
}

func (r *masked) mask(app string) mask.Mask {
	stored := r.stored(app)
	return slices.Concat(stored.Instances[0], stored.Instances[1], stored.Hooks[0], stored.Hooks[1])
}

// learn stores a mask, since a log outlives its instance and this agent.
func (r *masked) learn(instance Instance) {
	r.apps[instance.ID] = instance.App
	if len(instance.Spec.Sealed) == 0 {
		return
	}
	var values []string
	for _, name := range slices.Sorted(maps.Keys(instance.Spec.Sealed)) {
		values = append(values, instance.Env[name])
	}
	stored, fresh := r.stored(instance.App), mask.Of(values...)
	last := &stored.Instances
	if instance.Hook {
		last = &stored.Hooks
	}
	if !slices.Equal(last[0], fresh) {
		last[0], last[1] = fresh, last[0]
		var batch disk.Batch
		batch.Set(maskPrefix+instance.App, order.Encode(stored))
		r.kv.Write(&batch)
		r.kv.Sync(func() {})
	}
}

func (r *masked) Watch(events func(Event)) []Instance {
	survivors := r.Runtime.Watch(func(event Event) {
		if event.Problem != "" {
			event.Problem = order.Brief(string(r.mask(r.apps[event.ID]).Apply([]byte(event.Problem), 0)))
		}
		if event.Exited {
			delete(r.apps, event.ID)
		}
		events(event)
	})
	for _, survivor := range survivors {
		r.learn(survivor)
	}
	return survivors
}

func (r *masked) Start(instance Instance) {
	r.learn(instance)
	r.Runtime.Start(instance)
}

// Tail reads further back than it is asked to, to find a secret that the limit cuts.
func (r *masked) Tail(app string, hook bool, limit int, done func([]byte, int64)) {
	m := r.mask(app)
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
