package probation

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/rule"
	"lodestar/internal/protocol/spec"
)

var begun = known.Probation{Generation: 1}

func newCase(machines int, rules ...string) (j *Judge, slots []*place.Slot) {
	j = New(spec.Rollout{Probation: spec.Duration(time.Hour), FailIf: rules}, true, begun, 1)
	for machine := range machines {
		settled := order.Settled{Generation: 1, State: message.Running, Watch: j.Watch()}
		slots = append(slots, &place.Slot{Machine: machine, Slot: order.Slot{Version: 1, Phase: order.Proven, Ran: true, Settled: settled}})
	}
	return j, slots
}

func readings(terms ...float64) order.Readings {
	var read []rule.Reading
	for _, value := range terms {
		read = append(read, rule.Reading{Series: []rule.Series{{Value: value}}})
	}
	return order.Readings{Rules: [][]rule.Reading{read}}
}

func TestALeaderThatWasFrozenCountsLittleOfThat(t *testing.T) {
	j, slots := newCase(1)
	j.Review(begun, Facts{Now: time.Minute, Slots: slots})
	if finding := j.Review(begun, Facts{Now: 5 * time.Hour, Slots: slots}); finding.Passes || j.Status().Left < 58*60 {
		t.Errorf("it found %+v, with %d s left", finding, j.Status().Left)
	}
}

func TestASumSaysNothingUntilEveryInstanceIsHeard(t *testing.T) {
	j, slots := newCase(2, "sum(rate(requests_total[5m])) < 10")
	for machine := range 2 {
		now := time.Minute + time.Duration(machine)*j.tick()
		j.Hear(slots[machine], readings(4), now)
		if finding := j.Review(begun, Facts{Now: now, Slots: slots}); (finding.Charge != nil) != (machine == 1) {
			t.Errorf("with %d heard, it found %+v", machine+1, finding)
		}
	}
}

func TestTwoExitsStillCastDoubtOnceTheirMachineHasForgottenThem(t *testing.T) {
	for _, c := range []struct {
		name       string
		remembered []order.Incident
		healthy    time.Duration
		passes     bool
	}{
		{"both are forgotten", nil, time.Minute, false},
		{"one is forgotten", []order.Incident{{ID: 2, Exit: true}}, time.Minute, false},
		{"the new instance has lasted", nil, time.Hour, true},
		{"the machine knows both, and calls it steady", []order.Incident{{ID: 1, Exit: true}, {ID: 2, Exit: true}}, time.Minute, true},
	} {
		fresh, slots := newCase(1)
		served, now := known.Probation{Generation: 1, Served: time.Hour, Exits: []uint64{1, 2}}, 2*time.Hour
		slots[0].Incidents, slots[0].HealthySince = c.remembered, now-c.healthy
		if finding := New(fresh.rollout, true, served, 1).Review(served, Facts{Now: now, Slots: slots}); finding.Passes != c.passes || finding.Charge != nil {
			t.Errorf("%s: it found %+v", c.name, finding)
		}
	}
}

func TestMetricsStayMissingUntilTheyAreSeen(t *testing.T) {
	j, slots := newCase(1, "errors > 1")
	recorded, now := begun, time.Duration(0)
	review := func(slots []*place.Slot) bool {
		now += j.tick()
		if next := j.Review(recorded, Facts{Now: now, Slots: slots}).Progress; next != nil {
			if next.Compare(recorded) <= 0 {
				t.Fatalf("the record went from %+v to %+v", recorded, *next)
			}
			recorded = *next
		}
		return j.Status().Blind
	}
	for range 10 {
		review(slots)
	}
	if !review(nil) || !review(slots) {
		t.Error("a restart of the agent ended it")
	}
	if j = New(j.rollout, true, recorded, 1); !j.Status().Blind || !review(nil) || !review(slots) {
		t.Error("a new leader ended it")
	}
	for range 2 {
		if j.Hear(slots[0], readings(0), now); review(slots) {
			t.Error("it outlasted the metrics' return")
		}
	}
	if recorded.Blind {
		t.Error("the next leader would bring it back")
	}
}

// BenchmarkOneTick hears every machine once, and reviews.
func BenchmarkOneTick(b *testing.B) {
	for _, machines := range []int{2, 1000} {
		b.Run(fmt.Sprint(machines), func(b *testing.B) {
			j, slots := newCase(machines, "rate(errors_total[5m]) / rate(requests_total[5m]) > 0.02")
			read, now := readings(0, 10), time.Duration(0)
			for b.Loop() {
				now += j.tick()
				for _, s := range slots {
					j.Hear(s, read, now)
				}
				j.Review(begun, Facts{Now: now, Slots: slots})
			}
		})
	}
}
