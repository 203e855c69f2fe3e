package sim

import (
	"strings"

	"lodestar/internal/cluster/known"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// seenRoster is one step in the change of a cluster's keepers.
type seenRoster struct {
	cluster string
	number  uint64
	names   string
	done    bool
}

// witnessRosters records each roster when the first controller holds it. A copy's count for nothing.
func (r *run) witnessRosters(n *node, cluster string, index int, rosters []known.Roster) {
	for _, roster := range rosters {
		var names []string
		for _, member := range roster.Members() {
			target := scenario.Target{Role: scenario.Controller, Site: cluster, Index: member.Index}
			if member.Machine {
				target.Role = scenario.Machine
			}
			names = append(names, target.String())
		}
		event := record.Event{Kind: record.Roster, T: record.Seconds(r.now()), Cluster: cluster, Name: strings.Join(names, " "), State: record.Proposed}
		if roster.Done {
			event.State = record.Done
		}
		// The ground's copy of a roster lacks its ID.
		if seen := (seenRoster{cluster, roster.Number, event.Name, roster.Done}); !r.rosters[seen] && r.controllerOf(cluster, index) == n {
			r.rosters[seen] = true
			r.witnessRough(event)
		}
	}
}

func (r *run) witnessVoters(n *node, cluster string, index int, seats known.Seats) {
	var names []string
	for _, holder := range seats.All() {
		names = append(names, scenario.Target{Role: scenario.Controller, Site: cluster, Index: holder}.String())
	}
	event := record.Event{Kind: record.Voters, T: record.Seconds(r.now()), Cluster: cluster, Name: strings.Join(names, " ")}
	changed := seats.Voters.Revision > 0 || r.grown[cluster] > 0 && !seats.Alone
	if seen := (seenRoster{cluster: cluster, number: seats.Voters.Revision, names: "voters " + event.Name}); changed && !r.rosters[seen] && r.controllerOf(cluster, index) == n {
		r.rosters[seen] = true
		r.witnessRough(event)
	}
}

func (r *run) witnessSeating(n *node, cluster string, index int) {
	if r.controllerOf(cluster, index) == n {
		r.witnessRough(record.Event{Kind: record.Seated, T: record.Seconds(r.now()), Cluster: cluster, Machine: index})
	}
}

// witnessRough leaves the records of the standard scenarios as the real lab's are.
func (r *run) witnessRough(event record.Event) {
	if r.scenario.Rough {
		r.witness(event)
	}
}
