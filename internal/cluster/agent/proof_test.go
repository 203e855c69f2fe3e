package agent

import (
	"testing"
	"time"

	"lodestar/internal/cluster/order"
)

func TestOnlyACheckThatPassesAfterMinHealthyProves(t *testing.T) {
	passes := Event{Healthy: true, Checked: true}
	for name, later := range map[string][]Event{
		"it passes":               {passes},
		"it hangs":                {},
		"it fails, and then not":  {{Problem: "it took too long"}, passes},
		"its command ends, first": {{Ending: true}, passes},
	} {
		b := newBench(t)
		b.run(1)
		started := b.agent.slot("web").instance
		b.events(Event{ID: started.id, Healthy: true, Checked: true})
		b.Run(time.Minute)
		for _, event := range later {
			event.ID = started.id
			b.events(event)
		}
		if proven := started.phase == order.Proven; proven != (len(later) == 1) {
			t.Errorf("%s: proven is %v", name, proven)
		}
	}
}
