package rule

import (
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Term is a selector, with the rate or increase around it if it has one.
type Term struct {
	Text, Metric string
	// Window is 0 for the metric's latest value.
	Window    time.Duration
	perSecond bool
	matchers  []matcher
	// summed is set if only the sum of its series matters, so that a machine need send no more.
	summed bool
}

type matcher struct {
	label   string
	values  *regexp.Regexp
	negated bool
}

// selects reports whether a series of the term's metric is chosen. known is false if it lacks a
// label that the term needs, such as the `job` that a Prometheus server would have added.
func (t *Term) selects(labels map[string]string) (chosen, known bool) {
	chosen, known = true, true
	for _, m := range t.matchers {
		if value, has := labels[m.label]; m.values.MatchString(value) == m.negated {
			chosen, known = false, known && has
		}
	}
	return chosen, known
}

// Point is one series of a scrape.
type Point struct {
	Name   string
	Labels map[string]string
	Value  float64
}

// Reading is a term's value on one instance.
type Reading struct {
	// Absent is set if the instance has no such metric, or none with the labels that the term asks about.
	Absent bool `cbor:"1,keyasint,omitempty"`
	// Early is set until the instance has been sampled for the term's whole window.
	Early  bool     `cbor:"2,keyasint,omitempty"`
	Series []Series `cbor:"3,keyasint,omitempty"`
}

// Steps is how many samples of a window a Meter keeps.
const Steps = 10

// Meter follows one term on one instance.
type Meter struct {
	term     *Term
	counters map[string]counter
	// marks are oldest first. Only the first is older than the window.
	marks []mark
}

// mostCounters bounds a Meter whose series keep changing their labels.
const mostCounters = 400

// counter is one series as it was last seen, and its rise since it first was, across resets.
type counter struct {
	seen       time.Duration
	raw, risen float64
	// repeated is set from its second sample on. One sample shows no rate, not a rate of 0.
	repeated bool
}

type mark struct {
	at    time.Duration
	risen map[string]float64
}

// NewMeter returns one that has seen nothing.
func NewMeter(term *Term) *Meter { return &Meter{term: term, counters: map[string]counter{}} }

// Read takes the next scrape. now is on a clock that is never set.
func (m *Meter) Read(now time.Duration, points []Point) Reading {
	reading, values := Reading{Absent: true}, map[string]float64{}
	for _, point := range points {
		if point.Name != m.term.Metric {
			continue
		}
		chosen, known := m.term.selects(point.Labels)
		reading.Absent = reading.Absent && !known
		if chosen {
			values[labelText(point.Labels)] += point.Value // masking a secret can make two series one
		}
	}
	if m.term.Window > 0 {
		values, reading.Early = m.rise(now, values)
	}
	if reading.Absent { // what it last rose by says nothing of the present
		return reading
	}
	for _, labels := range slices.Sorted(maps.Keys(values)) {
		reading.Series = append(reading.Series, Series{Labels: labels, Value: values[labels]})
	}
	if m.term.summed {
		reading.Series = reduce("sum", reading.Series)
	}
	return reading
}

// count remembers a series for a window after it was last seen, and takes a new one's first value for
// no rise. A counter that is missing from a few scrapes would otherwise seem to rise by its whole total.
func (m *Meter) count(now time.Duration, raw map[string]float64) (risen map[string]float64) {
	for labels, c := range m.counters {
		if _, present := raw[labels]; !present && now-c.seen > m.term.Window {
			delete(m.counters, labels)
			for _, mark := range m.marks {
				delete(mark.risen, labels)
			}
		}
	}
	for _, labels := range slices.Sorted(maps.Keys(raw)) {
		value := raw[labels]
		switch c, known := m.counters[labels]; {
		case math.IsNaN(value): // it would stay in the total
		case known && value >= c.raw:
			m.counters[labels] = counter{now, value, c.risen + value - c.raw, true}
		case known:
			m.counters[labels] = counter{now, value, c.risen + value, true}
		case len(m.counters) < mostCounters:
			m.counters[labels] = counter{now, value, 0, false}
		}
	}
	risen = make(map[string]float64, len(m.counters))
	for labels, c := range m.counters {
		risen[labels] = c.risen
	}
	return risen
}

func (m *Meter) rise(now time.Duration, raw map[string]float64) (rises map[string]float64, early bool) {
	risen, window := m.count(now, raw), m.term.Window
	if len(m.marks) == 0 || now-m.marks[len(m.marks)-1].at >= window/Steps {
		m.marks = append(m.marks, mark{now, risen})
	}
	for len(m.marks) > 1 && now-m.marks[1].at >= window {
		m.marks = m.marks[1:]
	}
	span := now - m.marks[0].at
	if span < window {
		return nil, true
	}
	rises = make(map[string]float64, len(risen))
	for labels, total := range risen {
		if c := m.counters[labels]; !c.repeated || c.seen <= m.marks[0].at {
			continue
		}
		rises[labels] = (total - m.marks[0].risen[labels]) / span.Seconds()
		if !m.term.perSecond {
			rises[labels] *= window.Seconds()
		}
	}
	for labels, value := range raw {
		if math.IsNaN(value) {
			rises[labels] = value
		}
	}
	return rises, false
}

func labelText(labels map[string]string) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		if labels[name] != "" { // to Prometheus, that is no label
			pairs = append(pairs, name+"="+strconv.Quote(labels[name]))
		}
	}
	return strings.Join(pairs, ",")
}
