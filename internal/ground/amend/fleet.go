package amend

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Fleet drafts the replacement of the sites and their keys. The plan stays.
func Fleet(old spec.Fleet, charter message.Charter, input api.NewFleet, members []message.Member, facts Facts, now time.Time) (Draft, error) {
	fleet := input.Fleet
	draft := newDraft(fleet, charter)
	draft.Charter.Members, draft.Whole, draft.Uncounted = members, true, []string{}
	// A site that returns is held to the keys and the level that it left with.
	known := charter
	known.Members = slices.Concat(facts.Former, charter.Members)
	draft.Charter.KeepLevels(known)
	draft.Former = slices.DeleteFunc(append([]message.Member{}, facts.Former...), func(m message.Member) bool {
		_, returns := draft.Charter.Member(m.Node)
		return returns
	})
	if err := cmp.Or(fleet.Validate(), checkWidth(fleet, charter.Ground().Level)); err != nil {
		return Draft{}, api.Errorf(api.Invalid, "%v", err)
	}
	if len(members) != len(fleet.Sites()) || slices.ContainsFunc(fleet.Sites(), func(site spec.Site) bool { return draft.name(site.Node) != site.Name }) {
		return Draft{}, api.Errorf(api.Invalid, "the keys are not those of this fleet; run init again")
	}
	for _, member := range members {
		if err := draft.compareMember(charter, member, input, facts); err != nil {
			return Draft{}, err
		}
	}
	if err := draft.state(facts.Root.Rules(charter.Ground().Statements), draft.Charter.Ground().Statements); err != nil {
		return Draft{}, err
	}
	draft.compareBuilders(old, fleet)
	if err := draft.compareGround(old, charter, facts); err != nil {
		return Draft{}, err
	}
	draft.compareRetention(old.Retention.Or(spec.DefaultRetention), fleet.Retention.Or(spec.DefaultRetention))
	for _, cluster := range fleet.Clusters {
		if was, ok := old.Cluster(cluster.Name); ok {
			member, _ := charter.Member(was.Node)
			draft.compareCluster(was, cluster, member.Machines, facts)
		}
	}
	plan, err := contact.Decode(charter.Plan)
	if err != nil {
		return Draft{}, err
	}
	if err := draft.retire(charter, plan, input, facts, now); err != nil {
		return Draft{}, err
	}
	if err := draft.checkBearers(charter, plan, input, facts, now); err != nil {
		return Draft{}, err
	}
	if err := draft.checkLineage(input, charter.Fingerprint(old)); err != nil {
		return Draft{}, err
	}
	draft.checkReach(plan, now)
	return draft, nil
}

func (d *Draft) compareMember(old message.Charter, member message.Member, input api.NewFleet, facts Facts) error {
	if slices.Contains(old.Retired, member.Node) {
		return api.Errorf(api.Conflict, "node %d is shut out for good, and whoever has its keys could speak for %s; give it a number that was never used", member.Node, member.Name)
	}
	at := slices.IndexFunc(old.Members, func(m message.Member) bool { return m.Node == member.Node || m.Name == member.Name })
	former := slices.IndexFunc(facts.Former, func(m message.Member) bool { return m.Node == member.Node })
	var was message.Member
	switch {
	case at >= 0:
		was = old.Members[at]
	case former < 0:
		d.change("add %s %s", member.Role, member.Name)
		return nil
	case facts.Former[former].Name != member.Name || facts.Former[former].Role != member.Role:
		return api.Errorf(api.Conflict, "node %d was %s, and whoever has its keys could speak for %s; give it a number that was never used", member.Node, facts.Former[former].Name, member.Name)
	default:
		was = member
		was.Keys = facts.Former[former].Keys
		d.change("add %s %s again", member.Role, member.Name)
		if member.Role == message.Cluster {
			d.warn("%s still runs its apps, and is now sent what was waiting for it, unless that release has expired, or it was retired by release 3.0", member.Name)
		}
	}
	switch {
	case was.Node != member.Node || was.Name != member.Name || was.Role != member.Role:
		return api.Errorf(api.Conflict, "%s %s is node %d, and a site keeps its name, number and role; retire it first", was.Role, was.Name, was.Node)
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

func (d *Draft) compareCluster(was, is spec.Cluster, chartered int, facts Facts) {
	if was.Quota != is.Quota {
		d.change("%s: quota %s, from %s", is.Name, is.Quota, was.Quota)
	}
	d.countMachines(was, is, chartered, facts)
	if was.SendAhead != is.SendAhead {
		d.change("%s: sendAhead %s, from %s", is.Name, cmp.Or(is.SendAhead, spec.WhenIdle), cmp.Or(was.SendAhead, spec.WhenIdle))
	}
	if !maps.Equal(was.Labels, is.Labels) {
		d.change("%s: labels %s, from %s", is.Name, api.LabelText(is.Labels), api.LabelText(was.Labels))
	}
}
