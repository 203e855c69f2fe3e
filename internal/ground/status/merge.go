package status

import (
	"fmt"
	"slices"

	"lodestar/api"
)

const (
	// ManyClusters is how many must have an alert for it to be shown, and posted, as one.
	ManyClusters = 20
	// mostListed bounds Alert.Clusters.
	mostListed = 20
)

// MergedKey is the key of the alert that would stand for one and all like it, or empty if none could.
// Those with a cause page nobody, so they are kept apart from those without.
func MergedKey(alert api.Alert) string {
	// Each loss needs a decision of its own.
	if alert.Cluster == "" || alert.Kind == api.DataLost || alert.Kind == api.DataInDoubt || alert.Kind == api.HoldLost {
		return ""
	}
	return api.Alert{Kind: alert.Kind, Subject: mergedSubject(alert)}.Key()
}

func mergedSubject(alert api.Alert) string {
	subject := "many clusters"
	if alert.Cause != "" {
		subject += " with a cause"
	}
	if alert.App != "" {
		return pairName(alert.App, subject)
	}
	return subject
}

// Merged gives an alert for each kind and app among some that are in order, by MergedKey, however few clusters have it.
func Merged(alerts []api.Alert) map[string]api.Alert {
	merged, last := map[string]api.Alert{}, map[string]string{}
	for _, alert := range alerts {
		key := MergedKey(alert)
		if key == "" {
			continue
		}
		one, begun := merged[key]
		if !begun {
			one = api.Alert{Kind: alert.Kind, Subject: mergedSubject(alert), App: alert.App, Cause: alert.Cause, Since: alert.Since, Message: alert.Message}
		}
		// One cluster's alerts of a kind, such as those of its machines, come together.
		if last[key] != alert.Cluster {
			one.Count++
			if one.Count <= mostListed {
				one.Clusters = append(one.Clusters, alert.Cluster)
			}
		}
		if alert.Since.Before(one.Since) {
			one.Since = alert.Since
		}
		one.Down, one.Generation = one.Down || alert.Down, max(one.Generation, alert.Generation)
		merged[key], last[key] = one, alert.Cluster
	}
	for key, one := range merged {
		one.Message = fmt.Sprintf("%d clusters, such as %s: %s", one.Count, one.Clusters[0], one.Message)
		merged[key] = one
	}
	return merged
}

// merge puts one alert in the place of all that many clusters share.
func merge(each []api.Alert) []api.Alert {
	merged, alerts := Merged(each), []api.Alert{}
	// subjects maps each alert's to the one that it is now listed under.
	subjects := map[string]string{}
	for _, alert := range each {
		if one := merged[MergedKey(alert)]; one.Count < ManyClusters {
			alerts, subjects[alert.Subject] = append(alerts, alert), alert.Subject
		} else if subjects[alert.Subject] == "" {
			subjects[alert.Subject] = one.Subject
		}
	}
	for _, one := range merged {
		if one.Count >= ManyClusters {
			alerts = append(alerts, one)
		}
	}
	for i, alert := range alerts {
		if listed := subjects[alert.Cause]; listed != "" {
			alerts[i].Cause = listed
		}
	}
	slices.SortFunc(alerts, api.Alert.Compare)
	return alerts
}
