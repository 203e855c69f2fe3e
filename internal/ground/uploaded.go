package ground

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger/ahead"
)

// findForeign finds the releases of a deploy that its caller has not uploaded, and that belong to
// no app that it may deploy. An app can print its files, so naming one must not be enough.
func findForeign(s *saving, next func(error)) {
	g, caller, submit := s.g, s.caller, s.submit
	if submit.Submission.Action != api.Deploy || submit.Refused != nil || g.config.Uploaded == nil || caller.MayAll(api.Deployer, "") {
		next(nil)
		return
	}
	releases := slices.DeleteFunc(submit.Submission.Uploads(), func(id digest.Sum) bool { return g.MayRead(caller, id) })
	g.loop.Go(func() {
		s.foreign = slices.DeleteFunc(releases, func(id digest.Sum) bool { return g.config.Uploaded(caller.Name, id) })
	}, func() { next(nil) })
}

// MayRead reports whether a caller could have an app print a release, whoever uploaded it.
func (g *Ground) MayRead(caller api.Caller, id digest.Sum) bool {
	if caller.MayAll(api.Deployer, "") {
		return true
	}
	for app, builds := range g.prospects.stock.builds {
		if caller.May(api.Deployer, app, "") && slices.ContainsFunc(builds, func(build ahead.Build) bool { return build.Release == id }) {
			return true
		}
	}
	for _, app := range g.ledger.Apps() {
		if !caller.May(api.Deployer, app.Name, "") {
			continue
		}
		for _, kept := range g.ledger.Releases(app) {
			if kept == id {
				return true
			}
		}
	}
	return false
}

// Readable lists an app's latest releases, oldest first, if a caller could have the app print them.
func Readable(g *Ground, caller api.Caller, name string) []digest.Sum {
	app := g.ledger.App(name)
	if app == nil || !caller.May(api.Deployer, name, "") {
		return nil
	}
	return slices.Clone(app.Offered[max(0, len(app.Offered)-g.ledger.Retention().Releases):])
}
