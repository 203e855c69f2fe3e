package message

import (
	"slices"

	"lodestar/internal/protocol/spec"
)

// MembersOf is what a fleet file says of its sites, in the order of Fleet.Sites. They have no keys,
// and no addresses if radios carry everything.
func MembersOf(fleet spec.Fleet) []Member {
	members := []Member{{Node: fleet.Ground.Node, Name: spec.GroundName, Role: Ground}}
	for _, relay := range fleet.Relays {
		members = append(members, Member{Node: relay.Node, Name: relay.Name, Role: Relay, Storage: int64(relay.Storage)})
	}
	for _, cluster := range fleet.Clusters {
		members = append(members, Member{Node: cluster.Node, Name: cluster.Name, Role: Cluster})
	}
	sites := fleet.Sites()
	for i, ways := range fleet.Ways() {
		members[i].Bearers, members[i].Carrier = ways.Bearers, ways.Carrier
	}
	if !slices.ContainsFunc(sites, func(site spec.Site) bool { return site.Radio.IsZero() || len(site.Bearers) > 0 }) {
		return members
	}
	for i, site := range sites {
		for _, address := range site.Public {
			members[i].Public = append(members[i].Public, address.String())
		}
		for _, address := range site.Addresses {
			members[i].Addresses = append(members[i].Addresses, address.String())
		}
	}
	return members
}

// CalledAt is where the other sites call a site.
func (m Member) CalledAt() []string {
	if len(m.Public) > 0 {
		return m.Public
	}
	return m.Addresses
}
