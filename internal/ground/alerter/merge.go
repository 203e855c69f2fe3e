package alerter

import (
	"fmt"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/status"
)

// Every cluster's alert is noted, since the views go by that. But while many share one, webhooks hear of
// that one alone. It ends once half as many are left, and each of those is then posted by itself.

// withMerged gives the alerts that stand for many, and then the others, marked with what stands for them.
func (f finding) withMerged() []api.Alert {
	if !f.canChange {
		return f.alerts
	}
	merged := status.Merged(f.alerts)
	for key, one := range merged {
		earlier, noted := f.noted[key]
		if one.Count < status.ManyClusters/2 || one.Count < status.ManyClusters && !noted {
			delete(merged, key)
			continue
		}
		// It is posted again when it has doubled, reaches a newer generation, or first leaves an app down.
		one.Generation, one.Gist = max(one.Generation, earlier.Generation), earlier.Gist
		if one.Count >= 2*earlier.Count || one.Down && !earlier.Down {
			one.Gist = fmt.Sprint(one.Count, one.Down)
		}
		merged[key] = one
	}
	alerts := slices.SortedFunc(maps.Values(merged), api.Alert.Compare)
	for _, alert := range f.alerts {
		// One that was posted by itself stays so, or its end would be missed.
		earlier, noted := f.noted[alert.Key()]
		alone := noted && earlier.Within == "" && earlier.Generation == alert.Generation
		if key := status.MergedKey(alert); merged[key].Count > 0 && !alone {
			alert.Within = key
		}
		alerts = append(alerts, alert)
	}
	return alerts
}
