package agent

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/logbook/scrape"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/rule"
	"lodestar/internal/protocol/spec"
)

// On probation a machine only witnesses. The leader judges, since it alone knows whether the apps
// that this one needs were up.

// watched reports whether the slot has a version whose settlement came with an order.Watch.
func (s *slot) watched() bool {
	return s.Settled.Watch != nil && s.Version != nil && s.Version.ID == s.Settled.Good && s.Settled.Generation == s.Generation
}

// spell is order.Slot.Spell, or 0 if no instance is healthy.
func (s *slot) spell() uint64 {
	if !s.current() || s.instance.phase < order.Healthy {
		return 0
	}
	sum := sha256.Sum256(fmt.Append(nil, s.instance.id, s.Well))
	return binary.BigEndian.Uint64(sum[:])
}

// noteSettlement comes before the slot takes one up. What an earlier watch saw says nothing of the next.
func (s *slot) noteSettlement(next order.Settled, version *order.Version) {
	sameWatch := next.Generation == s.Settled.Generation && next.State == s.Settled.State && order.SameFiles(s.Good, version)
	if next.Watch == nil || !sameWatch {
		s.Incidents = nil
		s.stopMetering()
	}
}

// noteIncident keeps the latest few, and the last words of the newest.
func (s *slot) noteIncident(exit bool, problem string) {
	if !s.watched() {
		return
	}
	id, settled := s.agent.draw(), s.Settled
	s.agent.runtime(s.Version.Spec.Runtime).Tail(s.app, false, tailBytes, func(tail []byte, dropped int64) {
		if !s.watched() || s.Settled.Generation != settled.Generation || s.Settled.State != settled.State {
			return
		}
		kept := slices.Clone(s.Incidents[max(0, len(s.Incidents)+1-order.MostExits):])
		for i := range kept {
			kept[i].Failure.Tail = nil
		}
		s.Incidents, s.edited = append(kept, order.Incident{ID: id, Exit: exit, Failure: order.Failure{Problem: problem, Tail: tail, Dropped: dropped}}), true
		s.changed()
	})
}

// metering samples one instance for the rules of a watch.
type metering struct {
	instance *instance
	chosen   spec.Metrics
	// meters has one for each term of each rule.
	meters [][]*rule.Meter
	next   loop.Timer
}

func (s *slot) stopMetering() {
	if s.metering != nil {
		stop(&s.metering.next)
		s.metering = nil
	}
}

// stepMetering gives each instance meters of its own, once it is healthy.
func (s *slot) stepMetering() {
	wanted := s.watched() && len(s.Settled.Watch.Rules) > 0 && s.current()
	if !wanted || s.metering != nil && s.metering.instance != s.instance {
		s.stopMetering()
	}
	if !wanted || s.metering != nil || s.instance.phase < order.Healthy {
		return
	}
	rules, err := rule.ParseAll(s.Settled.Watch.Rules)
	if err != nil {
		s.agent.loop.Log().Warn("cannot read an app's rules", "app", s.app, "error", err)
	}
	m := &metering{instance: s.instance, chosen: spec.Metrics{HTTP: s.Version.Spec.Metrics.HTTP}, meters: make([][]*rule.Meter, len(rules))}
	for i, parsed := range rules {
		for _, term := range parsed.Terms {
			m.meters[i], m.chosen.Keep = append(m.meters[i], rule.NewMeter(term)), append(m.chosen.Keep, term.Metric)
		}
	}
	s.metering = m
	s.meter(m)
}

func (s *slot) meter(m *metering) {
	s.scrape(m.chosen, func(result scrape.Result) {
		if s.metering != m || s.instance != m.instance {
			return
		}
		readings := m.read(s.agent.loop, result)
		readings.App = s.app
		s.agent.tell(s.app, order.Encode(order.FromAgent{Readings: &readings}))
		m.next = s.agent.loop.After(s.Settled.Watch.Every, func() { s.meter(m) })
	})
}

func (m *metering) read(l loop.Loop, result scrape.Result) (readings order.Readings) {
	if result.Excess > 0 { // a ratio of some of the series could be anything
		result.Problem = fmt.Sprintf("the rules' metrics have %d series too many or too long; the limit is %d", result.Excess, scrape.MostSeries)
	}
	if result.Problem != "" {
		return order.Readings{Problem: result.Problem}
	}
	points := make([]rule.Point, len(result.Points))
	for i, point := range result.Points {
		points[i] = rule.Point(point)
	}
	readings.Rules = make([][]rule.Reading, len(m.meters))
	for i, meters := range m.meters {
		for _, meter := range meters {
			readings.Rules[i] = append(readings.Rules[i], meter.Read(l.Elapsed(), points))
		}
	}
	return readings
}
