package keys_test

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/signing"
)

var (
	histories    = flag.Int("histories", 120, "how many histories of keys to draw")
	firstHistory = flag.Int("first-history", 1, "the seed of the first")
)

// history is a world, what has befallen it, and what people know of that.
type history struct {
	*world
	trace []string
	// images are the site's earlier disks, and backups the ground's ledgers.
	images  [][]disk
	backups []ledger
	// meant are the keys and holders that a person has chosen to revoke, and false those that a thief made.
	meant, forged []signing.Key
	thefts        []*theft
	// signerStolen is set until it is replaced. misled is set once its thief has spoken, and restored once the ground has been.
	signerStolen, misled, restored bool
	honest                         []signing.Statement
	secrets                        [][]byte
}

// theft is a copy of a node's disk, or a member that a stolen signer made.
type theft struct {
	*node
	// answer is the statement that revokes it.
	answer *signing.Statement
}

func pick[T any](h *history, list []T) T { return list[h.random.IntN(len(list))] }

func (h *history) some(statements []signing.Statement) []signing.Statement {
	return slices.DeleteFunc(slices.Clone(statements), func(signing.Statement) bool { return h.random.IntN(2) == 0 })
}

// sign has the signer state a change, unless it is refused or would leave nobody to give a key to.
func (h *history) sign(site contact.Node, change signing.KeyChange, err error) *signing.Statement {
	if err != nil || h.signerStolen || len(h.roll(site).After(change).Recipients()) == 0 {
		return nil
	}
	statement := must(signing.Sign(h.signer, signing.Claim{Keys: &change}))
	if h.roll(site).NeedsRoot(change) {
		statement = h.authority.State(signing.Claim{Keys: &change})
	}
	h.meant = slices.Concat(h.meant, change.Revoke, change.Members)
	h.file(statement)
	h.work()
	return &statement
}

// revoke names the false members that the ground lists too, as a person who reads the list of survivors would.
func (h *history) revoke(site contact.Node, holders ...signing.Key) *signing.Statement {
	roll := h.roll(site)
	for _, e := range roll.Entries {
		if e.Good && slices.Contains(h.forged, e.Holder()) {
			holders = append(holders, e.Holder())
		}
	}
	change, err := roll.Revoke(holders...)
	return h.sign(site, change, err)
}

func (h *history) steal(nodes *[]*node) {
	at := h.random.IntN(len(*nodes))
	stolen := (*nodes)[at].disk
	*nodes = slices.Delete(slices.Clone(*nodes), at, at+1)
	h.thefts = append(h.thefts, &theft{node: h.boot(stolen)})
	// The thief makes itself a successor and, with a derived key, a member of its own. It may tell the ground.
	holder, successor := stolen.own.Keys[0].Public(), keys.NewSecret(h.source)
	change := signing.KeyChange{Fleet: h.authority.Public(), Site: stolen.private.Node, Grants: []signing.Grant{{Kind: signing.Member, Key: successor.Public(), First: holder}}}
	change.Consent = ed25519.Sign(ed25519.NewKeyFromSeed(successor[:]), change.Offer())
	granted := must(signing.Sign(stolen.own.Keys[len(stolen.own.Keys)-1].Signer(), signing.Claim{Keys: &change}))
	stolen.own.Keys, stolen.own.Statements = append(slices.Clip(stolen.own.Keys), successor), append(slices.Clip(stolen.own.Statements), granted)
	h.thefts[len(h.thefts)-1].node = h.boot(stolen)
	if stolen.own.Inbox == (keys.Secret{}) {
		stolen.own = keys.NewOwn(h.source, fmt.Sprint("false ", len(h.thefts)))
		h.forged = append(h.forged, h.boot(stolen).holder())
		thief := h.thefts[len(h.thefts)-1]
		thief.own.Keys = append(thief.own.Keys, stolen.own.Keys...)
		thief.node = h.boot(thief.disk)
	}
	h.said = append(h.said, granted)
	if h.random.IntN(2) == 0 {
		h.file(h.said...)
		h.work()
	}
}

func (h *history) stealSigner() {
	ticket := must(keys.NewTicket(h.source, h.rules(), h.signer, siteNode, signing.Ticket, "false"))
	private, own := ticket.Join(h.source, signing.Member, "false", "")
	h.thefts, h.signerStolen, h.misled = append(h.thefts, &theft{node: h.boot(disk{private, own, h.installed})}), true, true
	h.forged, h.honest = append(h.forged, ticket.Granting.Public(), own.Keys[0].Public()), slices.Clone(h.said)
	h.honest = slices.DeleteFunc(h.honest, ticket.Chain[0].Is)
	spite := h.roll(siteNode).Change()
	for _, member := range h.members {
		spite.Members = append(spite.Members, member.holder())
	}
	h.said = append(h.said, must(signing.Sign(h.signer, signing.Claim{Keys: &spite})))
}

