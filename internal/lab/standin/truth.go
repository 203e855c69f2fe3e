package standin

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
)

// mostFindings bounds the list, since one fault can show in every row.
const mostFindings = 20

type pair struct{ app, cluster string }

type generation struct {
	app    string
	number uint64
}

// truth is what the operators were told and what the sites did, for the ground's answers to be held against.
type truth struct {
	// sites has a *siteTruth for each cluster. Under one lock, an operator would queue behind every site, for many seconds.
	sites sync.Map
	// mu comes before any site's lock, and wrongMu after.
	mu sync.Mutex
	// releases has what each saved generation must run.
	releases map[generation]digest.Sum
	// doubtful has the app of each release whose submission got no answer, and so may have been saved.
	doubtful map[string]string
	// marks has the release that each script is in.
	marks map[string]digest.Sum
	// rollouts is set if they take time, so that a generation may be shown as rolling out before it has run.
	rollouts bool
	// news is closed, and replaced, whenever an intent of the probe arrives.
	news chan struct{}

	wrongMu sync.Mutex
	wrong   []string
	// progress is told of each finding at once, since a run may not live to print its result.
	progress io.Writer
}

type siteTruth struct {
	mu   sync.Mutex
	apps map[string]*history
}

// history is one pair's.
type history struct {
	saved, arrived, running uint64
	arrivedAt, ranAt        time.Time
	// runs has the release of each generation that the site has run.
	runs map[uint64]digest.Sum
}

func newTruth(progress io.Writer) *truth {
	return &truth{progress: progress, releases: map[generation]digest.Sum{}, marks: map[string]digest.Sum{}, doubtful: map[string]string{}, news: make(chan struct{})}
}

// with calls f under the lock of a pair's site.
func (t *truth) with(p pair, f func(*history)) {
	found, known := t.sites.Load(p.cluster)
	if !known {
		found, _ = t.sites.LoadOrStore(p.cluster, &siteTruth{apps: map[string]*history{}})
	}
	site := found.(*siteTruth)
	site.mu.Lock()
	defer site.mu.Unlock()
	if site.apps[p.app] == nil {
		site.apps[p.app] = &history{runs: map[uint64]digest.Sum{}}
	}
	f(site.apps[p.app])
}

func (t *truth) find(format string, args ...any) {
	t.wrongMu.Lock()
	defer t.wrongMu.Unlock()
	if len(t.wrong) < mostFindings {
		t.wrong = append(t.wrong, fmt.Sprintf(format, args...))
		fmt.Fprintln(t.progress, "WRONG:", t.wrong[len(t.wrong)-1])
	}
}

func (t *truth) findings() []string {
	t.wrongMu.Lock()
	defer t.wrongMu.Unlock()
	return t.wrong
}

// saved notes the answer to a submission that should run a release on some clusters.
func (t *truth) saved(answer api.Saved, release digest.Sum, clusters []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	id := generation{answer.App, answer.Generation}
	if _, taken := t.releases[id]; taken {
		t.find("generation %d of %s was given to two submissions", id.number, id.app)
	}
	t.releases[id] = release
	if len(answer.Clusters) != len(clusters) {
		t.find("generation %d of %s was saved for %d clusters, not %d", id.number, id.app, len(answer.Clusters), len(clusters))
	}
	for _, cluster := range clusters {
		t.with(pair{id.app, cluster}, func(h *history) { h.saved = max(h.saved, id.number) })
	}
}

func (t *truth) unanswered(app string, release digest.Sum) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.doubtful[release.String()] = app
}

// mayBeSaved reports whether a generation that no answer named can be one of those whose submissions got none.
func (t *truth) mayBeSaved(id generation, release string) bool {
	_, named := t.releases[id]
	return !named && t.doubtful[release] == id.app
}

// times says when a pair's newest intent arrived, and when its newest generation ran.
func (t *truth) times(p pair) (arrived, ran time.Time) {
	t.with(p, func(h *history) { arrived, ran = h.arrivedAt, h.ranAt })
	return arrived, ran
}

func (t *truth) arrived(p pair, generation uint64) {
	t.with(p, func(h *history) {
		if generation > h.arrived {
			h.arrived, h.arrivedAt = generation, time.Now()
		}
	})
	if p.app == probeApp {
		t.mu.Lock()
		defer t.mu.Unlock()
		close(t.news)
		t.news = make(chan struct{})
	}
}

