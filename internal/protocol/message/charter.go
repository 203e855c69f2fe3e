package message

import (
	"encoding/json"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Role is what a site does.
type Role uint8

// The roles. Only relays forward.
const (
	Ground Role = iota + 1
	Relay
	Cluster
)

func (r Role) String() string { return name(r, "unknown", "ground", "relay", "cluster") }

// Charter is what a node knows of the fleet: who is in it, their keys, and when they can
// talk. The ground has all of it, and any other site its share, which slices keep up to date.
type Charter struct {
	Version uint64   `cbor:"1,keyasint"`
	Members []Member `cbor:"2,keyasint"`
	// Plan is a contact plan in its wire form.
	Plan []byte `cbor:"3,keyasint"`
	// Retired are the numbers of the sites that are shut out for good, in order. Keys
	// follow the number, so none is ever given to another.
	Retired []contact.Node `cbor:"46,keyasint,omitempty"`
	// PlanVersion is set in a share, whose Version is only that of its members.
	PlanVersion uint64 `cbor:"240,keyasint,omitempty"`
}

// Member is one site.
type Member struct {
	Node contact.Node `cbor:"1,keyasint"`
	Name string       `cbor:"2,keyasint"`
	Role Role         `cbor:"3,keyasint"`
	// Storage is how many bytes of disk a relay may use.
	Storage int64      `cbor:"4,keyasint,omitempty"`
	Keys    PublicKeys `cbor:"5,keyasint,omitzero"`
	// Addresses are where the site takes datagrams from those with no radio.
	Addresses []string `cbor:"6,keyasint,omitempty"`
	// Machines is set once a cluster's count has changed since its installation.
	Machines int `cbor:"7,keyasint,omitempty"`
	// Level says which formats the site is sent, and may write. It never falls.
	Level level.Level `cbor:"21,keyasint,omitempty"`
	// Statements are what others need of the site's signing.Roll. The ground's entry also has the root's, since every site is sent that.
	Statements []signing.Statement `cbor:"280,keyasint,omitempty"`
	// Public replace Addresses for the sites that call it.
	Public  []string         `cbor:"230,keyasint,omitempty"`
	Bearers []contact.Bearer `cbor:"231,keyasint,omitempty"`
	// Carrier is that of the planned contacts from its hub to this site.
	Carrier contact.Carrier `cbor:"232,keyasint,omitzero"`
}

// PublicKeys are a site's.
type PublicKeys struct {
	// Version counts the site's signing keys, from 0.
	Version uint32 `cbor:"1,keyasint,omitempty"`
	// Signing is an Ed25519 key, and Exchange an X25519 key.
	Signing  [32]byte `cbor:"2,keyasint"`
	Exchange [32]byte `cbor:"3,keyasint"`
	// Endorsement is the fleet authority's signature on the ground's keys, and on any other site's
	// after its first. It lets a node accept the ground's however many versions it has missed.
	Endorsement []byte `cbor:"4,keyasint,omitempty"`
	// Ticketed is set if they are a ticket's, and not derived from the root.
	Ticketed bool `cbor:"5,keyasint,omitempty"`
}

// Origin is where the site's signing.Roll starts from.
func (m Member) Origin() signing.Origin {
	return signing.Origin{Site: m.Node, Key: m.Keys.Signing, Derived: !m.Keys.Ticketed, Ground: m.Role == Ground}
}

// Member finds a site by its node number.
func (c Charter) Member(node contact.Node) (Member, bool) {
	for _, member := range c.Members {
		if member.Node == node {
			return member, true
		}
	}
	return Member{}, false
}

// Level is a site's, and the first for a node that is not a member.
func (c Charter) Level(node contact.Node) level.Level {
	member, _ := c.Member(node)
	return member.Level
}

// KeepLevels gives the members the levels that an earlier charter has for them,
// since only an administrator's command raises one. No new site is above the ground.
func (c Charter) KeepLevels(earlier Charter) {
	levels := make(map[contact.Node]level.Level, len(earlier.Members))
	for _, member := range earlier.Members {
		levels[member.Node] = member.Level
	}
	ground := earlier.Ground().Level
	for i, member := range c.Members {
		kept, known := levels[member.Node]
		if !known {
			kept = min(member.Level, ground)
		}
		c.Members[i].Level = kept
	}
}

// Ground is the ground's entry, or the zero Member if there is none.
func (c Charter) Ground() Member {
	for _, member := range c.Members {
		if member.Role == Ground {
			return member
		}
	}
	return Member{}
}

// WithStatements is the charter with some more of the root's statements.
func (c Charter) WithStatements(statements []signing.Statement) Charter {
	if at := slices.IndexFunc(c.Members, func(m Member) bool { return m.Role == Ground }); at >= 0 && len(statements) > 0 {
		c.Members = slices.Clone(c.Members)
		c.Members[at].Statements = signing.Union(c.Members[at].Statements, statements)
	}
	return c
}

// WithGroundAt is the charter with other addresses for the ground.
func (c Charter) WithGroundAt(addresses []string) Charter {
	if at := slices.IndexFunc(c.Members, func(m Member) bool { return m.Role == Ground }); at >= 0 {
		c.Members = slices.Clone(c.Members)
		c.Members[at].Addresses = addresses
	}
	return c
}

// AsStrictAs is the charter with every retirement, replaced key and raised level of an
// earlier one. A ground that was restored from a backup may have forgotten them.
func (c Charter) AsStrictAs(earlier Charter) Charter {
	c.Retired = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Retired, earlier.Retired))))
	c.Members = slices.DeleteFunc(slices.Clone(c.Members), func(m Member) bool { return slices.Contains(earlier.Retired, m.Node) })
	former := make(map[contact.Node]Member, len(earlier.Members))
	for _, was := range earlier.Members {
		former[was.Node] = was
	}
	for i := range c.Members {
		member, was := &c.Members[i], former[c.Members[i].Node]
		member.Level = max(member.Level, was.Level)
		if member.Keys.Version < was.Keys.Version {
			member.Keys = was.Keys
		}
	}
	return c
}

