package ground

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// derive changes the Derived or the Signature of each of a deploy's targets. They get specs of their own only if those then differ.
func (g *Ground) derive(submit ledger.Submit, clusters []string, change func(cluster string, app *spec.App)) ledger.Submit {
	specs := map[string]spec.App{}
	maps.Copy(specs, submit.Specs)
	for _, cluster := range clusters {
		app, resolved := submit.Specs[cluster]
		if submit.Specs == nil {
			app = submit.Submission.Spec
		} else if !resolved { // it became a target meanwhile, and the ledger refuses that
			continue
		}
		change(cluster, &app)
		specs[cluster] = app
	}
	differs := func(cluster string) bool {
		return specs[cluster].Derived != specs[clusters[0]].Derived || !bytes.Equal(specs[cluster].Signature, specs[clusters[0]].Signature)
	}
	if submit.Specs != nil || slices.ContainsFunc(clusters, differs) {
		submit.Specs = specs
	} else if len(clusters) > 0 {
		submit.Submission.Spec = specs[clusters[0]]
	}
	return submit
}

// markForeign tells each cluster of mixed processors which of them one of a deploy's releases is not built for.
// It warns of each cluster that has no others. An earlier generation's image is refused there, since it may have been cut to other processors.
func (g *Ground) markForeign(submit ledger.Submit, id digest.Sum, foreign spec.Architectures) ledger.Submit {
	if foreign == 0 {
		return submit
	}
	clusters, _ := g.ledger.Targets(submit.Submission)
	for _, cluster := range clusters {
		site := g.ledger.Site(cluster)
		if site == nil || submit.Submission.ReleaseFor(cluster) != id {
			continue
		}
		if has := site.Report.Architectures; has != 0 && has&^foreign == 0 {
			text := "the release is not built for linux/" + strings.Join(has.Names(), " or linux/")
			submit.Warnings.Add(api.Warning{Kind: api.WarnProcessor, Message: text}, cluster)
			if submit.Reuses && submit.Submission.Spec.Runtime == spec.Container {
				submit.Refused = cmp.Or(submit.Refused, api.Errorf(api.Conflict, "%s, which %s has; deploy the archive or the image, which may have that build", text, cluster))
			}
		}
	}
	return g.derive(submit, clusters, func(cluster string, app *spec.App) {
		if site := g.ledger.Site(cluster); site != nil && submit.Submission.ReleaseFor(cluster) == id && site.Report.Architectures&^foreign != 0 {
			app.Derived.Foreign = site.Report.Architectures & foreign
			if !submit.Submission.Sources[cluster].IsZero() { // other builds may have been left out, and a machine may yet join
				app.Derived.Foreign = foreign
			}
		}
	})
}

// markClaims tells the clusters that get one of a deploy's releases that it keeps data in claims.
func (g *Ground) markClaims(submit ledger.Submit, id digest.Sum) ledger.Submit {
	clusters, _ := g.ledger.Targets(submit.Submission)
	return g.derive(submit, clusters, func(cluster string, app *spec.App) {
		app.Derived.HasClaims = app.Derived.HasClaims || submit.Submission.ReleaseFor(cluster) == id
	})
}

// markLikeDocker marks a container, unless it already works without the mark on that cluster. One that does not run it yet follows the other targets.
func markLikeDocker(g *Ground, submit ledger.Submit) ledger.Submit {
	if submit.Refused != nil || submit.Submission.Spec.Runtime != spec.Container {
		return submit
	}
	clusters, _ := g.ledger.Targets(submit.Submission)
	runsMarked, some := map[string]bool{}, map[bool]bool{}
	for _, cluster := range clusters {
		if good, known := g.ledger.ReportedGood(g.ledger.Pair(cluster, submit.Submission.App)); known {
			if old := g.ledger.OriginOf(cluster, submit.Submission.App, good).SpecOn(cluster); old.Runtime == spec.Container {
				runsMarked[cluster], some[old.Derived.LikeDocker] = old.Derived.LikeDocker, true
			}
		}
	}
	asks := spec.HasKeysOfCompose(submit.Submission.Spec)
	return g.derive(submit, clusters, func(cluster string, app *spec.App) {
		marked, runs := runsMarked[cluster]
		app.Derived.LikeDocker = asks || marked || !runs && (some[true] || !some[false])
	})
}

// markAdapts tells the clusters that get a chart whether it must be adapted.
func markAdapts(g *Ground, submit ledger.Submit, id digest.Sum, chart inspect.Chart) ledger.Submit {
	if submit.Refused != nil || submit.Submission.SpecOf(id).Runtime != spec.Kubernetes {
		return submit
	}
	clusters, _ := g.ledger.Targets(submit.Submission)
	warnings := submit.Warnings
	submit = g.derive(submit, clusters, func(cluster string, app *spec.App) {
		secrets := submit.Submission.SecretNamesOn(cluster)
		// A hotfix puts the variables on whichever chart runs when it arrives. Adapting changes nothing in one that has no need of it.
		meetsOtherCharts := submit.Submission.Hotfix != nil && len(app.Env)+len(secrets) > 0
		if submit.Submission.ReleaseFor(cluster) != id || !meetsOtherCharts && !chart.Adapts(*app, secrets) {
			return
		}
		app.Derived.Adapts = true
		if replaced := strings.Join(chart.Replaced(*app, secrets), ", "); replaced != "" {
			warnings.Add(api.Warning{Kind: api.WarnChart, Message: "the chart sets " + replaced + " too, and the app's value wins"}, cluster)
		}
	})
	submit.Warnings = warnings
	return submit
}
