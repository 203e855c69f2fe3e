package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/usage"
	"lodestar/internal/lab/world"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/printed"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// What commanded apps print for the logbook.

const errorPattern = "^error"

func keepErrors(app *spec.App, s usage.Settings) {
	if s.Errors && (app.Runtime == spec.Process || app.Runtime == spec.Container) {
		app.Logs.Keep = errorPattern
	}
}

// printout is the log of one start. It has an error and another line at once, and again in each period.
type printout struct {
	*usage.Process
	id uint64
}

// noisy versions print often, and no two errors alike.
func (p printout) noisy() bool { return p.Version%3 == 2 }

func (p printout) period() time.Duration {
	if p.noisy() {
		return 40 * time.Second
	}
	return 7 * time.Minute
}

func (p printout) errors(now time.Duration) int64 {
	if p.To != usage.Never {
		now = p.To
	}
	return 1 + int64((now-p.From)/p.period())
}

func (r *runtime) beginPrintout(in *instance) {
	if in.Spec.Logs.Keep != "" && in.Hook == in.Spec.Job {
		p := printout{in.process, uint64(len(r.run.printouts) + 1)}
		r.run.printouts, r.printouts = append(r.run.printouts, p), append(r.printouts, p)
	}
}

// Output counts a place in errors, and not in bytes.
func (r *runtime) Output(app string, hook bool, after []printed.Place, _ int, done func(printed.Output)) {
	var output printed.Output
	kept := slices.DeleteFunc(slices.Clone(r.printouts), func(p printout) bool { return p.App != app || p.Once != hook })
	for _, p := range kept[max(0, len(kept)-2):] {
		var log printed.Log
		var from int64
		if at := slices.IndexFunc(after, func(place printed.Place) bool { return place.File == p.id }); at >= 0 {
			from = after[at].Offset
		}
		now := r.run.commander.now()
		for n := from; n < p.errors(now); n++ {
			cause := "broker"
			if p.noisy() {
				cause = strings.Map(func(digit rune) rune { return digit - '0' + 'k' }, fmt.Sprint(n)) + strings.Repeat(" and so on", 20)
			}
			log.Stamps = append(log.Stamps, printed.Stamp{Offset: len(log.Text), Age: now - p.From - time.Duration(n)*p.period()})
			log.Text = fmt.Appendf(log.Text, "error %d: no %s\nserved %d\n", n, cause, n)
		}
		log.Whole = len(log.Text)
		output.Logs, output.Next = append(output.Logs, log), append(output.Next, printed.Place{File: p.id, Offset: p.errors(now)})
	}
	r.process.Post(func() { done(output) })
}

// checkLines allows only lines that match. Where no fault has touched the cluster, none is counted
// twice, and each app's first is there, or is counted, by the time that the logbook calls complete.
func (r *run) checkLines(book api.Logbook, untouched bool, broke func(format string, args ...any)) {
	left, told := map[string]int64{}, map[string]bool{}
	printouts := slices.DeleteFunc(slices.Clone(r.printouts), func(p printout) bool { return p.Cluster != book.Site })
	for _, p := range printouts {
		left[p.App+" on "+lan.Machine(p.Machine).String()] += p.errors(r.commander.now())
	}
	for _, event := range book.Events {
		told[event.App] = told[event.App] || logbook.Kind(event.Kind).OfLines()
		if event.Kind != string(logbook.Printed) {
			continue
		}
		subject := event.App + " on " + event.Sources[0]
		_, prints := left[subject]
		left[subject] -= int64(event.Count)
		if !prints || !strings.HasPrefix(event.Text, "printed: error ") || untouched && left[subject] < 0 {
			broke(" has more than %s printed, at %v: %s, %d times", subject, event.Time, event.Text, event.Count)
			return
		}
	}
	for _, p := range printouts {
		if untouched && !told[p.App] && world.Epoch.Add(p.From+2*time.Minute).Before(*book.CompleteTo) {
			broke(" is complete to %v, but has no line of %s, which printed one at %.0f s", book.CompleteTo, p.App, p.From.Seconds())
			return
		}
	}
}
