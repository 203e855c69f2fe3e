package score

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"lodestar/internal/protocol/message"
)

// listed is how many findings a report prints.
const listed = 40

// Summary describes some durations, in seconds. Percentiles are by nearest rank.
type Summary struct {
	Count               int
	P50, P99, Mean, Max float64
}

// Summarize describes values.
func Summarize(values []float64) Summary {
	if len(values) == 0 {
		return Summary{}
	}
	sorted := slices.Sorted(slices.Values(values))
	rank := func(p float64) float64 { return sorted[int(math.Ceil(p*float64(len(sorted))))-1] }
	var sum float64
	for _, v := range sorted {
		sum += v
	}
	return Summary{Count: len(sorted), P50: rank(.5), P99: rank(.99), Mean: sum / float64(len(sorted)), Max: rank(1)}
}

// Lateness describes the pairs of some priorities, or of all if none is given.
func (r *Result) Lateness(priorities ...message.Priority) Summary {
	var values []float64
	for _, p := range r.Pairs {
		if len(priorities) == 0 || slices.Contains(priorities, p.Op.Priority) {
			values = append(values, p.Lateness())
		}
	}
	return Summarize(values)
}

// StatusLateness describes how late the ground showed the pairs.
func (r *Result) StatusLateness() Summary {
	values := make([]float64, len(r.Pairs))
	for i, p := range r.Pairs {
		values[i] = p.StatusLateness
	}
	return Summarize(values)
}

// Wait describes the whole time from each pair's op until it was done. Unlike lateness, it shows a floor that has moved.
func (r *Result) Wait() Summary {
	values := make([]float64, len(r.Pairs))
	for i, p := range r.Pairs {
		values[i] = p.Wait()
	}
	return Summarize(values)
}

// LastSite describes the time from each op until the last of its clusters was done.
func (r *Result) LastSite() Summary {
	longest := map[int]float64{}
	for _, p := range r.Pairs {
		longest[p.Op.Line] = max(longest[p.Op.Line], p.Wait())
	}
	return Summarize(slices.Collect(maps.Values(longest)))
}

// Figures is the report for programs. Times are in seconds.
type Figures struct {
	Scenario    string             `json:"scenario"`
	Broken      []Finding          `json:"broken"`
	Lateness    map[string]Summary `json:"lateness"`
	Wait        Summary            `json:"wait"`
	LastSite    Summary            `json:"lastSite"`
	Status      Summary            `json:"statusLateness"`
	Save        Summary            `json:"save"`
	LinkBytes   int64              `json:"linkBytes"`
	ReturnBytes float64            `json:"returnBytesPerMachineDay"`
	PaidBytes   int64              `json:"paidBytes"`
	Cost        float64            `json:"cost"`
	Contact     Grants             `json:"contactSeconds"`
}

// Figures sums the result up.
func (r *Result) Figures() Figures {
	lateness := map[string]Summary{"all": r.Lateness()}
	for priority := message.Urgent; priority <= message.Bulk; priority++ {
		lateness[priority.String()] = r.Lateness(priority)
	}
	return Figures{
		Scenario: r.Scenario, Broken: append([]Finding{}, r.Broken...), Lateness: lateness, Wait: r.Wait(), LastSite: r.LastSite(),
		Status: r.StatusLateness(), Save: Summarize(r.Saves), LinkBytes: r.LinkBytes, ReturnBytes: r.ReturnBytes, PaidBytes: r.PaidBytes, Cost: r.Cost, Contact: r.Grants,
	}
}

// MarshalJSON writes null for a time that never came.
func (s Summary) MarshalJSON() ([]byte, error) {
	fields := map[string]any{"count": s.Count, "p50": s.P50, "p99": s.P99, "mean": s.Mean, "max": s.Max}
	for name, value := range fields {
		if value == never {
			fields[name] = nil
		}
	}
	return json.Marshal(fields)
}

// Err is nil if every promise held.
func (r *Result) Err() error {
	if len(r.Broken) == 0 {
		return nil
	}
	// What was never delivered is often only the consequence of another finding.
	cause := max(0, slices.IndexFunc(r.Broken, func(f Finding) bool { return f.Promise != NeverDropped }))
	return fmt.Errorf("%d broken promises, such as %v", len(r.Broken), r.Broken[cause])
}

// Report is the text that the lab prints.
func (r *Result) Report() string {
	var lines []string
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	row := func(name string, s Summary) {
		if s.Count > 0 {
			say("%-9s%7d%9s%9s%9s%9s", name, s.Count, minutes(s.P50), minutes(s.P99), minutes(s.Mean), minutes(s.Max))
		}
	}
	for _, finding := range r.Broken[:min(listed, len(r.Broken))] {
		say("BROKEN %v", finding)
	}
	say("%s (%s, speed %g, %.1f h): minutes past the floor", r.Scenario, r.Run.Mode, r.Run.Speed, r.Run.Seconds/3600)
	say("%-9s%7s%9s%9s%9s%9s", "", "pairs", "p50", "p99", "mean", "max")
	for priority := message.Urgent; priority <= message.Bulk; priority++ {
		row(priority.String(), r.Lateness(priority))
	}
	row("all", r.Lateness())
	row("status", r.StatusLateness())
	row("save", Summarize(r.Saves))
	say("minutes from the op until it ran, on each of its clusters and on the last")
	row("wait", r.Wait())
	row("last site", r.LastSite())
	say("links carried %.3f GB; clusters sent %.0f bytes per machine per day", float64(r.LinkBytes)/1e9, r.ReturnBytes)
	if g := r.Grants; g.Extra > 0 {
		say("%.0f more minutes of contact were granted, %.1f%% of those planned", g.Extra/60, 100*g.Extra/max(1, g.Planned))
	}
	if r.PaidBytes > 0 {
		say("%.3f MB of that was paid for; bearers cost %.2f", float64(r.PaidBytes)/1e6, r.Cost)
	}
	for _, c := range r.Carriers {
		say("carrier %s was given %.1f MB, which took it %.0f s", c.Name, float64(c.Bytes)/1e6, c.Seconds)
	}
	if undelivered := r.undelivered(); undelivered > 0 {
		say("%d of %d pairs were never delivered", undelivered, len(r.Pairs))
	}
	say("%d broken promises%s", len(r.Broken), r.tally())
	return strings.Join(lines, "\n") + "\n"
}

func (r *Result) undelivered() (count int) {
	for _, p := range r.Pairs {
		if p.Done == never {
			count++
		}
	}
	return count
}

func (r *Result) tally() string {
	counts := map[Promise]int{}
	for _, finding := range r.Broken {
		counts[finding.Promise]++
	}
	var text string
	for _, promise := range []Promise{Saved, Ordered, Whole, Honest, NeverDropped, Available, Possible, Budget} {
		if counts[promise] > 0 {
			text += fmt.Sprintf("; %s %d", promise, counts[promise])
		}
	}
	return text
}

func minutes(seconds float64) string {
	if seconds == never {
		return "never"
	}
	return fmt.Sprintf("%.1f", seconds/60)
}
