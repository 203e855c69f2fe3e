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
	// live has each live instance, by ID.
	live map[string]source
	// unused has a log's newest mask while nothing has run with it. The next then
	// takes its place, and the one before stays, like its log.
	unused map[appLog]mask.Mask
	// unsaved are the masks that starts are waiting for, by app and oldest first.
	unsaved map[string][]mask.Mask
}

// appLog is where an app's instances print, or its hooks.
type appLog struct {
	app  string
	hook bool
}

// source is an instance's log, and the mask of its secrets.
type source struct {
	log  appLog
	mask mask.Mask
}

func logOf(instance Instance) appLog { return appLog{instance.App, instance.Hook} }

// masks are those of the last two sets of secrets that an app's instances, and
// its hooks, were started with. A log can be that of the instance before.
type masks struct {
	Instances [2]mask.Mask `cbor:"1,keyasint"`
	Hooks     [2]mask.Mask `cbor:"2,keyasint"`
}

func maskAll(runtimes map[spec.Runtime]Runtime, kv disk.KV) map[spec.Runtime]Runtime {
	all, unused, unsaved := map[spec.Runtime]Runtime{}, map[appLog]mask.Mask{}, map[string][]mask.Mask{}
	live := map[string]source{}
	for name, runtime := range runtimes {
		all[name] = &masked{Runtime: runtime, kv: kv, live: live, unused: unused, unsaved: unsaved}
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

// maskOf is empty for an instance without secrets.
func maskOf(instance Instance) mask.Mask {
	var values []string
	for _, name := range slices.Sorted(maps.Keys(instance.Spec.Sealed)) {
		values = append(values, instance.Env[name])
	}
	return mask.Of(values...)
}

// learn stores a mask, since a log outlives its instance and this agent.
func (r *masked) learn(log appLog, fresh mask.Mask) {
	stored := r.stored(log.app)
	last := &stored.Instances
	if log.hook {
		last = &stored.Hooks
	}
	if len(fresh) == 0 || slices.Equal(last[0], fresh) {
		return
	}
	if r.unused[log] == nil || r.running(log, last[0]) {
		last[1] = last[0]
	}
	last[0], r.unused[log] = fresh, fresh
	var batch disk.Batch
	batch.Set(maskPrefix+log.app, order.Encode(stored))
	r.kv.Write(&batch)
	r.kv.Sync(func() {})
}

// running reports whether a live instance prints to a log under a mask, even one that has given no sign yet.
func (r *masked) running(log appLog, m mask.Mask) bool {
	for _, s := range r.live {
		if s.log == log && slices.Equal(s.mask, m) {
			return true
		}
	}
	return false
}

// covers reports whether an instance's mask is durable. If not, saved is called once it is.
func (r *masked) covers(instance Instance, saved func()) bool {
	stored, fresh := r.stored(instance.App), maskOf(instance)
	same := func(m mask.Mask) bool { return slices.Equal(m, fresh) }
	if len(fresh) == 0 || slices.ContainsFunc(append(stored.Instances[:], stored.Hooks[:]...), same) && !slices.ContainsFunc(r.unsaved[instance.App], same) {
		return true
	}
	r.learn(logOf(instance), fresh)
	r.unsaved[instance.App] = append(r.unsaved[instance.App], fresh)
	r.kv.Sync(func() {
		r.unsaved[instance.App] = r.unsaved[instance.App][1:]
		saved()
	})
	return false
}

func (r *masked) Watch(events func(Event)) []Instance {
	survivors := r.Runtime.Watch(func(event Event) {
		from := r.live[event.ID]
		if event.Problem != "" {
			event.Problem = order.Brief(string(r.mask(from.log.app).Apply([]byte(event.Problem), 0)))
		}
		if !event.Refused && slices.Equal(from.mask, r.unused[from.log]) {
			delete(r.unused, from.log)
		}
		if event.Exited {
			delete(r.live, event.ID)
		}
		events(event)
	})
	for _, survivor := range survivors {
		r.follow(survivor)
	}
	return survivors
}

func (r *masked) follow(instance Instance) {
	p := source{logOf(instance), maskOf(instance)}
	r.live[instance.ID] = p
	r.learn(p.log, p.mask)
}

func (r *masked) Start(instance Instance) {
	r.follow(instance)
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
