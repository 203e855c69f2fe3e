package ground

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/spec"
)

// A Kubernetes app has no address to give. Whichever deploy would bring it together with an app that needs one is refused.

// wantsAddress reports whether a spec needs another app, and would start with an empty address if that had none.
func wantsAddress(app spec.App, secrets spec.Secrets, other string) bool {
	_, needed := app.Needs[other]
	_, isSecret := secrets[spec.ServiceVariable(other)]
	return needed && !isSecret && app.AwaitsAddress(other)
}

// checkAddresses judges a deploy against the apps that it needs, unless they are saved with it.
func (g *Ground) checkAddresses(caller api.Caller, submission api.Submission, clusters, peers []string) *api.Error {
	if len(submission.Spec.Needs) == 0 {
		return nil
	}
	for _, name := range clusters {
		app := g.specFor(submission, name)
		for _, other := range g.view.For(caller).Unaddressed(name, app) {
			if wantsAddress(app, submission.SecretsOn(name), other) && !slices.Contains(peers, other) {
				return errNoAddress(name, submission.App, other)
			}
		}
	}
	return nil
}

// checkUsers judges a deploy to Kubernetes against the apps that need it. together has all that is saved with it.
func (g *Ground) checkUsers(caller api.Caller, chart ledger.Submit, together []ledger.Submit) *api.Error {
	app := chart.Submission.App
	if chart.Refused != nil || chart.Submission.Spec.Runtime != spec.Kubernetes {
		return chart.Refused
	}
	clusters, _ := g.ledger.Targets(chart.Submission)
	for _, name := range clusters {
		users := map[string]bool{}
		// An upgrade takes no address away, so it is not held up by a user that was let in earlier.
		if g.newestSpec(g.ledger.Pair(name, app)).Runtime != spec.Kubernetes {
			for _, user := range g.ledger.Touched(ledger.Change{Cluster: name}) {
				users[user.App] = user.Newest().Needs && wantsAddress(g.newestSpec(user), nil, app)
			}
		}
		cluster, _ := g.ledger.Fleet().Cluster(name)
		for i := range together {
			if user := &together[i].Submission; user.Targets.Picks(name, cluster.Labels) {
				_, needs := user.Spec.Needs[app]
				users[user.App] = needs && wantsAddress(g.specFor(*user, name), user.SecretsOn(name), app)
			}
		}
		for _, user := range slices.Sorted(maps.Keys(users)) {
			if users[user] && caller.May(api.Viewer, user, name) {
				return errNoAddress(name, user, app)
			} else if users[user] {
				return errNoAddress(name, "another app", app)
			}
		}
	}
	return nil
}

func (g *Ground) specFor(submission api.Submission, name string) spec.App {
	cluster, _ := g.ledger.Fleet().Cluster(name)
	return submission.Spec.For(name, cluster.Labels)
}

// newestSpec is zero if there is no pair, or its newest step names no deploy.
func (g *Ground) newestSpec(pair *ledger.Pair) spec.App {
	if pair == nil {
		return spec.App{}
	}
	return g.ledger.OriginOf(pair.Cluster, pair.App, pair.Newest()).SpecOn(pair.Cluster)
}

func errNoAddress(cluster, user, chart string) *api.Error {
	return api.Errorf(api.Invalid, "on %s, %s", cluster, status.NoAddress(user, chart))
}
