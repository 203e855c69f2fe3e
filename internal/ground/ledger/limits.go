package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// The limits of one ground, set well above the largest fleet that it has been timed with. Every
// report has all the apps of its cluster, and every replica holds each pair in memory.
const (
	MaxAppsOfCluster = 2_000
	MaxPairs         = 500_000
)

// CheckLimits refuses a deploy that would bring an app to more clusters than the limits allow. One that has been purged counts for nothing.
func (l *Ledger) CheckLimits(submission api.Submission, clusters []string) *api.Error {
	if refusal := l.checkWaiting(submission, clusters); refusal != nil || submission.Action != api.Deploy {
		return refusal
	}
	added := 0
	for _, cluster := range clusters {
		site := l.sites[cluster]
		if site == nil || site.pairs[submission.App].counts() {
			continue
		}
		added++
		if len(site.pairs) >= MaxAppsOfCluster && site.counted() >= MaxAppsOfCluster {
			return api.Errorf(api.OverQuota, "%s has %d apps, which is the most for one cluster; remove one with --purge", cluster, MaxAppsOfCluster)
		}
	}
	if added == 0 || l.Pairs()+added <= MaxPairs {
		return nil
	}
	pairs := 0
	for _, app := range l.apps {
		pairs += l.extentOf(app).counted
	}
	if pairs+added > MaxPairs {
		return api.Errorf(api.OverQuota, "status has %d rows, this would add %d, and one ground holds at most %d; remove an app with --purge", pairs, added, MaxPairs)
	}
	return nil
}

// checkWaiting refuses to stage a generation behind so many that a cluster would pass over one whose turn comes sooner.
func (l *Ledger) checkWaiting(submission api.Submission, clusters []string) *api.Error {
	if submission.NotBefore.IsZero() {
		return nil
	}
	for _, cluster := range clusters {
		pair := l.Pair(cluster, submission.App)
		if pair == nil || !pair.site.dropsStaged() || l.Latest(pair.App)-pair.Steps[0].Generation+1 < message.MostWaiting {
			continue
		}
		needed := pair.Shipped()
		first := slices.IndexFunc(needed, func(s *Step) bool {
			return !s.Required && !s.Purge && !s.Settled() && !pair.Begun(*s) && s.NotBefore < submission.NotBefore.Unix()
		})
		if first < 0 {
			continue
		}
		waiting := first
		for step := range l.past(pair) {
			if step.Generation < needed[first].Generation {
				break
			}
			waiting++
			if waiting >= message.MostWaiting {
				return api.Errorf(api.OverQuota, "%d generations of %s wait on %s, the most that its release of Lodestar keeps; upgrade it, or stage this one once generation %d has begun",
					message.MostWaiting, pair.App, cluster, needed[first].Generation)
			}
		}
	}
	return nil
}

func (current) checkLimits(l *Ledger, submission api.Submission, clusters []string) *api.Error {
	return l.CheckLimits(submission, clusters)
}

// SiteCount is the length of Sites.
func (l *Ledger) SiteCount() int { return len(l.sites) }

// Pairs counts them all, purged or not.
func (l *Ledger) Pairs() (count int) {
	for _, site := range l.sites {
		count += len(site.pairs)
	}
	return count
}

func (p *Pair) counts() bool {
	if p == nil {
		return false
	}
	newest := &p.Steps[len(p.Steps)-1]
	return !newest.Purge || !newest.Settled()
}

func (s *Site) counted() (pairs int) {
	for _, pair := range s.pairs {
		if pair.counts() {
			pairs++
		}
	}
	return pairs
}
