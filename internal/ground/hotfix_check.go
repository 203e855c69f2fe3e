package ground

import (
	"fmt"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// hotfixed is the release that a cluster runs, and the settings that a hotfix would put on it.
type hotfixed struct {
	cluster       string
	level         level.Level
	release, next digest.Sum
	old, settings spec.App
	secrets       []string
	// ofCode is set if the fix brings a release, which is inspected by itself.
	ofCode bool
}

// hotfixedReleases lists what a deploy's hotfix would be put on, for each target that runs anything.
func (g *Ground) hotfixedReleases(submit ledger.Submit) (all []hotfixed) {
	submission := submit.Submission
	if submission.Hotfix == nil {
		return nil
	}
	clusters, _ := g.ledger.Targets(submission)
	for _, cluster := range clusters {
		fix := hotfixed{cluster: cluster, level: g.ledger.Fleet().Served(cluster), settings: submission.Spec, secrets: submission.SecretNamesOn(cluster)}
		if own, has := submit.Specs[cluster]; has {
			fix.settings = own
		}
		fix.next = submission.ReleaseFor(cluster)
		fix.ofCode = !submission.Hotfix.ReleaseFor(cluster).IsZero()
		fix.release, fix.old = g.ledger.Running(cluster, submission.App)
		if !fix.release.IsZero() {
			all = append(all, fix)
		}
	}
	return all
}

// checkHotfixed refuses what a deploy of those settings and that release would be refused for. It is called off the loop.
func (g *Ground) checkHotfixed(all []hotfixed) *api.Error {
	checked, opened := map[digest.Sum]bool{}, map[string]bool{}
	declared := declaredVolumes(g.config)
	for _, fix := range all {
		app, fits := fix.settings.Onto(fix.old)
		key := digest.Of(wire.Encode([]any{fix.release, fix.next, fix.level, fix.old, fix.settings, fix.secrets}))
		if !fits || checked[key] {
			continue
		}
		checked[key] = true
		err := spec.CheckOnto(fix.settings, fix.old, fix.secrets)
		if err == nil && app.Stateful && app.Runtime == spec.Container && !fix.ofCode {
			err = spec.CheckStores(fix.settings, declared(fix.next), fix.old, declared(fix.release))
		}
		if err == nil {
			err = checkSplicesVolumes(fix)
		}
		if key := fmt.Sprint(fix.release, app.User, app.Volumes); err == nil && fix.mayMoveHome(app) && !opened[key] && g.config.Depot.Has(fix.release) {
			opened[key] = true
			if manifest, chunks, unread := g.config.Open(fix.release); unread == nil { // a release that cannot be read must not hold up a hotfix
				err = inspect.Home(app, manifest, chunks, g.config.Layers)
			}
		}
		if err != nil {
			return api.Errorf(api.Invalid, "the hotfix, on release %s, which %s runs: %v; change the file, or deploy with no hotfix", fix.release.Short(), fix.cluster, err)
		}
	}
	return nil
}

// declaredVolumes gives those of a release's image, which it reads once. One that cannot be read has none.
func declaredVolumes(config Config) func(digest.Sum) []string {
	known := map[digest.Sum][]string{}
	return func(id digest.Sum) []string {
		if _, isKnown := known[id]; !isKnown && config.Open != nil {
			known[id] = nil
			if manifest, chunks, unread := config.Open(id); unread == nil {
				known[id] = inspect.Volumes(manifest, chunks)
			}
		}
		return known[id]
	}
}

// mayMoveHome reports whether the spliced spec has another user or other volumes, by which the older image's HOME may not be kept.
func (h hotfixed) mayMoveHome(app spec.App) bool {
	_, chosen := app.Env["HOME"]
	same := app.User == h.old.User && fmt.Sprint(app.Volumes) == fmt.Sprint(h.old.Volumes)
	return app.Stateful && app.Runtime == spec.Container && !h.ofCode && !chosen && !same
}
