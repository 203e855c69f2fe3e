package ledger

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Two replicas that return with an old and an empty disk look like any restart,
// and the ledger goes back without a vouching. A report that knows more shows it.

const (
	// generationJump is more generations than any app makes between two backups.
	generationJump = 1_000_000
	// believable is far above any honest number, and far from wrapping.
	believable = math.MaxUint64 >> 11
)

// highestNumber is the highest generation or one-off that the ledger knows of.
func (l *Ledger) highestNumber() uint64 {
	highest := max(l.meta.RestoreBoundary, l.meta.OneOffs)
	for _, app := range l.apps {
		highest = max(highest, app.Newest, app.Seen)
	}
	return highest
}

func newestIn(status *message.AppStatus) uint64 {
	newest := status.Generation
	for _, waiting := range status.Waiting {
		newest = max(newest, waiting.Generation)
	}
	return newest
}

// explains reports whether the ledger sent what a cluster says that it has of an
// app, or knows already that it may have forgotten it.
func (l *Ledger) explains(site *Site, status *message.AppStatus) bool {
	newest := newestIn(status)
	if newest <= l.meta.RestoreBoundary || newest > believable {
		return true
	}
	cluster, pair := site.Name, site.pairs[status.App]
	if pair == nil || newest > pair.Steps[len(pair.Steps)-1].Generation {
		_, sent := l.Step(cluster, status.App, newest) // before the cluster was retired
		return sent
	}
	if step := pair.step(status.Generation); step != nil {
		return status.Generation <= l.meta.RestoreBoundary || !step.clashes(*status)
	}
	_, sent := l.Step(cluster, status.App, status.Generation)
	return sent || status.Generation <= l.meta.RestoreBoundary
}

// orphaned lists the generations that a cluster is rolling out without their releases, and
// of which the ledger knows nothing. Relays can read a receipt, so it names no app, and
// leaves out a number under which another app still awaits its release.
func (l *Ledger) orphaned(site *Site) (generations []uint64) {
	var awaited []uint64
	for _, status := range site.Report.Apps {
		if status.State != message.RollingOut || status.Release == 0 || slices.Contains(site.Report.Held, status.Release) {
			continue
		}
		if step, sent := l.Step(site.Name, status.App, status.Generation); sent && !step.clashes(status) {
			awaited = append(awaited, status.Generation)
		} else {
			generations = append(generations, status.Generation)
		}
	}
	return slices.DeleteFunc(generations, func(generation uint64) bool { return slices.Contains(awaited, generation) })
}

// noticeLoss returns the apps of which a report knows more than the ledger. Other
// clusters may too, unheard, so every counter then jumps as after a vouching.
func (u *update) noticeLoss(site *Site, report message.Report) (forgotten map[string]bool) {
	forgotten = map[string]bool{}
	seen := u.noticeLaterEpoch(site, report)
	for i := range report.Apps {
		if status := &report.Apps[i]; !u.explains(site, status) {
			forgotten[status.App], seen = true, max(seen, newestIn(status))
		}
	}
	for _, id := range report.Answers {
		if id > max(u.meta.OneOffs, u.meta.RestoreBoundary) && id <= believable {
			seen = max(seen, id)
		}
	}
	if seen != 0 {
		u.meta.RestoreBoundary = max(u.highestNumber(), seen) + generationJump
		lost := strings.Join(slices.Sorted(maps.Keys(forgotten)), ", ")
		u.audit(api.AuditEntry{By: site.Name, Action: "ledger-went-back", Clusters: []string{site.Name}, Detail: api.Excerpt(
			fmt.Sprintf("it has generations or requests that the ground has lost [%s]; revocations and changes to the fleet may be lost too", lost))})
	}
	return forgotten
}

// outrun keeps the app's counter above any generation that a cluster has seen.
func (u *update) outrun(status *message.AppStatus) {
	seen := newestIn(status)
	if u.meta.Reformed == 0 || seen > believable || spec.CheckAppName(status.App) != nil {
		return
	}
	app := u.apps[status.App]
	if app == nil {
		app = &App{Name: status.App, clusters: map[string]bool{}}
	}
	if seen > max(app.Newest, app.Seen) {
		app.Seen = seen
		u.saveApp(app)
	}
}
