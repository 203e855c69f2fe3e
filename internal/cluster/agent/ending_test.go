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

func TestAnInstanceWhoseCommandHasEndedIsReportedAsGone(t *testing.T) {
	for _, lived := range []time.Duration{time.Second, time.Minute} { // before its proof, and after
		b := newBench(t)
		b.run(1)
		s := b.agent.slot("web")
		healthy := Event{ID: s.instance.id, Healthy: true, Port: 80}
		b.events(healthy)
		if b.Run(lived); s.status().Phase < order.Healthy {
			t.Fatalf("after %v it is %+v", lived, s.status())
		}
		for _, event := range []Event{{ID: healthy.ID, Ending: true}, healthy} { // a helper may still answer
			b.events(event)
			if status := s.status(); status.Phase != order.Idle || status.Port != 0 || !status.Busy {
				t.Errorf("after %v and %+v it is %+v", lived, event, status)
			}
		}
	}
}
