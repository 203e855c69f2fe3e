package agent

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// leak is a machine whose app prints its secret to a log that outlives the agent.
type leak struct {
	*bench
	host    *world.Host
	log     string
	refuses bool
	// kept is what the app also prints, from its data.
	kept string
}

type leakyRuntime struct {
	benchRuntime
	leak *leak
}

func (r leakyRuntime) Start(instance Instance) {
	if r.steps = append(r.steps, "start"); r.leak.refuses {
		r.agent.loop.Post(func() { r.events(Event{ID: instance.ID, Exited: true, Refused: true}) })
		return
	}
	r.leak.log = string(instance.Mask().Apply([]byte("it is "+instance.Env["DB"]+r.leak.kept), 0))
}

func (r leakyRuntime) Tail(_ string, _ bool, _ int, done func([]byte, int64)) {
	done([]byte(r.leak.log), 0)
}

func newLeak(t *testing.T, seed uint64) *leak {
	l := &leak{bench: &bench{World: world.New(seed)}}
	l.host = l.NewSite("site").Add(lan.Machine(0), func(p *world.Process) {
		var err error
		config := Config{Loop: p, KV: p.KV(), Known: p.KV(), Tags: l.bench, Net: p.Net(), Depot: l.bench, Freezes: func() int { return 0 }}
		config.Runtimes = map[spec.Runtime]Runtime{spec.Process: leakyRuntime{benchRuntime{bench: l.bench}, l}}
		if l.agent, err = New(config); err != nil {
			t.Fatal(err)
		}
		l.agent.sessions[0].role = order.Leader
	})
	l.host.Start()
	l.Run(time.Second)
	return l
}

// deploy orders an instance or a hook, and permits it for up to a minute. It reports whether it started.
func (l *leak) deploy(generation uint64, secret string, hook bool) bool {
	app := spec.DefaultApp()
	app.Sealed = map[string][]byte{"DB": []byte(secret)}
	s, version := l.agent.slot("web"), order.NewVersion(digest.Of(nil), app, 0)
	if l.steps = nil; hook {
		s.obey(order.Order{Hook: &order.Hook{ID: generation, Generation: generation, Version: *version}})
	} else {
		s.obey(order.Order{Generation: generation, Run: version})
	}
	ask := func() uint64 { return max(s.status().Ask, s.status().Hook.Ask) }
	for range 600 {
		if l.Run(100 * time.Millisecond); ask() != 0 {
			s.permit(0, order.Permit{Ask: ask(), Generation: generation, Kept: true, Env: map[string]string{"DB": secret}})
		}
		if slices.Contains(l.steps, "start") {
			return true
		}
	}
	return false
}

func (l *leak) sent() (text string) {
	l.agent.runtime(spec.Process).Tail("web", false, 100, func(tail []byte, _ int64) { text = string(tail) })
	return text
}

func TestASecretIsMaskedThoughPowerIsCutAsItsInstanceStarts(t *testing.T) {
	for seed := range uint64(20) { // each loses another part of what was not synced
		l, hook := newLeak(t, seed), seed%2 == 0
		if !l.deploy(1, "first secret", hook) {
			t.Fatal("it did not start")
		}
		l.host.PowerOff()
		l.host.Start()
		if l.Run(time.Second); l.sent() != "it is ***" {
			t.Errorf("hook is %v, and the log is %q", hook, l.sent())
		}
	}
}

func TestAnOldHooksLogShowsNoChangedSecretOnceTheStateIsLost(t *testing.T) {
	l := newLeak(t, 1)
	if !l.deploy(1, "first secret", true) {
		t.Fatal("the hook did not start")
	}
	hookLog := l.log
	l.host.Kill()
	l.host.Disk().Wipe()
	l.host.Start()
	l.Run(time.Second)
	if !l.deploy(2, "second secret", false) || l.sent() != "it is ***" {
		t.Fatalf("after the loss: steps %v, and the instance's log is %q", l.steps, l.sent())
	}
	if l.log = hookLog; l.sent() != "it is ***" { // the fake has one log, where a runtime keeps the hook's apart
		t.Errorf("the hook's log is sent as %q", l.sent())
	}
}

func TestNewSecretsWaitForNoDisk(t *testing.T) {
	for name, spoil := range map[string]func(*world.Disk){
		"full": func(d *world.Disk) { d.SetFull(true) }, "slow": func(d *world.Disk) { d.SetSyncTime(12 * time.Second) },
	} {
		l := newLeak(t, 1)
		l.deploy(1, "first secret", false)
		spoil(l.host.Disk())
		if !l.deploy(2, "second secret", true) || l.sent() != "it is ***" || !l.deploy(3, "third secret", false) || l.sent() != "it is ***" {
			t.Errorf("on a %s disk: steps %v, and the log is %q", name, l.steps, l.sent())
		}
	}
}

func TestAnEarlierSecretThatTheAppHasKeptIsMasked(t *testing.T) {
	l := newLeak(t, 1)
	l.deploy(1, "first secret", false)
	l.refuses = true
	l.deploy(2, "second secret", false)
	l.refuses, l.kept = false, ", and was first secret"
	if l.deploy(3, "third secret", false); l.sent() != "it is ***, and was ***" {
		t.Errorf("the log is %q", l.sent())
	}
}
