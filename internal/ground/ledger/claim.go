package ledger

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/platform/sorted"
)

const claimPrefix = "claim/" // APP

// Claims yields what apply has made, in order of app. Their Clusters are as stored.
func (l *Ledger) Claims() iter.Seq[api.Claim] {
	return func(yield func(api.Claim) bool) {
		for _, claim := range sorted.Values(l.claims) {
			if !yield(claim) {
				return
			}
		}
	}
}

// Claim is an app's, if apply made it.
func (l *Ledger) Claim(app string) (claim api.Claim, ok bool) {
	claim, ok = l.claims[app]
	return claim, ok
}

// WantedOn picks the clusters where the app's newest generation is no removal.
func (l *Ledger) WantedOn(app string, clusters []string) []string {
	return slices.DeleteFunc(slices.Clone(clusters), func(cluster string) bool {
		pair := l.Pair(cluster, app)
		return pair == nil || pair.Newest().Removes()
	})
}

func (u *update) claim() (Result, api.AuditEntry) {
	claims := slices.Clone(u.Command.Claims.Claims)
	var names []string
	for _, claim := range claims {
		names = append(names, claim.App)
	}
	entry := api.AuditEntry{Action: "apply", Detail: api.Excerpt(fmt.Sprintf("the files of %s", strings.Join(names, ", ")))}
	if len(names) == 1 {
		entry.App = api.Excerpt(names[0])
	}
	for i := range claims {
		claim := &claims[i]
		var targeted []string
		if !claim.Targets.IsZero() {
			var refusal *api.Error
			if targeted, refusal = u.fleet.SelectFor(claim.App, claim.Targets); refusal != nil {
				return Result{Refusal: refusal}, entry
			}
		}
		clusters := slices.Compact(slices.Sorted(slices.Values(slices.Concat(targeted, u.claims[claim.App].Clusters))))
		claim.Clusters = u.WantedOn(claim.App, clusters)
		// The empty name refuses one who may deploy the app nowhere.
		if refusal := u.Caller.Check(api.Deployer, claim.App, slices.Concat(targeted, claim.Clusters, []string{""})); refusal != nil {
			return Result{Refusal: refusal}, entry
		}
	}
	for _, claim := range claims {
		if claim.Targets.IsZero() && len(claim.Clusters) == 0 {
			delete(u.claims, claim.App)
			u.tx.Delete(claimPrefix + claim.App)
			continue
		}
		u.claims[claim.App] = claim
		u.put(claimPrefix+claim.App, claim)
	}
	return Result{}, entry
}
