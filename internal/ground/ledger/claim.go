package ledger

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

const claimPrefix = "claim/" // APP

// claim is a set's hold on an app. It loses a cluster by a removal there that is not held back.
type claim struct {
	api.Claim
	// Until has, by cluster, a removal that a deploy has followed. It may yet be paused or withdrawn.
	Until map[string]uint64 `cbor:"20,keyasint,omitempty"`
}

// Claims yields what apply has made, in order of app.
func (l *Ledger) Claims() iter.Seq[api.Claim] {
	return func(yield func(api.Claim) bool) {
		for _, app := range slices.Sorted(maps.Keys(l.claims)) {
			for _, claim := range l.ClaimsTo(app) {
				if !yield(claim) {
					return
				}
			}
		}
	}
}

// ClaimsTo are an app's, one for each set that has it. WantedOn narrows their Clusters to those of a moment.
func (l *Ledger) ClaimsTo(app string) (claims []api.Claim) {
	for _, c := range l.claims[app] {
		c.Clusters = slices.DeleteFunc(slices.Clone(c.Clusters), func(cluster string) bool { return !c.holds(l, cluster) })
		claims = append(claims, c.Claim)
	}
	return claims
}

// holds reports whether the claim has a cluster now.
func (c claim) holds(l *Ledger, cluster string) bool {
	if !among(c.Clusters, cluster) {
		return false
	}
	ends, _ := l.ends(c, cluster)
	pair := l.Pair(cluster, c.App)
	return !ends && (pair == nil || !l.followedByLost(pair, pair.Newest())) // another set may have deployed that
}

// ends reports whether a claim loses a cluster by its Until, and whether that can no longer change.
func (l *Ledger) ends(c claim, cluster string) (ends, final bool) {
	if c.Until[cluster] == 0 {
		return false, true
	}
	removal, known := l.Step(cluster, c.App, c.Until[cluster])
	return !removal.HeldBack() || removal.Outcome.State == message.Removed, !known || removal.Settled()
}

// trimmed is a claim without what it has lost for good, so that whoever brings the app back there has it.
func (u *update) trimmed(c claim) claim {
	left := claim{Claim: c.Claim, Until: map[string]uint64{}}
	left.Clusters = slices.DeleteFunc(u.WantedOn(c.App, c.Clusters, u.Time), func(cluster string) bool {
		ends, final := u.ends(c, cluster)
		if !final {
			left.Until[cluster] = c.Until[cluster]
		}
		return ends && final
	})
	return left
}

// WantedOn picks the clusters where the app's newest generation is no removal, or one that still waits for its time or a word.
func (l *Ledger) WantedOn(app string, clusters []string, now int64) []string {
	return slices.DeleteFunc(slices.Clone(clusters), func(cluster string) bool {
		pair := l.Pair(cluster, app)
		return pair == nil || pair.removedBy(now)
	})
}

func (p *Pair) removedBy(now int64) bool {
	newest := p.Newest()
	return p.Removed() || newest.Removes() && !newest.HeldBack() && newest.NotBefore <= now
}

// SplitRetired sets apart the names of clusters that were deployed to, and have left the fleet since.
// Unlike a misspelt name, such a one is no mistake in the file that still has it.
func (l *Ledger) SplitRetired(names []string) (others, retired []string) {
	for _, name := range names {
		if _, present := l.fleet.Cluster(name); !present && l.hasHistory(name) {
			retired = append(retired, name)
		} else {
			others = append(others, name)
		}
	}
	return others, retired
}

func (l *Ledger) hasHistory(cluster string) bool {
	for _, app := range slices.Sorted(maps.Keys(l.apps)) {
		for range scan[Step](l.state, stepsOf(cluster, app), "") {
			return true
		}
	}
	return false
}

