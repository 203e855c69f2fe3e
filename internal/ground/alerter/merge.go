package alerter

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
)

// Every cluster's alert is noted, since the views go by that. But while many share one, webhooks hear of
// that one alone: again whenever clusters have joined it or got worse, and with their names. It ends
// once half as many are left, and each of those is then posted by itself.

const (
	// mergedGap is the least wall time between two posts of one merged alert.
	mergedGap = time.Minute
	// mostMembers bounds the alerts that one post stands for.
	mostMembers = 2000
)

// merger holds back the news of clusters that share an alert, until that is next posted.
type merger struct {
	// posted is by the merged alert's key.
	posted map[string]time.Time
}

func newMerger() *merger { return &merger{posted: map[string]time.Time{}} }

// news is finding.news, with one alert in the place of many.
func (m *merger) news(f finding, sighted map[string]time.Time, now time.Time) ledger.Alerting {
	merged := status.Merged(f.alerts)
	maps.DeleteFunc(merged, func(key string, one api.Alert) bool {
		_, noted := f.noted[key]
		return one.Count < status.ManyClusters/2 || one.Count < status.ManyClusters && !noted
	})
	sharing := clustersSharing(f.alerts)
	var untold map[string]api.Alert
	f.alerts, untold = f.withoutMembers(merged)
	waiting := map[string][]api.Alert{}
	for _, alert := range untold {
		waiting[alert.Within] = append(waiting[alert.Within], alert)
	}
	for key := range merged {
		if earlier, noted := f.noted[key]; noted {
			f.alerts = append(f.alerts, earlier)
		}
	}
	news := f.news(sighted, now)
	for _, key := range slices.Sorted(maps.Keys(merged)) {
		stored, noted := f.noted[key]
		if len(waiting[key]) > 0 && (!noted || now.Sub(m.posted[key]) >= mergedGap) && len(news.Begun)+len(news.Changed) < mostMembers {
			stored, noted, m.posted[key] = f.post(&news, merged[key], waiting[key]), true, now
		}
		// A new webhook, and each reminder, is told what is stored.
		if noted && (stored.Count != merged[key].Count || !slices.Equal(stored.Clusters, sharing[key])) {
			stored.Count, stored.Clusters, stored.Message = merged[key].Count, sharing[key], merged[key].Message
			news.Restated = append(news.Restated, stored)
		}
	}
	f.saveUntold(&news, untold)
	return news
}

// clustersSharing names the first mostMembers clusters that have an alert, by the key that it has when it is merged.
func clustersSharing(alerts []api.Alert) map[string][]string {
	sharing := map[string][]string{}
	for _, alert := range alerts {
		key := status.MergedKey(alert)
		sharing[key] = append(sharing[key], alert.Cluster)
	}
	for key, clusters := range sharing {
		clusters = slices.Compact(slices.Sorted(slices.Values(clusters)))
		sharing[key] = clusters[:min(len(clusters), mostMembers)]
	}
	return sharing
}

// saveUntold has the ledger keep what is held back, for the next look or the next leader.
func (f finding) saveUntold(news *ledger.Alerting, untold map[string]api.Alert) {
	for _, alert := range slices.Concat(news.Begun, news.Changed) {
		delete(untold, alert.Key())
	}
	for key := range f.untold {
		if _, waits := untold[key]; !waits {
			news.Told = append(news.Told, key)
		}
	}
	for key, alert := range untold {
		if !same(alert, f.untold[key]) && len(news.Untold) < mostNews {
			news.Untold = append(news.Untold, alert)
		}
	}
}

// withoutMembers holds back what is new of the alerts that a merged one stands for, and leaves those as they are noted.
// One stays untold although it has ended, since nobody has heard of it yet.
func (f finding) withoutMembers(merged map[string]api.Alert) (alerts []api.Alert, untold map[string]api.Alert) {
	found, untold := map[string]bool{}, maps.Collect(maps.All(f.untold))
	for _, alert := range f.alerts {
		key := status.MergedKey(alert)
		earlier, noted := f.noted[alert.Key()]
		// One that was posted by itself stays so, or its end would be missed.
		found[alert.Key()] = true
		if merged[key].Count == 0 || noted && earlier.Within == "" {
			alerts = append(alerts, alert)
			continue
		}
		alert.Within = key
		if noted && same(alert, earlier) {
			alerts = append(alerts, alert)
			continue
		}
		untold[alert.Key()] = alert
		if noted {
			alerts = append(alerts, earlier)
		}
	}
	for key, alert := range untold {
		earlier, noted := f.noted[key]
		alone := merged[alert.Within].Count == 0
		if noted && (earlier.Within == "" || same(alert, earlier)) || alone && found[key] {
			delete(untold, key)
		} else {
			alert.Within = ""
			if alone {
				alerts = append(alerts, alert)
			}
		}
	}
	return alerts, untold
}

func same(alert, noted api.Alert) bool {
	return alert.Within == noted.Within && alert.Generation == noted.Generation && alert.Gist == noted.Gist
}

// post adds a merged alert, and the news that it names.
func (f finding) post(news *ledger.Alerting, one api.Alert, members []api.Alert) (posted api.Alert) {
	slices.SortFunc(members, api.Alert.Compare)
	one.Clusters, one.Generation = nil, 0
	for _, member := range members[:min(len(members), mostMembers)] {
		f.add(news, member)
		one.Clusters = append(one.Clusters, member.Cluster)
	}
	one.Clusters = slices.Compact(one.Clusters)
	if earlier, noted := f.noted[one.Key()]; noted {
		one.Since = earlier.Since
		one.Message = fmt.Sprintf("%d clusters, with news of %s; on %s: %s", one.Count, api.Names(one.Clusters, ", "), members[0].Cluster, members[0].Message)
	}
	f.add(news, one)
	return one
}

func (f finding) add(news *ledger.Alerting, alert api.Alert) {
	news.Ended = slices.DeleteFunc(news.Ended, func(key string) bool { return key == alert.Key() })
	if earlier, noted := f.noted[alert.Key()]; noted && earlier.Generation == alert.Generation {
		news.Changed = append(news.Changed, alert)
	} else {
		news.Begun = append(news.Begun, alert)
	}
}
