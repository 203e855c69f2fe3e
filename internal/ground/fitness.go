package ground

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/units"
	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/spec"
)

// inspect marks a deploy as refused if its release, which is here, cannot run
// as its spec says.
func (g *Ground) inspect(submit ledger.Submit, id digest.Sum, done func(ledger.Submit, error)) {
	if g.config.Open == nil || submit.Refused != nil {
		done(submit, nil)
		return
	}
	mostEntries, smallest := g.mostEntries(submit.Submission, id)
	var fault, unread error
	var foreign spec.Architectures
	var hasClaims bool
	var chart inspect.Chart
	var notes, declared []string
	var unfitHotfix *api.Error
	hotfixed := g.hotfixedReleases(submit)
	// New settings for a release that the app has must not wait for a better artifact.
	app := g.ledger.App(submit.Submission.App)
	isNew := app == nil || !g.ledger.Keeps(app, id)
	g.loop.Go(func() {
		declared, unfitHotfix = g.checkHotfixed(hotfixed)
		manifest, source, err := g.config.Open(id)
		chunks := &watchedSource{Source: source}
		unread = err
		if err == nil && len(manifest.Entries()) > mostEntries {
			fault = fmt.Errorf("it has %d files, and %s has the memory for %d; pack small files together, or add memory", len(manifest.Entries()), smallest, mostEntries)
		} else if err == nil && manifest.Weight() > mostEntries {
			fault = fmt.Errorf("it takes %s, which needs as much memory as %d files, and %s has that for %d; add memory", units.Size(manifest.Size()), manifest.Weight(), smallest, mostEntries)
		} else if err == nil {
			notes, fault = inspect.Release(submit.Submission.SpecOf(id), manifest, chunks, g.config.Layers)
			if !isNew && errors.Is(fault, inspect.ErrUnmeant) {
				fault = nil
			}
			fault = cmp.Or(fault, inspect.Secrets(submit.Submission.Secrets, submit.Submission.ClusterSecrets, manifest, chunks))
			if fault == nil && isNew {
				var further []string
				further, fault = inspect.Meant(submit.Submission.SpecOf(id), manifest, chunks, builtOf(g.config, submit.By, id))
				notes = append(notes, further...)
			}
			foreign = inspect.Foreign(submit.Submission.Spec, manifest, chunks)
			hasClaims = fault == nil && inspect.HasClaims(submit.Submission.SpecOf(id), manifest, chunks)
			chart = inspect.ReadChart(submit.Submission.SpecOf(id), manifest, chunks)
		}
		if failure := chunks.failure.Load(); failure != nil {
			unread = *failure
		}
	}, func() {
		if unread != nil {
			done(submit, api.Errorf(api.Unavailable, "reading release %s: %v", id.Short(), unread))
			return
		}
		submit.Refused, submit.Declared = cmp.Or(submit.Refused, unfitHotfix), declared
		if fault != nil {
			submit.Refused = api.Errorf(api.Invalid, "%s", api.Excerpt(fmt.Sprintf("release %s: %v", id.Short(), fault)))
		}
		submit.Notes = slices.Concat(submit.Notes, notes)
		if hasClaims {
			submit = g.markClaims(submit, id)
		}
		done(g.markForeign(markAdapts(g, markLikeDocker(g, submit), id, chart), id, foreign), nil)
	})
}

func builtOf(config Config, by string, id digest.Sum) *release.Built {
	if config.Built == nil {
		return nil
	}
	return config.Built(by, id)
}

// mostEntries is how many files one of a deploy's releases may have, and the site whose memory sets that.
// With more, its nodes would be killed each time that they came to the release.
func (g *Ground) mostEntries(submission api.Submission, id digest.Sum) (most int, site string) {
	most, site = cmp.Or(g.config.MostEntries, release.MaxEntries), "the ground"
	clusters, _ := g.ledger.Targets(submission)
	for _, cluster := range clusters {
		if known := g.ledger.Site(cluster); known != nil && submission.Sends(cluster, id) && cmp.Or(known.Report.Equipment.MostEntries, most) < most {
			most, site = known.Report.Equipment.MostEntries, cluster
		}
	}
	return most, site
}

// watchedSource remembers a read that failed, which its reader may have put down to the release.
type watchedSource struct {
	release.Source
	failure atomic.Pointer[error]
}

func (w *watchedSource) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	buf, err := w.Source.Append(buf, chunk)
	if err != nil {
		w.failure.Store(&err)
	}
	return buf, err
}

// checkReleases refuses a target with no release, and a release with no target.
// The ground would keep that, and no quota would count it.
func checkReleases(submission api.Submission, clusters []string) *api.Error {
	inOrder := slices.Sorted(slices.Values(clusters))
	for _, name := range slices.Sorted(maps.Keys(submission.Releases)) {
		if _, targeted := slices.BinarySearch(inOrder, name); len(clusters) > 0 && !targeted {
			return api.Errorf(api.Conflict, "%q has a release, but is not a target; repeat the deploy", api.Excerpt(name))
		}
	}
	for _, name := range clusters {
		if len(submission.Releases) > 0 && submission.ReleaseFor(name).IsZero() {
			return api.Errorf(api.Conflict, "%s is a target, but has no release; repeat the deploy", name)
		}
	}
	return nil
}

// checkNeeds refuses a deploy that would wait for an app that the fleet has
// never had.
func (g *Ground) checkNeeds(caller api.Caller, submission api.Submission, peers []string) *api.Error {
	for _, name := range slices.Sorted(maps.Keys(submission.Spec.AllNeeds())) {
		key := "needs"
		if slices.Contains(submission.Spec.Uses, name) {
			key = "uses"
		} else if submission.Spec.Needs[name] == 0 {
			continue
		}
		if g.ledger.App(name) != nil || slices.Contains(peers, name) {
			continue
		}
		known, _ := g.view.For(caller).Apps()
		if nearest, ok := yamlfile.Nearest(name, known); ok {
			return api.Errorf(api.NotFound, "spec.%s: there is no app named %q; did you mean %q?", key, name, nearest)
		}
		return api.Errorf(api.NotFound, "spec.%s: there is no app named %q; deploy it first", key, name)
	}
	return nil
}
