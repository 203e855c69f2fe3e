package ground

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/share"
	"lodestar/internal/ground/amend"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// SiteKeys lists some sites' tickets and members, with the statements that a signer would build on.
func SiteKeys(g *Ground, caller api.Caller, query api.KeyQuery, done func([]api.SiteKeys, error)) {
	Read(g, caller, func(view status.View) ([]api.SiteKeys, error) {
		if refusal := caller.CheckAdmin(); refusal != nil {
			return nil, refusal
		}
		book, ground := view.Ledger, view.Ledger.Fleet().Charter.Ground()
		rules := g.config.Keys.Rules(ground.Statements)
		sites, err := pickSites(book, rules, query)
		if err != nil {
			return nil, err
		}
		groundRoll := rules.Roll(ground.Origin(), slices.Concat(ledger.RollOf(book, ground.Node).Statements, ground.Statements))
		answers := make([]api.SiteKeys, len(sites))
		for i, site := range sites {
			stored := ledger.RollOf(book, site.Node)
			statements := signing.Union(stored.Statements, site.Statements)
			answer := api.SiteKeys{Site: site.Name, Entry: wire.Encode(site), Statements: wire.Encode(statements), Upgraded: upgradedAround(book, site)}
			answer.Keys, answer.Heard = status.KeysOf(view, site, stored)
			answer.Restored = book.Reformed() != 0
			roll := rules.Roll(site.Origin(), statements)
			if key, exists := roll.InUse(groundRoll); exists && len(roll.Recipients()) > 0 {
				answer.InUse, answer.Drawn = key.Key.String(), key.Version > 0
			}
			answers[i] = answer
		}
		if query.Kits {
			err = addKits(answers, sites, book.Fleet(), g.config.Common)
		}
		return answers, err
	}, done)
}

// pickSites gives them in the charter's order, and then the retired ones. Those keep their keys, but get no ticket.
func pickSites(book *ledger.Ledger, rules signing.Rules, query api.KeyQuery) (sites []message.Member, _ error) {
	fleet, picked, named := book.Fleet(), map[contact.Node]bool{}, map[string]bool{}
	names := query.Sites
	if len(query.Labels) > 0 {
		labelled, refusal := fleet.Select(api.Targets{Labels: query.Labels})
		if refusal != nil {
			return nil, refusal
		}
		names = slices.Concat(names, labelled)
	}
	for _, signer := range slices.Concat(rules.Signers, rules.Revoked) {
		if signer.Fingerprint() == query.SignedBy {
			for _, node := range amend.Signed(book, signer) {
				picked[node] = true
			}
		}
	}
	for _, name := range names {
		_, isCluster := fleet.Cluster(name)
		retired := slices.IndexFunc(fleet.Former, func(m message.Member) bool { return m.Name == name })
		switch {
		case isCluster || fleet.IsRelayOrGround(name):
			named[name] = true
		case retired >= 0 && !query.Kits:
			picked[fleet.Former[retired].Node] = true
		default:
			return nil, api.Errorf(api.NotFound, "there is no site named %q; put it in the fleet file, and run `lodestar fleet apply`", api.Excerpt(name))
		}
	}
	for _, site := range slices.Concat(fleet.Charter.Members, fleet.Former) {
		if picked[site.Node] || named[fleet.Name(site.Node)] {
			sites = append(sites, site)
		}
	}
	return sites, nil
}

// upgradedAround is SiteKeys.Upgraded. A package that came before tickets can follow no change of its site's key, its relays' or the ground's.
func upgradedAround(book *ledger.Ledger, site message.Member) (names []string) {
	around := []message.Member{site}
	if site.Role != message.Cluster {
		around = book.Fleet().Charter.Members
	}
	for _, other := range around {
		if !other.Keys.Ticketed && book.Pair(other.Name, spec.SelfApp) != nil {
			names = append(names, other.Name)
		}
	}
	return names
}

func addKits(answers []api.SiteKeys, sites []message.Member, fleet *ledger.Fleet, common []byte) error {
	if fleet.Layouts == nil {
		return api.Errorf(api.Conflict, "the ground does not know the sites' radios and gateways yet; raise its level, and run `lodestar fleet apply fleet.yaml`")
	}
	plan, err := contact.Decode(fleet.Charter.Plan)
	if err != nil {
		return err
	}
	shares := share.NewAtlas(fleet.Charter, plan)
	for i, site := range sites {
		cluster, _ := fleet.Cluster(site.Name)
		kit := message.Kit{Charter: shares.Installed(site.Node), Layout: fleet.Layouts[site.Node], Machines: cluster.Machines, Common: common}
		kit.Charter.Version = max(kit.Charter.Version-1, 1)
		if len(kit.Layout.Addresses) == 0 {
			kit.Layout.Addresses = make([]spec.Address, len(site.Addresses))
			for at, address := range site.Addresses {
				if err := kit.Layout.Addresses[at].UnmarshalText([]byte(address)); err != nil {
					return err
				}
			}
		}
		if len(kit.Layout.Addresses) == 0 {
			return api.Errorf(api.Conflict, "the fleet file gives %s no addresses", site.Name)
		}
		answers[i].Kit = wire.Encode(kit)
	}
	return nil
}
