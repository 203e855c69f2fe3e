package emulator

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/world"
)

// Lengthened is the weather once a planned window, from start until end, lasts longer. One that
// ended in failure fails for longer, and one that strays from the plan gains as much at its real end.
func (w Weather) Lengthened(l contact.Link, start, end, extra time.Duration) Weather {
	w.Outages, w.Actual = slices.Clone(w.Outages), slices.Clone(w.Actual)
	realEnd := time.Duration(-1)
	for i, o := range w.Actual {
		if o.From == l.From && o.To == l.To && o.Start < end && o.End > start {
			realEnd, w.Actual[i].End = o.End, o.End+extra
			break
		}
	}
	for i, o := range w.Outages {
		if o.From != Selector(l.From) || o.To != Selector(l.To) || o.End != end {
			continue
		}
		w.Outages[i].End += extra
		if o.Start == realEnd {
			w.Outages[i].Start += extra
		}
	}
	return w
}

// SetWeather changes the outages and real openings of some links. Nodes are not told.
func (r *Radio) SetWeather(weather Weather, links []contact.Link) {
	r.weather = weather
	for _, l := range links {
		if s := r.stations[l.From]; s != nil && s.paths[way{Link: l}] != nil {
			s.paths[way{Link: l}].foresee(weather, world.Epoch)
		}
	}
}
