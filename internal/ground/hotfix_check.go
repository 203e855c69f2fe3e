package ground

import (
	"cmp"
	"fmt"
	"slices"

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
	// own is the release that the fix brings, if any, which is inspected by itself.
	own digest.Sum
	// unheard may have replaced release since the cluster's report.
	unheard []deployed
}

// deployed is a release with its settings.
type deployed struct {
	Release digest.Sum
	Spec    spec.App
}

func (h hotfixed) ofCode() bool { return !h.own.IsZero() }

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
		fix.next, fix.own = submission.ReleaseFor(cluster), submission.Hotfix.ReleaseFor(cluster)
		fix.release, fix.old = g.ledger.Running(cluster, submission.App)
		if fix.release.IsZero() {
			continue
		}
		pair := g.ledger.Pair(cluster, submission.App)
		for _, step := range ledger.Unheard(pair.Steps, pair.Reported().Generation, submission.Spec) {
			fix.unheard = append(fix.unheard, deployed{step.Release, g.ledger.OriginOf(cluster, submission.App, step).SpecOn(cluster)})
		}
		all = append(all, fix)
	}
	return all
}

// checkHotfixed refuses what a deploy of those settings and that release would be refused for. It is called off the loop.
// It also gives ledger.Submit.Declared.
func (g *Ground) checkHotfixed(all []hotfixed) (declared []string, _ *api.Error) {
	checked, opened := map[digest.Sum]bool{}, map[string]bool{}
	imageOf := imageReader(g.config)
	declared = onlyDeclared(all, imageOf)
	for _, fix := range all {
		file := fix.settings
		fix.settings = file.WithoutVolumes(declared)
		app, fits := fix.settings.Onto(fix.old)
		key := digest.Of(wire.Encode([]any{fix.release, fix.own, fix.next, fix.level, fix.old, fix.settings, fix.secrets, fix.unheard}))
		if checked[key] {
			continue
		}
		checked[key] = true
		if refusal := fix.checkUnheard(file, imageOf); refusal != nil {
			return nil, refusal
		}
		if !fits {
			continue
		}
		err := spec.CheckOnto(fix.settings, fix.old, fix.secrets)
		if err == nil && app.Stateful {
			err = spec.CheckStores(file, fix.old, fix.images(imageOf))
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
			return nil, api.Errorf(api.Invalid, "the hotfix, on release %s, which %s runs: %v; change the file, or deploy with no hotfix", fix.release.Short(), fix.cluster, err)
		}
	}
	return declared, nil
}

// checkUnheard is spec.CheckStores on each release that the settings may find running instead. Code replaces none of those.
func (h hotfixed) checkUnheard(file spec.App, imageOf func(digest.Sum) spec.Image) *api.Error {
	for _, other := range h.unheard {
		h.release, h.old = other.Release, other.Spec
		if h.ofCode() || !file.IsLike(h.old) {
			continue
		}
		if err := spec.CheckStores(file, h.old, h.images(imageOf)); err != nil {
			return api.Errorf(api.Invalid, "the hotfix, on release %s, which %s may run by now: %v; change the file, or deploy with no hotfix", h.release.Short(), h.cluster, err)
		}
	}
	return nil
}

// onlyDeclared lists the volumes of the deploy's file that each running release has from its image, and not from its own file.
func onlyDeclared(all []hotfixed, imageOf func(digest.Sum) spec.Image) (paths []string) {
	for i, fix := range all {
		if i == 0 {
			paths = spec.OwnVolumes(fix.settings)
		}
		paths = slices.DeleteFunc(paths, func(path string) bool {
			return slices.Contains(spec.OwnVolumes(fix.old), path) || !slices.Contains(imageOf(fix.release).Volumes, path)
		})
	}
	return paths
}

func (h hotfixed) images(imageOf func(digest.Sum) spec.Image) spec.Images {
	first := cmp.Or(h.own, h.release)
	if h.old.Runtime != spec.Container {
		return spec.Images{FirstIsNext: first == h.next}
	}
	return spec.Images{Old: imageOf(h.release), First: imageOf(first), Next: imageOf(h.next), FirstIsNext: first == h.next}
}

// imageReader reads each release's image once. One that cannot be read says nothing.
func imageReader(config Config) func(digest.Sum) spec.Image {
	known := map[digest.Sum]spec.Image{}
	return func(id digest.Sum) spec.Image {
		if _, isKnown := known[id]; !isKnown && config.Open != nil {
			known[id] = spec.Image{}
			if manifest, chunks, unread := config.Open(id); unread == nil {
				known[id] = inspect.Image(manifest, chunks)
			}
		}
		return known[id]
	}
}

// mayMoveHome reports whether the spliced spec has another user or other volumes, by which the older image's HOME may not be kept.
func (h hotfixed) mayMoveHome(app spec.App) bool {
	_, chosen := app.Env["HOME"]
	same := app.User == h.old.User && fmt.Sprint(app.Volumes) == fmt.Sprint(h.old.Volumes)
	return app.Stateful && app.Runtime == spec.Container && !h.ofCode() && !chosen && !same
}