// replaceSigner has the root renew what the signer's owner signed.
func (h *history) replaceSigner() {
	old := signing.Signer{Name: "ops", Key: h.signer.PublicKey().Marshal()}
	known := slices.Concat(h.ledger.rolls[0], h.ledger.rolls[1])
	if h.signerStolen {
		known = slices.DeleteFunc(known, func(s signing.Statement) bool { return !slices.ContainsFunc(h.honest, s.Is) })
	}
	renewal := func(site contact.Node) *signing.KeyChange {
		roll := h.rules().Roll(h.roll(site).Origin, known)
		return new(roll.Renew(roll.SignedBy(old)))
	}
	h.signer = keys.NewSecret(h.source).Signer()
	end, renewed := h.authority.State(signing.Claim{Revoke: &old, Keys: renewal(groundNode)}), h.authority.State(signing.Claim{Keys: renewal(siteNode)})
	h.file(end, renewed, h.authority.State(signing.Claim{Grant: &signing.Signer{Name: fmt.Sprint("ops", len(h.trace)), Key: h.signer.PublicKey().Marshal()}}))
	for _, thief := range h.thefts {
		switch {
		case thief.own.Name == "false" && thief.answer == nil:
			thief.answer = &end
		case thief.answer != nil && !thief.answer.IsBy(old):
		case thief.answer != nil && !slices.ContainsFunc(known, thief.answer.Is):
			thief.answer = nil // a revocation that the ground has forgotten does not outlast its signer
		case thief.answer != nil && thief.private.Node == groundNode:
			thief.answer = &end
		case thief.answer != nil:
			thief.answer = &renewed
		}
	}
	h.signerStolen = false
	h.work()
}

func (h *history) answer() {
	for _, thief := range h.thefts {
		if thief.answer == nil && thief.own.Name != "false" {
			thief.answer = h.revoke(thief.private.Node, thief.holder())
		}
	}
}

func (h *history) restoreSite() {
	h.members = nil
	for _, d := range pick(h, h.images) {
		if !slices.ContainsFunc(h.thefts, func(t *theft) bool { return t.holder() == d.own.Keys[0].Public() }) {
			h.members = append(h.members, h.boot(d))
		}
	}
}

// event plays one, and names it. It names none that cannot happen now.
func (h *history) event() string {
	anyMember, site := len(h.members) > 0, pick(h, []contact.Node{siteNode, siteNode, groundNode})
	switch kind := h.random.IntN(22); {
	case kind == 0:
		h.sign(site, h.roll(site).Rotate(), nil)
		return fmt.Sprint("rotate ", site)
	case kind == 1:
		change, err := h.roll(site).RevokeSuperseded()
		if slices.ContainsFunc(h.thefts, func(t *theft) bool { return t.answer == nil }) || h.sign(site, change, err) == nil {
			return ""
		}
		return fmt.Sprint("revoke the superseded of ", site)
	case kind == 2 && !h.signerStolen:
		h.newTicket()
		h.work()
		return "new ticket"
	case kind == 3 && len(h.tickets) > 0 && len(h.members) < 4:
		h.join(pick(h, h.tickets))
		return "join"
	case kind == 4 && anyMember:
		at := h.random.IntN(len(h.members))
		h.members = slices.Delete(slices.Clone(h.members), at, at+1)
		return fmt.Sprint("wipe ", at)
	case kind == 5 && anyMember:
		h.steal(&h.members)
		return "steal a member"
	case kind == 6 && len(h.replicas) > 1:
		h.steal(&h.replicas)
		return "steal a replica"
	case kind == 7 || kind == 8:
		h.answer()
		return "revoke what was stolen"
	case kind == 9 && !h.misled:
		h.stealSigner()
		return "steal the signer"
	case kind == 10:
		h.replaceSigner()
		return "replace the signer"
	case kind == 11:
		h.restoreSite()
		return "restore the site"
	case kind == 12:
		h.ledger, h.restored = pick(h, h.backups), true
		for i, replica := range h.replicas {
			replica.charter = h.ledger.charter
			h.replicas[i] = h.boot(replica.disk)
		}
		h.work()
		return "restore the ground"
	case kind == 13 && len(h.tickets) > 0 && !slices.ContainsFunc(h.thefts, func(t *theft) bool { return t.answer == nil }):
		h.revoke(siteNode, pick(h, h.tickets).Granting.Public())
		return "revoke a ticket"
	case kind == 14 && anyMember:
		pick(h, h.members).Learn(h.some(h.said))
		return "replay to a member"
	case kind == 15:
		leader(h.replicas).Learn(h.some(h.said))
		h.work()
		return "replay to the ground"
	case kind == 16 && anyMember && len(h.hellos[0]) > 0:
		pick(h, h.members).Hear(groundNode, pick(h, h.hellos[0]))
		return "replay a hello"
	case kind == 17 && anyMember:
		h.up([]*node{pick(h, h.members)})
		return "up, to one"
	case kind == 18 && anyMember:
		h.down(pick(h, h.members))
		return "down"
	case kind == 19 && anyMember:
		confer(h.members)
		return "confer"
	case kind == 20 && anyMember:
		h.meet()
		return "meet"
	case kind == 21:
		for _, thief := range h.thefts {
			thief.Learn(h.said)
			drawn, _ := thief.Drawing(h.now.AddDate(50, 0, 0))() // only a replica's has any
			h.said = append(h.said, drawn...)
		}
		return "thieves draw keys"
	}
	return ""
}

