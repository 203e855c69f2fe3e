package ground

import (
	"fmt"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// hotfixed is an older image with the settings that a hotfix would give it.
type hotfixed struct {
	release digest.Sum
	app     spec.App
	// unmounts is set if it inherits a HOME whose volume it drops.
	unmounts bool
}

// hotfixedImages lists those whose HOME a deploy's hotfix of settings may move, by another user or by dropping a volume.
func (g *Ground) hotfixedImages(submit ledger.Submit) (images []hotfixed) {
	submission, seen := submit.Submission, map[string]bool{}
	if submission.Hotfix == nil || len(submission.Hotfix.AllReleases()) > 0 || !submission.Spec.Stateful || submission.Spec.Runtime != spec.Container {
		return nil
	}
	clusters, _ := g.ledger.Targets(submission)
	for _, cluster := range clusters {
		settings, own := submit.Specs[cluster]
		if !own {
			settings = submission.Spec
		}
		release, old := g.ledger.Running(cluster, submission.App)
		app, fits := settings.Onto(old)
		home, chosen := app.Env["HOME"]
		if _, own := settings.Env["HOME"]; fits && chosen && !own && old.HasVolumeAt(home) && !app.HasVolumeAt(home) {
			return []hotfixed{{release, app, true}}
		}
		same := app.User == old.User && fmt.Sprint(app.Volumes) == fmt.Sprint(old.Volumes)
		if key := fmt.Sprint(release, app.User, app.Volumes); fits && !chosen && !same && !seen[key] && g.config.Depot.Has(release) {
			images, seen[key] = append(images, hotfixed{release: release, app: app}), true
		}
	}
	return images
}

// checkHotfixedHomes refuses what a deploy of those settings and that image would be refused for. It is called off the loop.
func (g *Ground) checkHotfixedHomes(images []hotfixed) *api.Error {
	for _, image := range images {
		if image.unmounts {
			return api.Errorf(api.Invalid, "the hotfix, on release %s: that keeps its HOME on a volume which the file drops; keep the volume, or deploy with no hotfix", image.release.Short())
		}
		if manifest, chunks, err := g.config.Open(image.release); err == nil { // a release that cannot be read must not hold up a hotfix
			if err := inspect.Home(image.app, manifest, chunks, g.config.Layers); err != nil {
				return api.Errorf(api.Invalid, "the hotfix, on release %s: %v", image.release.Short(), err)
			}
		}
	}
	return nil
}
