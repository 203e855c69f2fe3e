package agent

import (
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/logbook"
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

// lastWords is a runtime whose log can be read.
type lastWords struct{ Runtime }

func (lastWords) Stop(string) {}

func (lastWords) Tail(_ string, _ bool, _ int, done func([]byte, int64)) { done([]byte("bye"), 3) }

// A controller that hears of an instance's end may stop it for that reason, as on a drained machine.
func TestAnExitIsInTheLogbookUnlessItsStopCameFirst(t *testing.T) {
	for steps, want := range map[string]int{"end": 1, "end stop": 1, "end stop end": 1, "stop": 0, "stop end": 0} {
		b := newBench(t)
		b.run(1)
		s := b.agent.slot("web")
		in := s.instance
		in.runtime = lastWords{in.runtime}
		for step := range strings.FieldsSeq(steps) {
			if step == "stop" {
				s.stopInstance()
			} else {
				b.events(Event{ID: in.id, Ending: true})
			}
		}
		b.events(Event{ID: in.id, Exited: true, Problem: "exit status 7"})
		exits := 0
		b.agent.recorder.Connect(func(entry logbook.Entry) {
			if e := entry.Event; e != nil && e.Kind == logbook.Exit && e.Text == "exit status 7" {
				exits++
			}
		})
		if exits != want {
			t.Errorf("%s: the logbook has %d exits, want %d", steps, exits, want)
		}
	}
}

func TestTheExitOfAnInstanceThatServesBesideItsSuccessorIsInTheLogbook(t *testing.T) {
	for asked, want := range map[bool]int{false: 1, true: 0} {
		b := newBench(t)
		b.run(1)
		s := b.agent.slot("web")
		in := s.instance
		in.runtime, in.phase, s.instance = lastWords{in.runtime}, order.Proven, nil
		if s.setOutgoing(in); asked {
			in.stop(true)
		}
		b.events(Event{ID: in.id, Exited: true, Problem: "exit status 7"})
		exits := 0
		b.agent.recorder.Connect(func(entry logbook.Entry) {
			if e := entry.Event; e != nil && e.Kind == logbook.Exit && string(e.Tail) == "bye" {
				exits++
			}
		})
		if exits != want {
			t.Errorf("asked to stop: %v; the logbook has %d exits, want %d", asked, exits, want)
		}
	}
}