func (h *history) meet() {
	confer(h.members)
	h.down(leader(h.members))
	h.up(h.members)
	confer(h.members)
}

func (h *history) play() {
	for events := 3 + h.random.IntN(12); len(h.trace) < events; {
		var disks []disk
		for _, member := range h.members {
			disks = append(disks, member.disk)
		}
		h.images, h.backups = append(h.images, disks), append(h.backups, h.ledger)
		if sealed, err := leader(h.replicas).Seal(siteNode, "secret", []byte("value")); err == nil {
			h.secrets = append(h.secrets, sealed)
		}
		if name := h.event(); name != "" {
			h.trace = append(h.trace, name)
		}
		if len(h.trace) == 0 && len(h.images) == 1 && h.random.IntN(2) == 0 {
			h.meet()
		}
	}
}

// usable lists the members that hold a key which no person has chosen to revoke, and whose ticket none has.
func (h *history) usable() []*node {
	return slices.DeleteFunc(slices.Clone(h.members), func(n *node) bool {
		return slices.Contains(h.meant, n.holder()) && (len(n.own.Keys) == 1 || slices.Contains(h.roll(siteNode).Ended(), n.own.Keys[len(n.own.Keys)-1].Public())) ||
			!slices.ContainsFunc(n.own.Keys, func(k keys.Secret) bool { return !slices.Contains(h.meant, k.Public()) })
	})
}

// checkOneWay is for a ground that has forgotten nothing, and a site that no stolen key has misled.
func (h *history) checkOneWay() string {
	if h.restored || h.misled || slices.ContainsFunc(h.thefts, func(t *theft) bool { return t.private.Node == groundNode && t.answer == nil }) {
		return ""
	}
	roll := h.roll(siteNode)
	for _, member := range h.members {
		known := slices.ContainsFunc(member.own.Keys, func(k keys.Secret) bool { return roll.IsMember(k.Public()) }) ||
			!roll.Derived && slices.Contains(roll.Recipients(), member.own.Inbox.Public())
		alone := h.boot(member.disk)
		h.up([]*node{alone})
		if known && (!linked(leader(h.replicas), alone) || !heard(leader(h.replicas), alone)) {
			return "one way is not enough for " + member.own.Name
		}
	}
	return ""
}

// approve grants the pending keys that a person knows for the site's own.
func (h *history) approve(site contact.Node, nodes []*node) {
	roll := h.roll(site)
	var pending []signing.Key
	for _, e := range roll.Entries {
		if !e.Good && !e.Revoked && slices.ContainsFunc(nodes, func(n *node) bool { return n.holder() == e.Holder() }) {
			pending = append(pending, e.Key)
		}
	}
	if len(pending) > 0 {
		change, err := roll.Approve(pending...)
		h.sign(site, change, err)
	}
}

func (h *history) checkContact() string {
	usable := h.usable()
	if len(usable) == 0 {
		return ""
	}
	h.members = usable
	for range 4 {
		h.meet()
		h.approve(groundNode, h.replicas)
		h.approve(siteNode, h.members)
	}
	ground := leader(h.replicas)
	for _, member := range h.members {
		if !linked(ground, member) || !heard(ground, member) || !heard(member, ground) {
			return member.own.Name + " is cut off"
		}
	}
	for _, sealed := range h.secrets {
		opens := func(n *node) bool {
			_, err := n.Unseal("secret", sealed)
			return err == nil
		}
		if slices.ContainsFunc(h.members, opens) && slices.ContainsFunc(h.members, func(n *node) bool { return !opens(n) }) {
			return "some members open a secret, and others do not"
		}
	}
	return ""
}

