package agent

import (
	"testing"
	"time"

	"lodestar/internal/cluster/order"
)

func TestAnInstanceWhoseCommandHasEndedIsNotProven(t *testing.T) {
	for name, events := range map[string][]Event{
		"it runs on":       {{Healthy: true}},
		"after its check":  {{Healthy: true}, {Ending: true}},
		"before its check": {{Ending: true}, {Healthy: true}},
	} {
		b := newBench(t)
		b.run(1)
		b.Run(time.Second)
		started := b.agent.slot("web").instance
		for _, event := range events {
			event.ID = started.id
			b.events(event)
		}
		b.Run(time.Minute)
		if proven := started.phase == order.Proven; proven != (len(events) == 1) {
			t.Errorf("%s: proven is %v", name, proven)
		}
	}
}
