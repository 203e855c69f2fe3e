package sim

import (
	"cmp"
	"slices"
	"sort"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/scenario"
)

// Forecasts counts the delivered pairs by whether the ETA that was given with
// the save named the window in which they were delivered.
type Forecasts struct {
	Right   int `json:"right"`
	Earlier int `json:"earlier"` // delivered in an earlier window
	Later   int `json:"later"`
	None    int `json:"none"`
	// Cautious counts those delivered by the window of the cautious time, or else of the ETA.
	Cautious int `json:"cautious"`
}

type opTarget struct {
	line    int
	cluster string
}

func (r *run) noteForecasts(op *scenario.Op, saved api.Saved) {
	for _, cluster := range saved.Clusters {
		if cluster.ETA != nil {
			r.etas[opTarget{op.Line, cluster.Name}] = cluster.ETA.Sub(scenario.Epoch).Seconds()
			r.cautious[opTarget{op.Line, cluster.Name}] = cmp.Or(cluster.Forecast.Cautious, cluster.ETA).Sub(scenario.Epoch).Seconds()
		}
	}
}

func (r *run) forecasts(delays []Delay) (f Forecasts) {
	openings := map[string][]float64{}
	for _, cluster := range r.scenario.Fleet.Clusters {
		openings[cluster.Name] = r.openings(cluster.Node)
	}
	for _, d := range delays {
		window := func(t float64) int { return sort.SearchFloat64s(openings[d.Cluster], t+1) }
		if d.ETA != 0 && window(d.Done) <= window(r.cautious[opTarget{d.Op.Line, d.Cluster}]) {
			f.Cautious++
		}
		switch {
		case d.ETA == 0:
			f.None++
		case window(d.Done) < window(d.ETA):
			f.Earlier++
		case window(d.Done) > window(d.ETA):
			f.Later++
		default:
			f.Right++
		}
	}
	return f
}

// openings lists when a cluster begins to hear again, by the plan.
func (r *run) openings(cluster contact.Node) (openings []float64) {
	var heard [][2]float64
	for _, c := range r.scenario.Plan.Schedule().Contacts {
		if c.To == cluster {
			heard = append(heard, [2]float64{(c.Start.Sub(scenario.Epoch) + c.Delay).Seconds(), (c.End.Sub(scenario.Epoch) + c.Delay).Seconds()})
		}
	}
	slices.SortFunc(heard, func(a, b [2]float64) int { return slices.Compare(a[:], b[:]) })
	var until float64
	for _, span := range heard {
		if span[0] > until {
			openings = append(openings, span[0])
		}
		until = max(until, span[1])
	}
	return openings
}
