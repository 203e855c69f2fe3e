package keys_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/crypto/ssh"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

const groundNode, siteNode contact.Node = 1, 7

// world is a ground and one site, with real rings, and a ledger that files as the ground's does.
type world struct {
	random    *rand.Rand
	source    *rand.ChaCha8
	authority keys.Authority
	now       time.Time

	installed message.Charter
	ledger    ledger
	replicas  []*node
	members   []*node
	tickets   []keys.Ticket
	signer    ssh.Signer
	// said is every statement so far, and hellos every hello to the site or the ground, for replays.
	said   []signing.Statement
	hellos [2][][]byte
	joined int
}

type ledger struct {
	charter message.Charter
	rolls   [2][]signing.Statement // the ground's, with the root's, and the site's
}

// disk is what a node keeps.
type disk struct {
	private keys.Private
	own     keys.Own
	charter message.Charter
}

type node struct {
	disk
	*keys.Ring
}

func (n *node) holder() signing.Key { return n.own.Keys[0].Public() }

func (n *node) adopt(charter message.Charter) {
	n.charter = charter
	n.Adopt(charter)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newWorld has a site that init wrote, or one that was added by ticket.
func newWorld(seed uint64, ticketed bool) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 1)), authority: keys.SeededAuthority(seed), now: time.Unix(1_800_000_000, 0)}
	w.source = rand.NewChaCha8(w.authority)
	fleet := spec.Fleet{Ground: spec.Site{Name: spec.GroundName, Node: groundNode}, Clusters: []spec.Cluster{{Site: spec.Site{Name: "aurora", Node: siteNode}}}}
	w.ledger.charter = w.authority.Charter(fleet, nil)
	w.signer = keys.NewSecret(w.source).Signer()
	w.file(w.authority.State(signing.Claim{Grant: &signing.Signer{Name: "ops", Key: w.signer.PublicKey().Marshal()}}))
	if ticketed {
		w.ledger.charter.Members[1].Keys = keys.NoKeys()
		w.newTicket()
		w.ledger.charter.Members[1].Keys = must(keys.TicketKeys(w.roll(siteNode).Entries[0].Grant))
		w.file()
	}
	w.installed = w.ledger.charter
	for index := range 2 {
		w.replicas = append(w.replicas, w.boot(disk{w.authority.Private(fleet.Ground), keys.NewOwn(w.source, fmt.Sprint("replica ", index)), w.installed}))
		if ticketed {
			w.join(w.tickets[0])
		} else {
			w.members = append(w.members, w.boot(disk{w.authority.Private(fleet.Clusters[0].Site), keys.NewOwn(w.source, fmt.Sprint("first ", index)), w.installed}))
		}
	}
	w.work()
	return w
}

func (w *world) boot(d disk) *node {
	n := &node{disk: d}
	n.Ring = keys.OpenRing(d.private, d.charter, keys.Keeping{Own: d.own, Random: w.source, Save: func(own keys.Own) error {
		n.own, w.said = own, signing.Union(w.said, own.Statements)
		return nil
	}})
	return n
}

func (w *world) rules() signing.Rules { return signing.Read(w.authority.Public(), w.ledger.rolls[0]) }

func (w *world) roll(site contact.Node) signing.Roll {
	member, _ := w.ledger.charter.Member(site)
	return w.rules().Roll(member.Origin(), slices.Concat(w.ledger.rolls[0], w.ledger.rolls[1]))
}

// file commits statements, and has the replicas adopt any new charter.
func (w *world) file(statements ...signing.Statement) {
	w.said = signing.Union(w.said, statements)
	w.ledger.rolls[0] = slices.Concat(w.ledger.rolls[0], statements)
	ground, site := w.roll(groundNode), w.roll(siteNode)
	w.ledger.rolls = [2][]signing.Statement{signing.Union(w.rules().Statements, ground.Statements(ground)), site.Statements(ground)}
	next := w.ledger.charter
	next.Members = slices.Clone(next.Members)
	next.Members[0].Statements, next.Members[1].Statements = w.ledger.rolls[0], site.Published(ground)
	if string(wire.Encode(next)) != string(wire.Encode(w.ledger.charter)) {
		next.Version++
		w.ledger.charter = next
	}
	for _, replica := range w.replicas {
		replica.adopt(w.ledger.charter)
	}
}

