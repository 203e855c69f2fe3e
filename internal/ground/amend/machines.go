package amend

import (
	"slices"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// The directory that is applied after a restore may be as old as the backup, and a cluster gives up the
// machines beyond a charter's count. So it is sent no count until a report shows that this would drop none.

// countMachines takes a member with the count that the charter has had. A lower one than the ledger's is the admin's own word.
func (d *Draft) countMachines(was, is spec.Cluster, member *message.Member, facts Facts) {
	if was.Machines != is.Machines {
		member.Machines = is.Machines
		d.change("%s: %d machines, from %d", is.Name, is.Machines, was.Machines)
	}
	if is.Machines < was.Machines {
		d.warn("%s goes on using machines %d and up until its controllers have heard of this, and run with a node.yaml that has no more; it then gives them up with their data; `lodestar machines retire` gives one up at once", is.Name, is.Machines)
	} else if facts.Restored && member.Machines > 0 || slices.Contains(facts.Uncounted, is.Name) {
		member.Machines, d.Uncounted = 0, append(d.Uncounted, is.Name)
		if reported := facts.Machines[is.Name]; reported > is.Machines {
			d.warn("%s reports %d machines, and keeps them, since they may have been added after the backup; put that number in the fleet file", is.Name, reported)
		}
	}
}

func (d *Draft) member(cluster spec.Cluster) *message.Member {
	return &d.Charter.Members[slices.IndexFunc(d.Charter.Members, func(m message.Member) bool { return m.Node == cluster.Node })]
}

// Recount drafts the counts that were held back, for the clusters that have since reported no more.
func Recount(fleet spec.Fleet, charter message.Charter, facts Facts) Draft {
	draft := newDraft(fleet, charter)
	draft.Charter.Members, draft.Uncounted = slices.Clone(charter.Members), []string{}
	for _, name := range facts.Uncounted {
		cluster, listed := fleet.Cluster(name)
		if reported, heard := facts.Machines[name]; listed && heard && reported <= cluster.Machines {
			draft.member(cluster).Machines = cluster.Machines
			draft.change("%s: confirm %d machines", name, cluster.Machines)
		} else if listed {
			draft.Uncounted = append(draft.Uncounted, name)
		}
	}
	return draft
}
