package archive

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/shelf"
	"lodestar/internal/platform/disk"
)

const (
	// tierBytes of each tier's pages are read for one answer, the latest first. Further back, the hours must do.
	tierBytes = 4 << 20
	// An answer has mostPlots, each with mostSeries, each with the extremes of so many buckets.
	mostPlots, mostSeries, buckets = 40, 8, 120
)

// Plots answers from an archive's KV, or from a frozen copy of it. It reads the pages
// twice, first to choose the series, so that its memory does not grow with the site.
func Plots(kv disk.Reader, q Question) []api.Plot {
	pages, concern := q.samplePages(kv), map[logbook.Key]float64{}
	q.visit(pages, func(key logbook.Key, samples []logbook.Sample) {
		_, _, name := key.Parts()
		for _, sample := range logbook.Extremes(samples) {
			if name == logbook.DiskFree || name == logbook.MachineMemory {
				sample.Value = -sample.Value
			}
			if worst, seen := concern[key]; !seen || sample.Value > worst {
				concern[key] = sample.Value
			}
		}
	})
	byName := map[string][]logbook.Key{}
	for key := range concern {
		_, _, name := key.Parts()
		byName[name] = append(byName[name], key)
	}
	delete(byName, logbook.DiskSize)
	names := slices.SortedFunc(maps.Keys(byName), ownFirst)
	names = names[:min(len(names), mostPlots)]
	chosen := map[logbook.Key]*[buckets][]logbook.Sample{}
	for _, name := range names {
		keys := byName[name]
		slices.SortFunc(keys, func(a, b logbook.Key) int { return cmp.Or(cmp.Compare(concern[b], concern[a]), cmp.Compare(a, b)) })
		for _, key := range keys[:min(len(keys), mostSeries)] {
			chosen[key] = new([buckets][]logbook.Sample)
		}
	}
	q.visit(pages, func(key logbook.Key, samples []logbook.Sample) {
		if kept := chosen[key]; kept != nil {
			for _, sample := range samples {
				bucket := &kept[(sample.Time-q.From)*buckets/(q.To-q.From+1)]
				*bucket = logbook.Extremes(append(*bucket, sample))
			}
		}
	})
	plots := []api.Plot{}
	for _, name := range names {
		keys := byName[name]
		plot := api.Plot{Name: name, More: max(0, len(keys)-mostSeries)}
		for _, key := range keys[:len(keys)-plot.More] {
			series := seriesOf(key, slices.Concat(chosen[key][:]...))
			series.Size = concern[logbook.KeyOf(series.Source, series.App, logbook.DiskSize, series.Labels)]
			plot.Series = append(plot.Series, series)
		}
		plots = append(plots, plot)
	}
	return plots
}

// ownFirst puts Lodestar's own metrics before the apps'.
func ownFirst(a, b string) int {
	rank := func(name string) string { return strings.Replace("_"+name, "_lodestar_", " ", 1) }
	return cmp.Compare(rank(a), rank(b))
}

func (q Question) samplePages(kv disk.Reader) (pages []logbook.Page) {
	for tier := logbook.Events + 1; tier < logbook.Tiers; tier++ {
		bytes := 0
		for page := range shelf.Between(kv, q.Site, tier, q.From, q.To) {
			pages, bytes = append(pages, page), bytes+len(page.Body)
			if bytes > tierBytes {
				break
			}
		}
	}
	return pages
}

// visit is given the samples that are wanted, and never an empty list.
func (q Question) visit(pages []logbook.Page, visit func(logbook.Key, []logbook.Sample)) {
	unwanted := func(s logbook.Sample) bool {
		return s.Time < q.From || s.Time > q.To || math.IsNaN(s.Value) || math.IsInf(s.Value, 0)
	}
	for _, page := range pages {
		_ = page.Samples(func(key logbook.Key, samples []logbook.Sample) { // one that cannot be read shows as a break in the lines
			source, app, _ := key.Parts()
			if cmp.Or(q.App, app) != app || cmp.Or(q.Source, source) != source || !q.Sees(app) {
				return
			}
			samples = slices.DeleteFunc(samples, unwanted)
			if len(samples) > 0 {
				visit(key, samples)
			}
		})
	}
}

func seriesOf(key logbook.Key, samples []logbook.Sample) api.Series {
	series := api.Series{Labels: key.Labels()}
	series.Source, series.App, _ = key.Parts()
	for _, sample := range samples {
		series.Times, series.Values = append(series.Times, sample.Time), append(series.Values, sample.Value)
	}
	return series
}
