package agent

import (
	"strings"
	"testing"

	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/spec"
)

// printer is a runtime whose instances print a text, and fail with it.
type printer struct {
	Runtime
	text   string
	events func(Event)
}

func (p *printer) Watch(events func(Event)) []Instance { p.events = events; return nil }
func (p *printer) Start(instance Instance) {
	p.events(Event{ID: instance.ID, Exited: true, Problem: p.text})
}

func (p *printer) Tail(_ string, _ bool, limit int, done func([]byte, int64)) {
	done([]byte(p.text[max(0, len(p.text)-limit):]), 0)
}

func TestASecretIsMaskedEvenByTheNextAgentAndAtAnyLimit(t *testing.T) {
	const text = "first line\ncannot log in with XQZJXQZJ today"
	w := world.New(1)
	w.NewHost("machine", func(p *world.Process) {
		open := func() Runtime { return maskAll(map[spec.Runtime]Runtime{"": &printer{text: text}}, p.KV())[""] }
		first, problem := open(), ""
		first.Watch(func(event Event) { problem = event.Problem })
		first.Start(Instance{ID: "1", App: "web", Spec: spec.App{Sealed: map[string][]byte{"DB": nil}}, Env: map[string]string{"DB": "XQZJXQZJ", "DAY": "today"}})
		if want := strings.Replace(text, "XQZJXQZJ", "***", 1); problem != want {
			t.Errorf("the problem is %q", problem)
		}
		for limit := 1; limit <= len(text); limit++ {
			open().Tail("web", false, limit, func(tail []byte, _ int64) {
				if strings.ContainsAny(string(tail), "XQZJ") || len(tail) > limit || !strings.HasSuffix(string(tail), "y") {
					t.Errorf("the last %d bytes are %q", limit, tail)
				}
			})
		}
	}).Start()
}
