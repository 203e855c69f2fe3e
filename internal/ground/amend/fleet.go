package amend

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Fleet drafts the replacement of the sites, and of their keys unless the input keeps those. The plan stays.
func Fleet(old spec.Fleet, charter message.Charter, input api.NewFleet, members []message.Member, facts Facts, now time.Time) (Draft, error) {
	fleet := input.Fleet
	draft := newDraft(fleet, charter)
	draft.Charter.Members, draft.Whole, draft.Uncounted = members, true, []string{}
	// A site that returns is held to the keys and the level that it left with.
	known := charter
	known.Members = slices.Concat(facts.Former, charter.Members)
	draft.Charter.KeepLevels(known)
	sites := rosters{old: newRoster(charter.Members), next: newRoster(members), former: newRoster(facts.Former)}
	draft.Former = slices.DeleteFunc(append([]message.Member{}, facts.Former...), func(m message.Member) bool { return sites.next.has(m.Node) })
	if err := draft.compareMembers(charter, sites, input, facts); err != nil {
		return Draft{}, err
	}
	byRoot := endorsed(input, charter, facts.Root)
	if !byRoot {
		if err := draft.checkTokenAlone(sites, facts); err != nil {
			return Draft{}, err
		}
	}
	if err := draft.state(charter.Ground(), facts.Root, draft.Charter.Ground().Statements); err != nil {
		return Draft{}, err
	}
	draft.compareBuilders(old, fleet)
	if err := draft.compareLayouts(input.Layouts, sites, facts); err != nil {
		return Draft{}, err
	}
	if err := draft.compareGround(old, charter, facts); err != nil {
		return Draft{}, err
	}
	draft.compareRetention(old.Retention.Or(spec.DefaultRetention), fleet.Retention.Or(spec.DefaultRetention))
	draft.compareClusters(old, sites, facts)
	plan, err := contact.Decode(charter.Plan)
	if err != nil {
		return Draft{}, err
	}
	if err := draft.retire(charter, plan, input, facts, now); err != nil {
		return Draft{}, err
	}
	if err := draft.checkBearers(sites.old, plan, input.ForceBearers, byRoot, facts, now); err != nil {
		return Draft{}, err
	}
	if err := compareCarriers(&draft, charter, facts, now); err != nil {
		return Draft{}, err
	}
	if err := draft.checkLineage(input, old, charter, facts.Edits); err != nil {
		return Draft{}, err
	}
	if input.KeepKeys {
		draft.noteEdits(old, charter, facts.Edits)
	}
	draft.checkReach(plan, now)
	return draft, nil
}

func (d *Draft) compareMembers(old message.Charter, sites rosters, input api.NewFleet, facts Facts) error {
	if err := cmp.Or(d.Fleet.Validate(), checkWidth(d.Fleet, old.Ground().Level)); err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	listed := func(a, b message.Member) bool { return a.Node == b.Node && a.Name == b.Name && a.Role == b.Role }
	if !slices.EqualFunc(d.Charter.Members, message.MembersOf(d.Fleet), listed) {
		return api.Errorf(api.Invalid, "the keys are not those of this fleet; run init again")
	}
	if input.KeepKeys {
		if err := d.keepKeys(sites); err != nil {
			return err
		}
	}
	for _, member := range d.Charter.Members {
		if _, barred := slices.BinarySearch(old.Retired, member.Node); barred {
			return api.Errorf(api.Conflict, "node %d is shut out for good, and whoever has its keys could speak for %s; give it a number that was never used", member.Node, member.Name)
		}
		if err := d.compareMember(sites, member, input, facts); err != nil {
			return err
		}
	}
	return nil
}