// Fingerprint names what `fleet apply` can change, of a fleet and its charter.
func (c Charter) Fingerprint(fleet spec.Fleet) digest.Short {
	// As the API carries it. No fleet fails to encode.
	text, _ := json.Marshal(fleet)
	var addresses []string
	for _, member := range c.Members {
		addresses = append(append(addresses, member.Addresses...), member.Public...)
		if member.Carrier.Name != "" {
			addresses = append(addresses, member.Name, string(wire.Encode(member.Carrier)))
		}
		for _, bearer := range member.Bearers {
			bearer.Grants = nil // they are not in the fleet file
			addresses = append(addresses, string(wire.Encode(bearer)))
		}
	}
	return digest.Of(wire.Encode([]any{text, addresses})).Short()
}

// Without is a charter and its fleet with some sites left out.
func (c Charter) Without(fleet spec.Fleet, nodes ...contact.Node) (Charter, spec.Fleet) {
	c.Members = slices.DeleteFunc(slices.Clone(c.Members), func(m Member) bool { return slices.Contains(nodes, m.Node) })
	fleet.Relays = slices.DeleteFunc(slices.Clone(fleet.Relays), func(r spec.Relay) bool { return slices.Contains(nodes, r.Node) })
	fleet.Clusters = slices.DeleteFunc(slices.Clone(fleet.Clusters), func(c spec.Cluster) bool { return slices.Contains(nodes, c.Node) })
	return c, fleet
}

// Router finds ways over a plan. Only relays forward.
func (c Charter) Router(plan *contact.Plan) *contact.Router {
	var relays []contact.Node
	for _, member := range c.Members {
		if member.Role == Relay {
			relays = append(relays, member.Node)
		}
	}
	return plan.Router(relays)
}
