package ground

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
)

// foreign finds the releases of a deploy that its caller has not uploaded, and that belong to
// no app that it may deploy. An app can print its files, so naming one must not be enough.
func (g *Ground) foreign(caller api.Caller, submit ledger.Submit, done func([]digest.Sum)) {
	if submit.Submission.Action != api.Deploy || submit.Refused != nil || g.config.Uploaded == nil || caller.MayAll(api.Deployer, "") {
		done(nil)
		return
	}
	releases := submit.Submission.AllReleases()
	for _, app := range g.ledger.Apps() {
		if caller.May(api.Deployer, app.Name, "") {
			for kept := range app.EachRelease {
				releases = slices.DeleteFunc(releases, func(id digest.Sum) bool { return id == kept })
			}
		}
	}
	g.loop.Go(func() {
		releases = slices.DeleteFunc(releases, func(id digest.Sum) bool { return g.config.Uploaded(caller.Name, id) })
	}, func() { done(releases) })
}
