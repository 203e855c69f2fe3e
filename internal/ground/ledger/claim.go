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
		for _, claims := range sorted.Values(l.claims) {
			for _, claim := range claims {
				if !yield(claim) {
					return
				}
			}
		}
	}
}

// ClaimsTo are an app's, one for each set that has it.
func (l *Ledger) ClaimsTo(app string) []api.Claim { return l.claims[app] }

// WantedOn picks the clusters where the app's newest generation is no removal, or one that still waits for its time or a word.
func (l *Ledger) WantedOn(app string, clusters []string, now int64) []string {
	return slices.DeleteFunc(slices.Clone(clusters), func(cluster string) bool {
		pair := l.Pair(cluster, app)
		return pair == nil || pair.removedBy(now)
	})
}

func (p *Pair) removedBy(now int64) bool {
	newest := p.Newest()
	return p.removed() || newest.Removes() && !newest.HeldBack() && newest.NotBefore <= now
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
		clusters := targeted
		for _, old := range u.claims[claim.App] {
			if old.Set == claim.Set {
				clusters = slices.Concat(targeted, old.Clusters)
			}
		}
		claim.Clusters = u.WantedOn(claim.App, slices.Compact(slices.Sorted(slices.Values(clusters))), u.Time)
		// The empty name refuses one who may deploy the app nowhere.
		if refusal := u.Caller.Check(api.Deployer, claim.App, slices.Concat(targeted, claim.Clusters, []string{""})); refusal != nil {
			return Result{Refusal: refusal}, entry
		}
	}
	for _, claim := range claims {
		u.putClaim(claim)
	}
	return Result{}, entry
}

// putClaim takes a claim's clusters from the other sets, whose claims end if that leaves them none.
func (u *update) putClaim(claim api.Claim) {
	var claims []api.Claim
	for _, other := range u.claims[claim.App] {
		other.Clusters = slices.DeleteFunc(u.WantedOn(other.App, other.Clusters, u.Time), func(cluster string) bool { return slices.Contains(claim.Clusters, cluster) })
		if other.Set != claim.Set && len(other.Clusters) > 0 {
			claims = append(claims, other)
		}
	}
	if !claim.Targets.IsZero() || len(claim.Clusters) > 0 {
		claims = append(claims, claim)
	}
	u.saveClaims(claim.App, claims)
}

// followsRemoval reports whether the newest step is a deploy that is staged to come after a removal.
func (p *Pair) followsRemoval() bool {
	if len(p.Steps) < 2 {
		return false
	}
	newest, before := p.Newest(), p.Steps[len(p.Steps)-2]
	return newest.Action == api.Deploy && before.Removes() && !before.HeldBack() && !newest.Withdraws(before)
}

// trimClaims gives up the clusters from which an app has been removed, so that whoever brings it back there
// has it. That goes for one who has just staged its return too, with the generation saved.
func (u *update) trimClaims(app string, saved uint64) {
	claims, trimmed := slices.Clone(u.claims[app]), false
	for i, claim := range claims {
		claims[i].Clusters = slices.DeleteFunc(u.WantedOn(app, claim.Clusters, u.Time), func(cluster string) bool {
			pair := u.Pair(cluster, app)
			return pair.Newest().Generation == saved && pair.followsRemoval()
		})
		trimmed = trimmed || len(claims[i].Clusters) < len(claim.Clusters)
	}
	if trimmed {
		u.saveClaims(app, claims)
	}
}

func (u *update) saveClaims(app string, claims []api.Claim) {
	if len(claims) == 0 {
		delete(u.claims, app)
		u.tx.Delete(claimPrefix + app)
		return
	}
	u.claims[app] = claims
	u.put(claimPrefix+app, claims)
}
