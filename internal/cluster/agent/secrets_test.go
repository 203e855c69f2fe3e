package agent

import (
	"slices"
	"strings"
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
	r.leak.log = "it is " + instance.Env["DB"]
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

func TestOnAFullDiskOnlyNewSecretsWait(t *testing.T) {
	l := newLeak(t, 1)
	l.deploy(1, "first secret", false)
	l.host.Disk().SetFull(true)
	if l.deploy(2, "second secret", false) || !strings.Contains(l.agent.slot("web").status().Stuck, "disk") {
		t.Fatalf("steps %v, status %+v", l.steps, l.agent.slot("web").status())
	}
	if l.deploy(3, "second secret", true) || l.agent.slot("web").Hook.State != order.HookDeclined {
		t.Fatalf("steps %v, hook %+v", l.steps, l.agent.slot("web").Hook)
	}
	l.events(Event{ID: l.agent.slot("web").instance.id, Exited: true})
	if !l.deploy(4, "first secret", false) {
		t.Fatal("it cannot go back")
	}
	l.deploy(5, "second secret", false)
	l.host.Disk().SetFull(false)
	if !l.deploy(5, "second secret", false) || l.agent.slot("web").status().Stuck != "" {
		t.Errorf("with room again: steps %v, status %+v", l.steps, l.agent.slot("web").status())
	}
}

func TestSecretsThatNeverRanDoNotPushOutTheMaskOfTheLog(t *testing.T) {
	l := newLeak(t, 1)
	l.deploy(1, "first secret", false)
	l.refuses = true
	l.deploy(2, "second secret", false)
	if l.deploy(3, "third secret", false); l.sent() != "it is ***" {
		t.Errorf("the log is %q", l.sent())
	}
}

func TestSecretsThatWaitDoNotPushOutTheMaskOfTheRunningInstance(t *testing.T) {
	l := newLeak(t, 1)
	l.deploy(1, "first secret", false)
	l.host.Disk().SetFull(true)
	for generation, secret := range []string{"second secret", "third secret", "fourth secret"} {
		if l.deploy(uint64(2+generation), secret, false); slices.Contains(l.steps, "exit") || l.sent() != "it is ***" {
			t.Fatalf("with the %s: steps %v, and the log is %q", secret, l.steps, l.sent())
		}
		l.events(Event{ID: l.agent.slot("web").instance.id, Healthy: true})
	}
}