func (d *Draft) compareMember(sites rosters, member message.Member, input api.NewFleet, facts Facts) error {
	present, former := cmp.Or(sites.old.numbered[member.Node], sites.old.named[member.Name]), sites.former.numbered[member.Node]
	var was message.Member
	switch {
	case present != nil:
		was = *present
	case former == nil:
		d.change("add %s %s", member.Role, member.Name)
		if member.Role != message.Ground {
			sites.next.numbered[member.Node].Statements = nil
		}
		if keys.AwaitsTicket(member) && facts.Restored {
			d.warn("if %s joined after the backup, it returns by itself; otherwise make its ticket, with `lodestar ticket %[1]s --key KEY`", member.Name)
		} else if keys.AwaitsTicket(member) {
			d.warn("no node of %s can join until you make its ticket, with `lodestar ticket %[1]s --key KEY`", member.Name)
		}
		return nil
	case former.Name != member.Name || former.Role != member.Role:
		return api.Errorf(api.Conflict, "node %d was %s, and whoever has its keys could speak for %s; give it a number that was never used", member.Node, former.Name, member.Name)
	default:
		was = member
		was.Keys, was.Statements = former.Keys, former.Statements
		d.change("add %s %s again", member.Role, member.Name)
		if member.Role == message.Cluster {
			d.warn("%s still runs its apps, and is now sent what was waiting for it, unless that release has expired, or it was retired by release 3.0", member.Name)
		}
	}
	switch {
	case was.Node != member.Node || was.Name != member.Name || was.Role != member.Role:
		return api.Errorf(api.Conflict, "%s %s is node %d, and a site keeps its name, number and role; retire it first", was.Role, was.Name, was.Node)
	case keys.AwaitsTicket(was) && !member.Keys.Ticketed:
		d.change("%s: the keys that init wrote", was.Name)
	case was.Keys.Ticketed:
		if !member.Keys.Ticketed {
			d.warn("%s was added by ticket, so the nodes that init wrote for it cannot join; use its ticket", was.Name)
		}
		sites.next.numbered[member.Node].Keys = was.Keys
	case member.Keys.Version < was.Keys.Version:
		return api.Errorf(api.Conflict, "%s has key version %d, and a replaced key cannot come back", was.Name, was.Keys.Version)
	case member.Keys.Exchange != was.Keys.Exchange, member.Keys.Version == was.Keys.Version && member.Keys.Signing != was.Keys.Signing:
		return api.Errorf(api.Conflict, "the keys of %s come from another authority; run init in the fleet's own directory", was.Name)
	case member.Keys.Version > was.Keys.Version && !facts.Root.Endorses(member):
		return api.Errorf(api.Conflict, "the fleet's authority has not signed key version %d of %s; run this release's init in the fleet's own directory", member.Keys.Version, was.Name)
	case member.Keys.Version > was.Keys.Version:
		d.change("%s: key version %d, from %d", was.Name, member.Keys.Version, was.Keys.Version)
		if err := d.checkKey(member, input, facts); err != nil {
			return err
		}
	default: // the sites take no charter whose ground has a wrong endorsement
		sites.next.numbered[member.Node].Keys = was.Keys
	}
	if member.Role != message.Ground {
		sites.next.numbered[member.Node].Statements = was.Statements
	}
	if !slices.Equal(was.Addresses, member.Addresses) {
		d.change("%s: addresses %v, from %v", was.Name, member.Addresses, was.Addresses)
	}
	if member.Role == message.Cluster && len(was.Addresses) == 1 && len(member.Addresses) == 2 {
		d.warn("the node on the first computer of %s restarts to take up its standby; any other machine there, and one that runs 3.0, needs the new node.yaml", member.Name)
	} else if member.Role == message.Cluster && len(was.Addresses) > 0 && len(member.Addresses) > len(was.Addresses) {
		d.warn("no new controller or standby of %s can take over until its present controllers have the new node.yaml, and have restarted", member.Name)
	}
	d.compareBearers(was, member)
	if was.Storage != member.Storage {
		d.change("%s: storage %s, from %s", was.Name, units.Size(member.Storage), units.Size(was.Storage))
	}
	return nil
}

func (d *Draft) compareBuilders(was, is spec.Fleet) {
	if !slices.Equal(was.Builders, is.Builders) {
		d.change("builders %v, from %v", is.Builders, was.Builders)
	}
}

func (d *Draft) compareRetention(was, is spec.Retention) {
	switch {
	case is == was:
		return
	case is.Releases < was.Releases || is.Unused < was.Unused:
		d.warn("releases go for good; `lodestar storage --releases %d --unused %v` lists them before this is applied", is.Releases, is.Unused)
	}
	d.change("retention %v, from %v", is, was)
}

func (d *Draft) compareClusters(old spec.Fleet, sites rosters, facts Facts) {
	before := make(map[contact.Node]spec.Cluster, len(old.Clusters))
	for _, cluster := range old.Clusters {
		before[cluster.Node] = cluster
	}
	for _, is := range d.Fleet.Clusters {
		if was, stays := before[is.Node]; stays {
			member := sites.next.numbered[is.Node]
			member.Machines = sites.old.numbered[is.Node].Machines
			d.compareCluster(was, is, member, facts)
		} else if facts.Restored || sites.former.has(is.Node) { // it may have run, and grown, before
			d.Uncounted = append(d.Uncounted, is.Name)
		}
	}
}

func (d *Draft) compareCluster(was, is spec.Cluster, member *message.Member, facts Facts) {
	if was.Quota != is.Quota {
		d.change("%s: quota %s, from %s", is.Name, is.Quota, was.Quota)
	}
	d.countMachines(was, is, member, facts)
	if was.SendAhead != is.SendAhead {
		d.change("%s: sendAhead %s, from %s", is.Name, cmp.Or(is.SendAhead, spec.WhenIdle), cmp.Or(was.SendAhead, spec.WhenIdle))
	}
	if !maps.Equal(was.Labels, is.Labels) {
		d.change("%s: labels %s, from %s", is.Name, api.LabelText(is.Labels), api.LabelText(was.Labels))
	}
}