func (u *update) claim() (Result, api.AuditEntry) {
	var names []string
	for _, asked := range u.Command.Claims.Claims {
		names = append(names, asked.App)
	}
	entry := api.AuditEntry{Action: "apply", Detail: api.Excerpt(fmt.Sprintf("the files of %s", strings.Join(names, ", ")))}
	if len(names) == 1 {
		entry.App = api.Excerpt(names[0])
	}
	return Result{Refusal: u.takeClaims(u.Command.Claims.Claims...)}, entry
}

// claimDeployed takes the claim that came with a deploy which was just saved.
// If the fleet has changed so that it is refused, apply hears of that when it claims again at its end.
func (u *update) claimDeployed(submission api.Submission) {
	if submission.Claim != nil {
		_ = u.takeClaims(*submission.Claim)
	}
}

// takeClaims takes all or none.
func (u *update) takeClaims(asked ...api.Claim) *api.Error {
	claims := make([]claim, len(asked))
	for i := range claims {
		claim := &claims[i]
		claim.Claim = asked[i]
		var targeted []string
		if !claim.Targets.IsZero() {
			var refusal *api.Error
			if targeted, refusal = u.fleet.SelectFor(claim.App, claim.Targets); refusal != nil {
				return refusal
			}
		}
		clusters := targeted
		for _, old := range u.claims[claim.App] {
			if old.Set == claim.Set {
				clusters, claim.Until = slices.Concat(targeted, old.Clusters), maps.Clone(old.Until)
			}
		}
		maps.DeleteFunc(claim.Until, func(cluster string, _ uint64) bool { return among(targeted, cluster) })
		claim.Clusters = slices.Compact(slices.Sorted(slices.Values(clusters)))
		*claim = u.trimmed(*claim)
		// The empty name refuses one who may deploy the app nowhere.
		if refusal := u.Caller.CheckTargets(claim.App, slices.Concat(targeted, claim.Clusters, []string{""}), nil); refusal != nil {
			return refusal
		}
	}
	for _, claim := range claims {
		u.putClaim(claim)
	}
	return nil
}

// putClaim takes a claim's clusters from the other sets, whose claims end if that leaves them none.
func (u *update) putClaim(c claim) {
	var claims []claim
	for _, other := range u.claims[c.App] {
		other.Clusters = slices.DeleteFunc(slices.Clone(other.Clusters), func(cluster string) bool { return among(c.Clusters, cluster) })
		other = u.trimmed(other)
		if other.Set != c.Set && len(other.Clusters) > 0 {
			claims = append(claims, other)
		}
	}
	if !c.Targets.IsZero() || len(c.Clusters) > 0 {
		claims = append(claims, c)
	}
	u.saveClaims(c.App, claims)
}

// removalBefore is the removal that a generation follows, if that is the newest and a deploy. It is zero otherwise.
func (p *Pair) removalBefore(generation uint64) uint64 {
	if newest, last := p.Newest(), len(p.Steps)-1; newest.Generation == generation && newest.Action == api.Deploy && last > 0 && p.Steps[last-1].Removes() {
		return p.Steps[last-1].Generation
	}
	return 0
}

// trimClaims brings an app's claims up to date, with the generation that was just saved, if any.
func (u *update) trimClaims(app string, saved uint64) {
	claims, changed := slices.Clone(u.claims[app]), false
	for i, old := range claims {
		c := u.trimmed(old)
		for _, cluster := range c.Clusters {
			ends, _ := u.ends(c, cluster)
			if removal := u.Pair(cluster, app).removalBefore(saved); removal != 0 && !ends {
				c.Until[cluster] = removal
			}
		}
		claims[i], changed = c, changed || len(c.Clusters) < len(old.Clusters) || !maps.Equal(c.Until, old.Until)
	}
	if changed {
		u.saveClaims(app, claims)
	}
}

func (u *update) saveClaims(app string, claims []claim) {
	u.note(Change{App: app})
	if len(claims) == 0 {
		delete(u.claims, app)
		u.delete(claimPrefix + app)
		return
	}
	u.claims[app] = claims
	u.put(claimPrefix+app, claims)
}
