package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// latest is how many pairs of each priority a report lists.
const latest = 3

// Figures is the report for programs.
type Figures struct {
	score.Figures
	Traffic   Traffic   `json:"traffic"`
	Forecasts Forecasts `json:"forecasts"`
	Kept      []Kept    `json:"kept,omitempty"`
}

// Figures sums the outcome up.
func (o *Outcome) Figures() Figures {
	return Figures{o.Result.Figures(), o.Traffic, o.Forecasts, o.Kept}
}

// Report is the checker's report, and where the time and the bytes went.
func (o *Outcome) Report() string {
	lines := []string{"mean minutes lost at each stage, and the latest pairs", fmt.Sprintf("%-9s", "") + columns(stageNames[:], "%10s")}
	for priority := message.Urgent; priority <= message.Bulk; priority++ {
		delays := slices.DeleteFunc(slices.Clone(o.Delays), func(d Delay) bool { return d.Op.Priority != priority })
		if len(delays) == 0 {
			continue
		}
		lines = append(lines, fmt.Sprintf("%-9s", priority)+meanMinutes(delays))
		slices.SortStableFunc(delays, func(a, b Delay) int { return cmp.Compare(b.Lateness(), a.Lateness()) })
		for i, d := range delays[:min(latest, len(delays))] {
			lines = append(lines, fmt.Sprintf("%-9s%s  op %d, %s on %s", "", meanMinutes(delays[i:i+1]), d.Op.Line, d.Op.App, d.Cluster))
		}
	}
	t, mb := o.Traffic, func(bytes int64) float64 { return float64(bytes) / 1e6 }
	f, share := o.Forecasts, func(pairs int) float64 { return 100 * float64(pairs) / float64(max(1, len(o.Delays))) }
	lines = append(lines,
		fmt.Sprintf("the ETA at the save named the right window for %.1f%% of pairs; %.1f%% came earlier, %.1f%% later, and %.1f%% had none; the cautious time held for %.1f%%",
			share(f.Right), share(f.Earlier), share(f.Later), share(f.None), share(f.Cautious)),
		fmt.Sprintf("MB sent: payload %.1f, spare copies %.1f, sized repair %.1f, idle repair %.1f, repeats %.1f, acknowledgements %.1f",
			mb(t.Sent.Payload), mb(t.Sent.Spare), mb(t.Sent.SizedRepair), mb(t.Sent.IdleRepair), mb(t.Sent.Repeats), mb(t.Sent.Acks)),
		fmt.Sprintf("MB of pieces arrived: %.1f; already held %.1f (%.2f%%), and %.1f more as spare copies; refused %.1f",
			mb(t.Arrived), mb(t.Again), 100*float64(t.Again)/float64(max(1, t.Arrived)), mb(t.SpareAgain), mb(t.Refused)))
	return strings.Join(slices.Concat(lines, keptLines(o.Kept), o.Unsettled), "\n") + "\n\n" + o.Result.Report()
}

func meanMinutes(delays []Delay) string {
	var mean [stages]float64
	for _, d := range delays {
		for stage, seconds := range d.Stages {
			mean[stage] += seconds / 60 / float64(len(delays))
		}
	}
	return columns(mean[:], "%10.1f")
}

func columns[T any](values []T, format string) (line string) {
	for _, value := range values {
		line += fmt.Sprintf(format, value)
	}
	return line
}

// Table has a line of comma-separated values for each delivered pair, in seconds.
func (o *Outcome) Table() []byte {
	table := fmt.Appendln(nil, "op,app,cluster,priority,generation,at,eta,floor,lateness,wait,status lateness"+columns(stageNames[:], ",%s"))
	for _, d := range o.Delays {
		times := append([]float64{d.Op.At.Seconds(), d.ETA, d.Floor, d.Lateness(), d.Wait(), d.StatusLateness}, d.Stages[:]...)
		table = fmt.Appendf(table, "%d,%s,%s,%v,%d%s\n", d.Op.Line, d.Op.App, d.Cluster, d.Op.Priority, d.Generation, columns(times, ",%.0f"))
	}
	return table
}
