package amend

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
)

// A fleet that the root has not endorsed rests on an admin's token alone. It may do only what another token can undo.

const throughInit = "run `lodestar init` in the fleet's own directory, which has authority.key, and apply that directory"

// keepKeys gives the members of a fleet file what only the ground knows of them.
func (d *Draft) keepKeys(sites rosters) error {
	for _, site := range d.Fleet.Sites() {
		member, was := sites.next.numbered[site.Node], sites.known(site.Node)
		if was == nil {
			member.Keys, member.Level = keys.NoKeys(), d.Charter.Ground().Level
			continue
		}
		if was.Keys.Ticketed && site.KeyVersion > 0 {
			return api.Errorf(api.Invalid, "%s was added by ticket, and has no keyVersion; use `lodestar keys rotate %[1]s`", was.Name)
		}
		if site.KeyVersion > was.Keys.Version {
			return api.Errorf(api.Forbidden, "%s has key version %d, and a token alone cannot give it version %d; %s", was.Name, was.Keys.Version, site.KeyVersion, throughInit)
		}
		member.Keys = was.Keys
		member.Keys.Version = site.KeyVersion // an earlier one is refused with those of directories
		if len(member.Addresses) == 0 {
			member.Addresses = was.Addresses
		}
	}
	return nil
}

// checkTokenAlone refuses a new key, and an address that only a visit could correct.
func (d *Draft) checkTokenAlone(sites rosters, facts Facts) error {
	hubs := map[contact.Node]bool{}
	for _, member := range d.Charter.Members {
		for _, b := range member.Bearers {
			hubs[b.Hub] = true
		}
	}
	for _, is := range d.Charter.Members {
		was := sites.known(is.Node)
		switch {
		case (was == nil || keys.AwaitsTicket(*was)) && (!keys.AwaitsTicket(is) || !KeepsRolls(d.Charter.Ground())):
			return api.Errorf(api.Forbidden, "%s is a new site, and a token alone cannot add its key; %s", is.Name, throughInit)
		case was == nil:
		case facts.Installed[is.Node] > is.Keys.Version:
			return api.Errorf(api.Forbidden, "%s has key version %d in this replica's files, so the backup may have a key that was replaced; %s", is.Name, facts.Installed[is.Node], throughInit)
		case is.Role == message.Cluster && len(was.Addresses) >= lan.Replicas && len(is.Addresses) < lan.Replicas:
			return api.Errorf(api.Conflict, "%s has three controllers, and cannot go back to one; retire it, and add it again with another name and number", is.Name)
		case is.Role == message.Ground && !slices.Equal(is.Addresses, was.Addresses) && !slices.Equal(is.Addresses, facts.Locate(d.Charter)):
			return api.Errorf(api.Conflict, "the ground's computers are at %v, and not at %v; correct the file, or move them first with `lodestar replicas`", facts.Locate(d.Charter), is.Addresses)
		case hubs[is.Node] && !staysInReach(*was, is):
			return api.Errorf(api.Forbidden, "%s would keep none of the addresses at which bearers call it, so a slip would cut their sites off. "+
				"Put the new one beside the old in `public` first, or %s", is.Name, throughInit)
		}
	}
	return nil
}

// staysInReach reports whether the sites that call a hub could hear where it has gone.
func staysInReach(was, is message.Member) bool {
	if is.Role == message.Ground && len(was.Public)+len(is.Public) == 0 {
		return true // the ground knows its own addresses
	}
	return len(was.CalledAt()) == 0 || slices.ContainsFunc(was.CalledAt(), func(address string) bool { return slices.Contains(is.CalledAt(), address) })
}