// awaitProbe returns when a generation of the probe reached a cluster.
func (t *truth) awaitProbe(ctx context.Context, cluster string, generation uint64) (time.Time, error) {
	for {
		t.mu.Lock()
		news := t.news
		t.mu.Unlock()
		var h history
		t.with(pair{probeApp, cluster}, func(now *history) { h = *now })
		if h.arrived >= generation {
			return h.arrivedAt, nil
		}
		select {
		case <-news:
		case <-ctx.Done():
			return time.Time{}, fmt.Errorf("generation %d of %s never reached %s: %w", generation, probeApp, cluster, ctx.Err())
		}
	}
}

func (t *truth) ran(p pair, generation uint64, release digest.Sum) {
	t.with(p, func(h *history) { h.running, h.runs[generation], h.ranAt = generation, release, time.Now() })
}

func (t *truth) mark(mark string, release digest.Sum) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.marks[mark] = release
}

// started notes what a real instance said. No fault strikes a site, so each generation starts once.
func (t *truth) started(p pair, generation uint64, mark string) {
	t.mu.Lock()
	release := t.marks[mark]
	t.mu.Unlock()
	t.with(p, func(h *history) {
		if generation <= h.running {
			t.find("%s started generation %d of %s after %d", p.cluster, generation, p.app, h.running)
		}
	})
	t.ran(p, generation, release)
	t.arrived(p, generation)
}

// shown checks a row that a reader was given, and returns its observed generation. before is that reader's last.
func (t *truth) shown(row api.Status, before uint64) (observed uint64) {
	if row.Observed != nil {
		observed = row.Observed.Generation
		var release digest.Sum
		var ran bool
		t.with(pair{row.App, row.Cluster}, func(h *history) { release, ran = h.runs[observed] })
		runs := ran && row.Observed.State == api.StateRunning && row.Observed.Release == release.String()
		begun := t.rollouts && row.Observed.State == api.StateRollingOut && observed <= row.Desired.Generation
		if !runs && !begun {
			t.find("%s on %s is shown %s with %s at generation %d, which is not what the site did", row.App, row.Cluster, row.Observed.State, row.Observed.Release, observed)
		}
	}
	if observed < before {
		t.find("%s on %s was shown at generation %d, and then at %d", row.App, row.Cluster, before, observed)
	}
	return observed
}

// settled checks the whole status, taken while nothing is being submitted. It reports
// whether every site in contact is shown to run all that was saved for it.
func (t *truth) settled(rows []api.Status, inContact func(cluster string) bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	listed, settled := map[pair]bool{}, true
	for _, row := range rows {
		p, observed := pair{row.App, row.Cluster}, t.shown(row, 0)
		if observed > 0 && !inContact(row.Cluster) {
			t.find("%s is shown on %s, which has had no contact", row.App, row.Cluster)
		}
		t.with(p, func(h *history) {
			if row.Desired.Generation > h.saved && t.mayBeSaved(generation{p.app, row.Desired.Generation}, row.Desired.Release) {
				h.saved = row.Desired.Generation
			}
			if row.Desired.Generation != h.saved || listed[p] {
				t.find("%s on %s is listed twice, or wants generation %d and not %d", row.App, row.Cluster, row.Desired.Generation, h.saved)
			}
		})
		listed[p], settled = true, settled && (isSettled(row) || !inContact(row.Cluster))
	}
	for cluster, site := range t.sites.Range {
		t.checkSite(cluster.(string), site.(*siteTruth), listed)
	}
	return settled
}

// checkSite is called under mu.
func (t *truth) checkSite(cluster string, site *siteTruth, listed map[pair]bool) {
	site.mu.Lock()
	defer site.mu.Unlock()
	for app, h := range site.apps {
		if !listed[pair{app, cluster}] {
			t.find("%s on %s is not listed", app, cluster)
		}
		for number, release := range h.runs {
			if id := (generation{app, number}); release != t.releases[id] && !t.mayBeSaved(id, release.String()) || number > h.saved {
				t.find("%s ran %v as generation %d of %s, which was not saved for it so", cluster, release, number, app)
			}
		}
	}
}
