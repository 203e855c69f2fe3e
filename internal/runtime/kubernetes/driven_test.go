package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kubernetes/plan"
)

// These are stored in clusters, so the tests spell them out.
const (
	ownerLabel         = "lodestar/app"
	inventoryKey       = "inventory"
	restartAnnotation  = "lodestar/restart"
	sealedAnnotation   = "lodestar/sealed"
	templateAnnotation = "lodestar/template"
	mayBeLeft          = "Kubernetes still has claims that may be this app's: "
)

var (
	storagePath     = []string{"spec", "resources", "requests", "storage"}
	whenDeletedPath = []string{"spec", "persistentVolumeClaimRetentionPolicy", "whenDeleted"}
	deadline        = time.Duration(spec.DefaultApp().Rollout.Deadline)
)

// driven is an instance, or a removal, whose checks the test makes. Its clock moves only by skip.
type driven struct {
	*converger
	server
	m     *machine
	time  time.Time
	lines strings.Builder
	// before is called ahead of each write, as a freeze would come.
	before func(kube.Write)
	// started is set once a write has let a Job run.
	started bool
}

func (m *machine) drive(desired plan.Desired) *driven {
	d := &driven{server: m.client, m: m, time: time.Now(), before: func(kube.Write) {}}
	d.converger = m.newConverger(desired, &d.lines)
	d.converger.server, d.now, d.desired.Images = d, func() time.Time { return d.time }, m.pinned(m.app)
	return d
}

func (m *machine) driven(generation uint64, manifests ...string) *driven {
	started := m.instance(generation)
	started.ID, started.Release, started.Spec.Rollout = fmt.Sprint("driven-", m.Loop.Rand().Uint64()), m.Lay(m.app, m.release(manifests...)), spec.DefaultApp().Rollout
	return m.drive(must(plan.Render(started, must(m.open(started.Release)), m.config.Registry.String())))
}

func (m *machine) removal(generation uint64, purge bool) *driven {
	return m.drive(plan.Desired{App: m.app, Generation: generation, Purge: purge, Deadline: deadline})
}

func (d *driven) lastGood() *driven {
	d.desired.LastGood = true
	return d
}

func (d *driven) abandoning() *driven {
	d.desired.Abandon = true
	return d
}

func (d *driven) yielding() *driven {
	d.desired.Yields = true
	return d
}

func (d *driven) isCalledOff() {
	d.m.t.Helper()
	d.m.equal("whether it is called off", d.ends().CalledOff, "true")
}

func (d *driven) Write(ctx context.Context, write kube.Write) (kube.Object, error) {
	d.before(write)
	live, err := d.server.Write(ctx, write)
	d.started = d.started || write.Verb != kube.Deleting && live.Get("spec", "suspend") == false
	return live, err
}

func (d *driven) skip(by time.Duration) *driven {
	d.time = d.time.Add(by)
	return d
}

// until checks until a condition holds.
func (d *driven) until(what string, holds func(plan.Plan) bool) (last plan.Plan) {
	d.m.t.Helper()
	defer func() {
		if d.m.t.Failed() {
			d.m.t.Log(d.lines.String())
		}
	}()
	d.m.k.Await(what, func() bool {
		last = d.check(d.m.t.Context())
		d.log.tell(last)
		return holds(last)
	})
	return last
}

// ends checks until the app is ready, or removed, with nothing left to prune.
func (d *driven) ends() plan.Plan {
	d.m.t.Helper()
	return d.until("the end", func(p plan.Plan) bool { return p.Verdict == nil && p.Untidy == nil })
}

// waits checks until the verdict is to wait for a reason.
func (d *driven) waits(reason string) *driven {
	d.m.t.Helper()
	last := d.until(reason, func(p plan.Plan) bool { return p.Verdict == nil || strings.Contains(p.Verdict.Error(), reason) })
	if !errors.Is(last.Verdict, kube.ErrNotYet) {
		d.m.t.Fatalf("got %v, want a wait for %q\n%s", last.Verdict, reason, &d.lines)
	}
	return d
}

// writesLate freezes an instance just before it writes an object, while something else happens. It dies after that write.
func (d *driven) writesLate(name string, happens func()) *driven {
	d.m.t.Helper()
	ctx, die := context.WithCancel(d.m.t.Context())
	defer die()
	direct := d.server
	defer func() { d.server = direct }()
	d.server = freezing{direct, name, happens, die}
	d.m.k.Await("the late write", func() bool { return d.check(ctx).Verdict != nil && ctx.Err() != nil })
	return d
}

type freezing struct {
	server
	name           string
	happens, after func()
}

func (f freezing) Write(ctx context.Context, write kube.Write) (kube.Object, error) {
	if write.Ref.Name == f.name {
		f.happens()
		defer f.after()
	}
	return f.server.Write(ctx, write)
}

func owner(object kube.Object) string { return object.Text("metadata", "labels", ownerLabel) }
