package cluster

import (
	"maps"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// outageMemory is for how many seconds reports repeat an outage. It outlasts a cluster's longest silence.
const outageMemory = 30 * 24 * 60 * 60

// outages has, by app, the time of the last report that showed it down. It is only in
// one controller's memory, so a change of leader before the next contact loses the alert.
type outages struct{ last map[string]int64 }

// mark notes the apps that a report shows down, and fills in each app's LastDown.
func (o *outages) mark(report message.Report) message.Report {
	if o.last == nil {
		o.last = map[string]int64{}
	}
	maps.DeleteFunc(o.last, func(_ string, at int64) bool { return report.Time-at > outageMemory })
	for i, status := range report.Apps {
		serves := status.State == message.Running || status.State == message.Failed && status.Release != 0
		down := status.Replicas > 0 && status.Healthy+status.Old == 0
		excused := status.App == spec.SelfApp || status.Restarting && status.Note == ""
		if serves && down && !excused {
			o.last[status.App] = report.Time
		}
		report.Apps[i].LastDown = o.last[status.App]
	}
	return report
}
