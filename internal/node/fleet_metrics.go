package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
)

// fleetProbe reads a snapshot, off the loop. Only the leader's has any metrics.
func fleetProbe(g *ground.Ground) func(done func(reading, error)) {
	return func(done func(reading, error)) {
		ground.Oversee(g, func(view status.View) (r reading, _ error) {
			r.addFleet(view)
			return r, nil
		}, done)
	}
}

// addFleet gives the leader's view of the fleet. It leaves out the alerts'
// messages, which may quote an app's log, since this port asks for no token.
func (r *reading) addFleet(view status.View) {
	alerts, _ := view.Alerts()
	each, _ := view.EachAlert()
	counts := map[api.AlertKind]float64{}
	for _, alert := range each {
		counts[alert.Kind]++
	}
	for _, alert := range alerts {
		r.gauge("alert", "Something that needs a person.", 1,
			"kind", string(alert.Kind), "subject", alert.Subject, "app", alert.App, "cluster", alert.Cluster, "cause", alert.Cause)
	}
	for _, kind := range api.AlertKinds {
		r.gauge("alerts", "How many alerts of a kind hold.", counts[kind], "kind", string(kind))
	}
	r.addBuilders(view)
	clusters, _ := view.Clusters(api.Targets{})
	for _, cluster := range clusters {
		r.gauge("cluster_pending_apps", "Apps whose newest generation has yet to settle.", float64(cluster.Pending), "cluster", cluster.Name)
		r.gauge("cluster_quota_bytes", "The cluster's quota.", float64(cluster.Quota), "cluster", cluster.Name)
		r.gauge("cluster_quota_used_bytes", "How much of its quota is taken.", float64(cluster.QuotaUsed), "cluster", cluster.Name)
		if cluster.Observed != nil {
			r.gauge("cluster_report_age_seconds", "The age of its latest report.", float64(cluster.Observed.AgeSeconds), "cluster", cluster.Name)
		}
	}
}

func (r *reading) addBuilders(view status.View) {
	builders, _ := view.Builders()
	var waited time.Duration
	if builders.Oldest != nil {
		waited = max(view.Network.Now().Sub(*builders.Oldest), 0)
	}
	r.gauge("patches_waiting", "Patches that wait for a computer.", float64(builders.Waiting))
	r.gauge("patches_longest_wait_seconds", "How long the oldest of them has waited.", waited.Seconds())
	r.gauge("patches_backlog_seconds", "How long they would take on all the cores, at the best effort.", float64(builders.WorkSeconds))
	for _, c := range builders.Computers {
		r.gauge("patches_making", "Patches that a replica or a builder is making.", float64(c.Making), "computer", c.Name)
		r.gauge("patch_cores", "The cores that it has for them, or 0 if it cannot be reached.", float64(c.Cores), "computer", c.Name)
	}
}

func (r *reading) addLoad(load ground.Load) {
	for work, count := range map[string]int{"commands": load.Commands, "sites": load.Sites, "questions": load.Questions} {
		r.gauge("ground_waiting", "Work that waits its turn on this replica.", float64(count), "work", work)
	}
	r.gauge("ground_rows", "Rows of status, one for each app on each cluster.", float64(load.Pairs))
	r.add(prometheus.CounterValue, "ground_overloaded_total", "Requests that were told to ask again, for overload.", float64(load.TurnedAway))
}
