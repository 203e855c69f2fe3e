package agent

import (
	"strings"
	"testing"

	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// printer is a runtime whose survivor has written a text unmasked, as under release 1.0.
type printer struct {
	Runtime
	text     string
	survivor Instance
	events   func(Event)
}

func (p *printer) Watch(events func(Event)) []Instance {
	p.events = events
	return []Instance{p.survivor}
}

func (p *printer) Start(instance Instance) {
	p.events(Event{ID: instance.ID, Exited: true, Refused: true, Problem: p.text})
}

func (p *printer) Tail(_ string, _ bool, limit int, done func([]byte, int64)) {
	done([]byte(p.text[max(0, len(p.text)-limit):]), 0)
}

func withSecret(id, secret string) Instance {
	return Instance{ID: id, App: "web", Spec: spec.App{Sealed: map[string][]byte{"DB": nil}}, Env: map[string]string{"DB": secret, "DAY": "today"}}
}

func TestASurvivorsSecretIsMaskedAfterItsEndAndAtAnyLimit(t *testing.T) {
	const text = "first line\ncannot log in with XQZJXQZJ today"
	p := &printer{text: text, survivor: withSecret("old", "XQZJXQZJ")}
	r := maskAll(map[spec.Runtime]Runtime{"": p})[""]
	r.Watch(func(event Event) {
		if want := strings.Replace(text, "XQZJXQZJ", "***", 1); event.Problem != want {
			t.Errorf("the problem is %q", event.Problem)
		}
	})
	p.events(Event{ID: "old", Exited: true, Problem: text})
	for n := range 2 * order.FormerSecrets { // none of them starts, so the log stays
		r.Start(withSecret("new", strings.Repeat("#", 1+n)))
	}
	for limit := 1; limit <= len(text); limit++ {
		r.Tail("web", false, limit, func(tail []byte, _ int64) {
			if strings.ContainsAny(string(tail), "XQZJ") || len(tail) > limit || !strings.HasSuffix(string(tail), "y") {
				t.Errorf("the last %d bytes are %q", limit, tail)
			}
		})
	}
}
