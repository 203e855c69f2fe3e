package probation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/rule"
)

// Bounds on the evidence of a breach.
const (
	keptScrapes   = 6
	shownSeries   = 3
	evidenceBytes = 2 << 10
)

// metrics is the rules, and what the machines have lately said of their terms.
type metrics struct {
	rules []*rule.Rule
	// unreadable is set if a later release has written the rules.
	unreadable error
	// scrapes has each healthy instance's last few, oldest first. awaited is when it was first found healthy.
	scrapes map[int][]scraped
	awaited map[int]time.Duration
	// last is the reading that stands until due. A large site has news far more often than new scrapes.
	last reading
	due  time.Duration
}

type scraped struct {
	order.Readings
	at time.Duration
}

// reading is what the rules say.
type reading struct {
	breach *suspicion
	// missing says why some rule cannot be applied. unjudged says why one has not cleared the release just now.
	missing, unjudged string
	// unheard is set while some instance has no recent scrape, or none is healthy.
	unheard bool
}

func newMetrics(texts []string) metrics {
	m := metrics{scrapes: map[int][]scraped{}}
	m.rules, m.unreadable = rule.ParseAll(texts)
	return m
}

func (m *metrics) hear(machine int, readings order.Readings, now time.Duration) {
	fits := func(terms []rule.Reading, r *rule.Rule) bool { return len(terms) == len(r.Terms) }
	if readings.Problem == "" && !slices.EqualFunc(readings.Rules, m.rules, fits) {
		readings = order.Readings{Problem: "its agent reads the rules differently"}
	}
	kept := m.scrapes[machine]
	m.scrapes[machine] = append(kept[max(0, len(kept)+1-keptScrapes):], scraped{readings, now})
}

// read applies the rules to the healthy instances. excused reports whether what began at some time is another app's fault.
func (m *metrics) read(healthy []*place.Slot, now, tick, patience time.Duration, excused func(from time.Duration) bool) reading {
	if m.unreadable != nil {
		return reading{missing: m.unreadable.Error()}
	}
	if now < m.due {
		return reading{missing: m.last.missing, unjudged: m.last.unjudged, unheard: m.last.unheard}
	}
	awaited := map[int]time.Duration{}
	for _, s := range healthy {
		awaited[s.Machine] = cmp.Or(m.awaited[s.Machine], now)
	}
	m.awaited, m.due, m.last = awaited, now+tick/2, reading{}
	for index, r := range m.rules {
		one := m.apply(index, healthy, now, patience)
		if one.breach != nil && excused(one.breach.from) {
			one = reading{unjudged: "the rule " + r.Text + " holds, but a needed app may be to blame"}
		}
		m.last = reading{breach: cmp.Or(m.last.breach, one.breach), missing: brief(m.last.missing, one.missing), unjudged: brief(m.last.unjudged, one.unjudged)}
	}
	silent := func(s *place.Slot) bool {
		latest, _ := m.latest(s.Machine, now, patience)
		return latest == nil
	}
	m.last.unheard = len(m.rules) > 0 && (len(healthy) == 0 || slices.ContainsFunc(healthy, silent))
	return m.last
}

func brief(first, second string) string {
	return order.Truncate(cmp.Or(first, second), app.LongestNote)
}

func (m *metrics) apply(index int, healthy []*place.Slot, now, patience time.Duration) reading {
	r := m.rules[index]
	var instances []rule.Instance
	var silence string
	for _, s := range healthy {
		latest, problem := m.latest(s.Machine, now, patience)
		silence = cmp.Or(silence, problem)
		if latest != nil && !slices.ContainsFunc(latest[index], func(r rule.Reading) bool { return r.Early }) {
			instances = append(instances, rule.Instance{Machine: s.Machine, Readings: latest[index]})
		}
	}
	if len(instances) == 0 || r.Pools && len(instances) < len(healthy) {
		return reading{missing: silence, unjudged: "the rule " + r.Text + " has too few samples yet"}
	}
	result := r.Evaluate(instances)
	if len(result.Breaches) == 0 {
		return reading{missing: cmp.Or(result.Missing, silence)}
	}
	worst := result.Breaches[0]
	if at := slices.IndexFunc(instances, worst.IsOf); at >= 0 {
		instances = instances[at : at+1]
	}
	failure := order.Failure{Problem: fmt.Sprintf("the rule %s holds, at %v", r.Text, worst), Tail: m.evidence(index, instances, now)}
	return reading{breach: &suspicion{Charge: Charge{instances[0].Machine, failure}, from: now - r.Window() - r.Window()/rule.Steps - patience, seen: now}}
}

// latest is a machine's last good scrape, unless that is too old. One that fails is no problem until then.
func (m *metrics) latest(machine int, now, patience time.Duration) (rules [][]rule.Reading, problem string) {
	for _, scrape := range slices.Backward(m.scrapes[machine]) {
		problem = cmp.Or(problem, scrape.Problem)
		if scrape.Problem == "" && now-scrape.at <= patience {
			return scrape.Rules, ""
		}
	}
	if now-m.awaited[machine] <= patience {
		return nil, ""
	}
	return nil, fmt.Sprintf("the instance on machine %d gives no metrics: %s", machine, cmp.Or(problem, "it does not answer"))
}

// evidence lists the values behind a breach, newest first.
func (m *metrics) evidence(index int, instances []rule.Instance, now time.Duration) []byte {
	r := m.rules[index]
	text := "lodestar: the samples behind " + r.Text + "\n"
	for back := 1; back <= keptScrapes; back++ {
		for _, instance := range instances {
			kept := m.scrapes[instance.Machine]
			if back > len(kept) || kept[len(kept)-back].Problem != "" {
				continue
			}
			scrape := kept[len(kept)-back]
			line := fmt.Sprintf("machine %d, %v before: %s\n", instance.Machine, (now - scrape.at).Round(time.Second), describe(r, scrape.Rules[index]))
			line = order.Truncate(line, evidenceBytes/2)
			if len(text)+len(line) > evidenceBytes {
				return []byte(text)
			}
			text += line
		}
	}
	return []byte(text)
}

// describe gives each term's largest series.
func describe(r *rule.Rule, readings []rule.Reading) string {
	var terms []string
	for i, reading := range readings {
		largest := slices.SortedStableFunc(slices.Values(reading.Series), func(x, y rule.Series) int { return cmp.Compare(y.Value, x.Value) })
		var values []string
		for _, series := range largest[:min(len(largest), shownSeries)] {
			values = append(values, series.String())
		}
		terms = append(terms, r.Terms[i].Text+" = "+cmp.Or(strings.Join(values, ", "), "none"))
	}
	return strings.Join(terms, "; ")
}
