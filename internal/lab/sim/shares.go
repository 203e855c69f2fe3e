package sim

import (
	"fmt"
	"reflect"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/platform/lan"
)

// checkShares holds the ground to its word that a site is not behind: the site must have the ground's
// contacts for each of its own links, and the keys of both ends. It passes over a site that may have
// lost a disk since it was last heard, and a ground that may have forgotten a later plan.
func (r *run) checkShares() {
	var ground *custody.Node
	for index := range lan.Replicas {
		if n := r.groundReplica(index); n.host.Reachable() && n.ground.Replica().Leading {
			ground = n.custody
		}
	}
	if ground == nil || r.vouched {
		return
	}
	behind := ground.Behind()
	for _, member := range ground.Charter().Members {
		lostDisk := slices.ContainsFunc(r.played, func(f scenario.Fault) bool {
			return f.Target.Site == member.Name && (f.Kind == scenario.Wipe || f.Kind == scenario.StaleDisk || f.Kind == scenario.CorruptDisk)
		})
		if lostDisk || slices.ContainsFunc(behind, func(lag custody.Lag) bool { return lag.Node == member.Node }) {
			continue
		}
		wrong := false
		for target, n := range r.nodes {
			if target.Site != member.Name || n.custody == nil || !n.host.Reachable() {
				continue
			}
			// One of a cluster's replicas is enough, since the others may have just come back.
			wrong = differs(ground, n.custody, member.Node)
			if !wrong {
				break
			}
		}
		if cut := slices.ContainsFunc(r.played, func(f scenario.Fault) bool { return f.Target.Site == member.Name && f.At+f.For+stride > r.now() }); wrong && !cut {
			r.findings = append(r.findings, score.Finding{Promise: score.Honest, Text: fmt.Sprintf("%s is not shown as behind, but its share of the charter is not the ground's", member.Name)})
		}
	}
}

func differs(ground, site *custody.Node, self contact.Node) bool {
	own := func(n *custody.Node) []contact.Contact {
		return slices.DeleteFunc(slices.Clone(n.Plan().Schedule().Contacts), func(c contact.Contact) bool { return c.From != self && c.To != self })
	}
	contacts := own(ground)
	if !slices.Equal(contacts, own(site)) {
		return true
	}
	for _, c := range contacts {
		for _, end := range []contact.Node{c.From, c.To} {
			want, _ := ground.Charter().Member(end)
			if got, _ := site.Charter().Member(end); !reflect.DeepEqual(got.Keys, want.Keys) || end == self && got.Machines != want.Machines {
				return true
			}
		}
	}
	return false
}
