package binder

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"lodestar/internal/logbook"
)

// Most series barely move from one hour to the next. So an hour's page has room for only some, and
// takes those that have changed most. The extremes of the others wait, and merge with the next hour's.
const (
	// A page has so many series for the site, and for each of its nodes. One takes about 10 bytes.
	seriesForSite, seriesForNode = 16, 4
	// An hour of waiting counts as this much change, so that every series has its turn.
	changeInAnHour = 0.02
	// A new leader looks so many hours back for extremes that wait. By then, waiting counts as much as any change.
	recalledHours = 50
)

// hours is what a leader has put off. A new one works that out from its shelf.
type hours struct {
	waiting logbook.Series
	sent    map[logbook.Key]extent
}

// extent is a series' lowest and highest value, in the time until an hour.
type extent struct {
	low, high float64
	until     int64
}

func extentOf(samples []logbook.Sample, until int64) extent {
	first, last := samples[0].Value, samples[len(samples)-1].Value
	return extent{min(first, last), max(first, last), until}
}

// putOff finds the extremes of some fine pages, before an hour, that are later than their series' last hourly page.
func putOff(hourly, fine []logbook.Page, before int64) logbook.Series {
	sentUntil, waiting := map[logbook.Key]int64{}, logbook.Series{}
	for _, page := range hourly {
		_ = page.Samples(func(key logbook.Key, _ []logbook.Sample) { // one that cannot be read has sent nothing
			sentUntil[key] = max(sentUntil[key], (page.To/hour+1)*hour)
		})
	}
	for _, page := range fine {
		_ = page.Samples(func(key logbook.Key, samples []logbook.Sample) { // one that cannot be read adds nothing
			samples = slices.DeleteFunc(samples, func(s logbook.Sample) bool {
				return s.Time < max(sentUntil[key], before-recalledHours*hour) || s.Time >= before
			})
			if len(samples) > 0 {
				waiting[key] = logbook.Extremes(append(waiting[key], samples...))
			}
		})
	}
	return waiting
}

func (h *hours) add(extremes logbook.Series) {
	for key, samples := range extremes {
		h.waiting[key] = logbook.Extremes(append(h.waiting[key], samples...))
	}
}

// choose takes the extremes of the hour that ends at some time, and returns those for its page.
func (h *hours) choose(fresh logbook.Series, end int64) logbook.Series {
	chosen, nodes := logbook.Series{}, map[string]bool{}
	for key, samples := range fresh {
		source, _, name := key.Parts()
		nodes[source] = true
		if strings.HasPrefix(name, "lodestar_") {
			h.waiting[key] = logbook.Extremes(append(h.waiting[key], samples...))
		} else {
			chosen[key] = samples // its app's file asks for it
		}
	}
	news := make(map[logbook.Key]float64, len(h.waiting))
	for key, samples := range h.waiting {
		news[key] = h.news(key, extentOf(samples, end))
	}
	keys := slices.SortedFunc(maps.Keys(news), func(a, b logbook.Key) int { return cmp.Or(cmp.Compare(news[b], news[a]), cmp.Compare(a, b)) })
	for _, key := range keys[:min(len(keys), seriesForSite+seriesForNode*len(nodes))] {
		chosen[key], h.sent[key] = h.waiting[key], extentOf(h.waiting[key], end)
		delete(h.waiting, key)
	}
	maps.DeleteFunc(h.sent, func(key logbook.Key, _ extent) bool { return fresh[key] == nil && h.waiting[key] == nil })
	return chosen
}

// news is how much a series would tell the ground. A restarted controller reads each hour of a disk, to see whether it is filling.
func (h *hours) news(key logbook.Key, now extent) float64 {
	if _, _, name := key.Parts(); name == logbook.DiskFree {
		return math.Inf(1)
	}
	was, known := h.sent[key]
	if !known {
		return 1
	}
	// The 1 keeps a processor that is all but idle from seeming to change.
	change := func(a, b float64) float64 { return math.Abs(a-b) / (max(math.Abs(a), math.Abs(b)) + 1) }
	return max(change(was.low, now.low), change(was.high, now.high)) + changeInAnHour*float64(now.until-was.until)/hour
}
