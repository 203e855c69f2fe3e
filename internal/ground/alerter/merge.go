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

// merger holds back the news of clusters that share an alert, until that is next posted. Its maps are by the merged alert's key.
type merger struct {
	posted map[string]time.Time
	// held are by their own keys. One stays although it has ended, since nobody has heard of it yet.
	held map[string]map[string]api.Alert
}

func newMerger() *merger {
	return &merger{posted: map[string]time.Time{}, held: map[string]map[string]api.Alert{}}
}

// news is finding.news, with one alert in the place of many.
func (m *merger) news(f finding, sighted map[string]time.Time, now time.Time) ledger.Alerting {
	if !f.canChange {
		*m = *newMerger()
		return f.news(sighted, now)
	}
	merged := status.Merged(f.alerts)
	maps.DeleteFunc(merged, func(key string, one api.Alert) bool {
		_, noted := f.noted[key]
		return one.Count < status.ManyClusters/2 || one.Count < status.ManyClusters && !noted
	})
	f.alerts = m.withoutMembers(f, merged)
	for key := range merged {
		if earlier, noted := f.noted[key]; noted {
			f.alerts = append(f.alerts, earlier)
		}
	}
	news := f.news(sighted, now)
	for _, key := range slices.Sorted(maps.Keys(merged)) {
		_, noted := f.noted[key]
		if len(m.held[key]) > 0 && (!noted || now.Sub(m.posted[key]) >= mergedGap) && len(news.Begun)+len(news.Changed) < mostMembers {
			m.post(&news, f, merged[key], now)
		}
	}
	return news
}

// withoutMembers holds back what is new of the alerts that a merged one stands for, and leaves those as they are noted.
func (m *merger) withoutMembers(f finding, merged map[string]api.Alert) (alerts []api.Alert) {
	found := map[string]bool{}
	for _, alert := range f.alerts {
		key := status.MergedKey(alert)
		earlier, noted := f.noted[alert.Key()]
		// One that was posted by itself stays so, or its end would be missed.
		if found[alert.Key()] = true; merged[key].Count == 0 || noted && earlier.Within == "" {
			alerts = append(alerts, alert)
			continue
		}
		if alert.Within = key; noted && same(alert, earlier) {
			alerts = append(alerts, alert)
			continue
		}
		if m.held[key] == nil {
			m.held[key] = map[string]api.Alert{}
		}
		if m.held[key][alert.Key()] = alert; noted {
			alerts = append(alerts, earlier)
		}
	}
	for key, held := range m.held {
		maps.DeleteFunc(held, func(own string, alert api.Alert) bool {
			earlier, noted := f.noted[own]
			return noted && (earlier.Within == "" || same(alert, earlier)) || found[own] && merged[key].Count == 0
		})
		for own, alert := range held {
			if alert.Within = ""; !found[own] && merged[key].Count == 0 {
				alerts = append(alerts, alert)
			}
		}
	}
	return alerts
}

func same(alert, noted api.Alert) bool {
	return alert.Within == noted.Within && alert.Generation == noted.Generation && alert.Gist == noted.Gist
}

// post adds a merged alert, and the news that it names. What is not committed stays held.
func (m *merger) post(news *ledger.Alerting, f finding, one api.Alert, now time.Time) {
	members := slices.SortedFunc(maps.Values(m.held[one.Key()]), api.Alert.Compare)
	one.Clusters, one.Generation, m.posted[one.Key()] = nil, 0, now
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
}

func (f finding) add(news *ledger.Alerting, alert api.Alert) {
	news.Ended = slices.DeleteFunc(news.Ended, func(key string) bool { return key == alert.Key() })
	if earlier, noted := f.noted[alert.Key()]; noted && earlier.Generation == alert.Generation {
		news.Changed = append(news.Changed, alert)
	} else {
		news.Begun = append(news.Begun, alert)
	}
}
