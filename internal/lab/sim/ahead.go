package sim

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// mostAheadChecked is how many clusters' shipments are looked at in each stride.
const mostAheadChecked = 8

// NeverAhead names the clusters and the apps that have sendAhead: never.
type NeverAhead []string

func (names NeverAhead) replace(s *scenario.Scenario) *scenario.Scenario {
	if len(names) == 0 {
		return s
	}
	s = new(*s)
	s.Fleet.Clusters = slices.Clone(s.Fleet.Clusters)
	for i, cluster := range s.Fleet.Clusters {
		if slices.Contains(names, cluster.Name) {
			s.Fleet.Clusters[i].SendAhead = spec.Never
		}
	}
	return s
}

func (names NeverAhead) mark(submission api.Submission) api.Submission {
	if submission.Action == api.Deploy && slices.Contains(names, submission.App) {
		submission.Spec.Rollout.SendAhead = spec.Never
	}
	return submission
}

// checkAhead holds what clusters are told of sending ahead to its guards.
func (r *run) checkAhead() {
	for _, cluster := range r.scenario.Fleet.Clusters[:min(len(r.scenario.Fleet.Clusters), mostAheadChecked)] {
		n := r.nodes[scenario.Target{Role: scenario.Controller, Site: cluster.Name}]
		if r.aheadFailed || n == nil || n.custody == nil || !n.host.Reachable() {
			continue
		}
		if wrong := cmp.Or(r.wrongAhead(cluster, n.custody.Shipment().Ahead), r.pipeline.readable(cluster.Name, n)); wrong != "" {
			text := fmt.Sprintf("at %v, %s is sent %s", r.now(), cluster.Name, wrong)
			r.aheadFailed, r.findings = true, append(r.findings, score.Finding{Promise: score.Unasked, Text: text})
		}
	}
}

func (r *run) wrongAhead(cluster spec.Cluster, jobs []message.Job) string {
	if len(jobs) == 0 {
		return ""
	}
	var bytes int64
	for _, job := range jobs {
		for _, patch := range job.Patches {
			app := r.catalog.Describe(patch.ID).App
			if slices.Contains(r.neverAhead, app) || cluster.SendAhead == spec.Never {
				return app + " ahead, although that is turned off"
			}
			bytes += patch.Size
			if !patch.Key.IsZero() || message.Public(app) || job.App+job.Team != "" {
				return app + " ahead in a form that it or a relay can read"
			}
		}
	}
	metered := slices.ContainsFunc(r.scenario.Plan.Schedule().Metered, func(l contact.Link) bool { return l.To == cluster.Node })
	member, _ := r.charter.Member(cluster.Node)
	switch {
	case bytes > int64(cluster.Quota):
		return "more ahead than its quota holds"
	case metered || slices.ContainsFunc(member.Bearers, contact.Bearer.Paid):
		return "releases ahead, although a link to it is paid for"
	}
	return ""
}
