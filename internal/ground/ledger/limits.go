package ledger

import (
	"lodestar/api"
)

// The limits of one ground, set above the largest fleet that it has been timed with. Every
// report has all the apps of its cluster, and every replica holds each pair in memory.
const (
	MaxAppsOfCluster = 2_000
	MaxPairs         = 1_250_000
)

// CheckLimits refuses a deploy that would bring an app to more clusters than the limits allow. One that has been purged counts for nothing.
func (l *Ledger) CheckLimits(submission api.Submission, clusters []string) *api.Error {
	if submission.Action != api.Deploy {
		return nil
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
	if added == 0 || checkRows(l.Pairs(), added) == nil {
		return nil
	}
	pairs := 0
	for _, app := range l.apps {
		pairs += l.extentOf(app).counted
	}
	return checkRows(pairs, added)
}

func checkRows(pairs, added int) *api.Error {
	if pairs+added > MaxPairs {
		return api.Errorf(api.OverQuota, "status has %d rows, this would add %d, and one ground holds at most %d; remove an app with --purge", pairs, added, MaxPairs)
	}
	return nil
}

// SiteCount is the length of Sites.
func (l *Ledger) SiteCount() int { return len(l.sites) }

// Pairs counts them all, purged or not.
func (l *Ledger) Pairs() (count int) {
	for _, app := range l.apps {
		count += len(app.clusters)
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
