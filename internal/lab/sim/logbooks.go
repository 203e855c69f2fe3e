package sim

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/archive"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
)

// agentsOwnExits are those that an agent notes with no word from the simulated runtime.
var agentsOwnExits = regexp.MustCompile(`stayed unhealthy|no agent ran|has no \w+ runtime`)

// crash is an exit that no agent asked for.
type crash struct {
	cluster, subject string
	at               time.Duration
}

func (r *runtime) witnessCrash(in *instance) {
	if !in.Hook && !in.stopping {
		r.run.crashes = append(r.run.crashes, crash{cluster: r.cluster, subject: in.App + " on " + lan.Machine(r.machine).String(), at: r.run.now()})
	}
}

// checkLogbooks reads each replica's disk. No logbook may show an exit that did not happen, or show one twice.
// Where no fault has touched a cluster, its logbook has every exit up to the time that it calls complete, or else a gap.
func (r *run) checkLogbooks() {
	for index := range lan.Replicas {
		p := r.groundReplica(index).host.Process()
		if p == nil {
			continue
		}
		for _, c := range r.scenario.Fleet.Clusters {
			question := archive.Question{Site: c.Node, To: 1 << 36, Each: true, Sees: func(string) bool { return true }, Known: api.Logbook{Site: c.Name}}
			r.checkLogbook(archive.Events(p.KV(), []archive.Question{question})[0])
		}
	}
}

func (r *run) checkLogbook(book api.Logbook) {
	broke := func(format string, args ...any) {
		r.findings = append(r.findings, score.Finding{Promise: score.Honest, Text: "the logbook of " + book.Site + fmt.Sprintf(format, args...)})
	}
	untold := slices.DeleteFunc(slices.Clone(r.crashes), func(c crash) bool { return c.cluster != book.Site })
	whole := book.CompleteTo != nil && !book.Earlier && !r.tampered &&
		!slices.ContainsFunc(r.played, func(f scenario.Fault) bool { return f.Target.Site == book.Site })
	for _, event := range book.Events {
		whole = whole && event.Kind != "gap"
		if agentsOwnExits.MatchString(event.Text) || event.Kind != "exit" && event.Kind != "out-of-memory" {
			continue
		}
		subject := event.App + " on " + event.Sources[0]
		at := slices.IndexFunc(untold, func(c crash) bool { return c.subject == subject })
		if at < 0 {
			broke(" has an exit of %s at %v that did not happen: %s", subject, event.Time, event.Text)
			return
		}
		untold = slices.Delete(untold, at, at+1)
	}
	r.checkLines(book, whole, broke)
	if whole && len(untold) > 0 && world.Epoch.Add(untold[0].at+time.Minute).Before(*book.CompleteTo) {
		broke(" is complete to %v, but lacks the exit of %s at %.0f s", book.CompleteTo, untold[0].subject, untold[0].at.Seconds())
	}
}