func (w *world) state(change signing.KeyChange) {
	w.file(must(signing.Sign(w.signer, signing.Claim{Keys: &change})))
}

func (w *world) newTicket() {
	ticket := must(keys.NewTicket(w.source, w.rules(), w.signer, siteNode, signing.Ticket, fmt.Sprint("ticket ", len(w.tickets))))
	w.tickets = append(w.tickets, ticket)
	w.file(ticket.Chain[0])
}

func (w *world) join(ticket keys.Ticket) {
	w.joined++
	private, own := ticket.Join(w.source, signing.Member, fmt.Sprint("joined ", w.joined), "")
	w.members = append(w.members, w.boot(disk{private, own, w.installed}))
}

// leader is one that has its site's key, if any has.
func leader(nodes []*node) *node {
	for _, n := range nodes {
		if held, needed := n.Versions(); held > needed {
			return n
		}
	}
	return nodes[0]
}

// confer has a site's nodes exchange statements on their LAN.
func confer(nodes []*node) {
	for news := len(nodes) > 0; news; {
		news = false
		for _, from := range nodes {
			from.HandOn()
			for _, to := range nodes {
				news = to.Learn(from.Kept()) || news
			}
		}
	}
}

// work is the locksmith's.
func (w *world) work() {
	for range 5 {
		w.now = w.now.Add(time.Second)
		confer(w.replicas)
		before, drawer := w.ledger.charter.Version, leader(w.replicas)
		drawn, err := drawer.Drawing(w.now)()
		for _, other := range w.replicas {
			if err != nil {
				drawn, err = other.Drawing(w.now)()
			}
		}
		w.file(slices.Concat(drawer.Untold(), drawn)...)
		if len(drawn) == 0 && w.ledger.charter.Version == before {
			return
		}
	}
	panic("the ground draws keys without end")
}

func linked(ground, member *node) bool {
	own, has := ground.LinkKey(siteNode)
	other, hasToo := member.LinkKey(groundNode)
	return has && hasToo && own == other
}

// heard reports whether one node can read, and believes, what another says.
func heard(from, to *node) bool {
	encrypted, err := from.Encrypt(to.private.Node, nil, []byte("word"))
	plain, _ := to.Decrypt(from.private.Node, nil, encrypted)
	return err == nil && string(plain) == "word" && to.Verify(from.private.Node, plain, from.Sign(plain))
}

// up is a contact from the ground to some of the site's members.
func (w *world) up(members []*node) {
	ground, charter := leader(w.replicas), w.ledger.charter
	hello, data := ground.Hello(siteNode), wire.Encode(charter)
	w.hellos[0] = append(w.hellos[0], hello)
	for _, member := range members {
		member.Hear(groundNode, hello)
		if linked(ground, member) && charter.Version >= member.charter.Version && member.VerifyCharter(charter, data, ground.Sign(data)) {
			member.adopt(charter)
		}
	}
}

// down is a contact from one member to the ground, which asks for all that a restore has cost it.
func (w *world) down(member *node) {
	ground, hello := leader(w.replicas), member.Hello(groundNode)
	w.hellos[1] = append(w.hellos[1], hello)
	ground.Hear(siteNode, hello)
	if linked(ground, member) && ground.Verify(siteNode, nil, member.Sign(nil)) {
		news := member.Untold()
		if member.charter.Version > w.ledger.charter.Version {
			news, w.ledger.charter.Version = member.All(), member.charter.Version+1
		}
		w.file(news...)
	}
	w.work()
}