// checkThieves gives each every statement, and none of the revocations, and has it face each node that holds its own.
func (h *history) checkThieves() string {
	for _, thief := range h.thefts {
		unanswered := func(other *theft) bool { return other.answer == nil && other.private.Node == thief.private.Node }
		if thief.answer == nil || h.signerStolen || slices.ContainsFunc(h.thefts, unanswered) {
			continue
		}
		judges := h.replicas
		if thief.private.Node == groundNode {
			judges = h.members
		}
		loot := h.boot(thief.disk)
		loot.Learn(h.said)
		loot.Learn(h.said)
		for _, judge := range judges {
			holds := judge.All()
			if judge.private.Node == groundNode {
				holds = slices.Concat(holds, h.ledger.rolls[1])
			}
			// What a site has handed to a stolen signer's member, the ground can learn only from that site.
			untold := func(s signing.Statement) bool {
				claim, _, _ := s.Open()
				toAThief := claim.Keys != nil && len(claim.Keys.Grants) == 1 && slices.Contains(h.forged, claim.Keys.Grants[0].Key)
				return (toAThief || claim.SiteKey != nil && claim.SiteKey.Version == 0) && !slices.ContainsFunc(holds, s.Is)
			}
			if !slices.ContainsFunc(holds, thief.answer.Is) || h.misled && slices.ContainsFunc(h.said, untold) {
				continue
			}
			// All that the judge believes, encrypts or seals follows from this key.
			if sealed, err := judge.Seal(thief.private.Node, "secret", nil); err == nil {
				if _, err := loot.Unseal("secret", sealed); err == nil {
					return "the thief of " + thief.own.Name + " is trusted"
				}
			}
			own, has := judge.LinkKey(thief.private.Node)
			if other, _ := loot.LinkKey(judge.private.Node); has && own == other || judge.Verify(thief.private.Node, nil, loot.Sign(nil)) {
				return "the thief of " + thief.own.Name + " is heard"
			}
		}
	}
	return ""
}

func (h *history) check() string {
	if fault := h.checkThieves() + h.checkOneWay(); fault != "" {
		return fault
	}
	if h.signerStolen {
		h.replaceSigner()
	}
	h.answer()
	if slices.ContainsFunc(h.thefts, func(t *theft) bool { return t.private.Node == groundNode && t.answer == nil }) {
		return h.checkThieves() // whoever holds a good key of the ground can shut any site out
	}
	return h.checkContact() + h.checkThieves()
}

// While a site holds one key that no person has chosen to revoke, contact restores it, whatever was lost, replayed, restored or
// wiped. If the ground knows that key, one way is enough. A node that holds a revocation neither believes nor seals to the stolen disk.
func TestNoHistoryStrandsASiteOrTrustsAThief(t *testing.T) {
	t.Parallel()
	const parts = 4
	for part := range parts {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			for seed := *firstHistory + part; seed < *firstHistory+*histories; seed += parts {
				h := &history{world: newWorld(uint64(seed), seed%3 == 0)}
				h.play()
				if fault := h.check(); fault != "" {
					t.Errorf("history %d (derived: %v): %s, after: %s%s", seed, h.roll(siteNode).Derived, fault, strings.Join(h.trace, "; "), h.describe())
				}
			}
		})
	}
}

// describe lists what each end knows, for a history that has failed.
func (h *history) describe() string {
	var out strings.Builder
	list := func(name string, statements []signing.Statement) {
		rules := signing.Read(h.authority.Public(), statements)
		ground, site := rules.Roll(h.roll(groundNode).Origin, statements), rules.Roll(h.roll(siteNode).Origin, statements)
		for _, roll := range []signing.Roll{ground, site} {
			key, good := roll.InUse(ground)
			fmt.Fprintf(&out, "\n%s, of node %d: key %s good %v, to %s, ended %s, %d revoked signers", name, roll.Site, key.Key, good, roll.GivenTo(key), roll.Ended(), len(rules.Revoked))
			for _, e := range roll.Entries {
				fmt.Fprintf(&out, "\n\t%s, inbox %s, good %v, revoked %v", e.Describe(), e.Inbox, e.Good, e.Revoked)
			}
		}
	}
	list("the ledger", slices.Concat(h.ledger.rolls[0], h.ledger.rolls[1]))
	for _, n := range append([]*node{leader(h.replicas)}, h.members...) {
		list(n.own.Name, n.All())
	}
	return out.String()
}
