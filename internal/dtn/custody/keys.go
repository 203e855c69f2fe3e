package custody

import (
	"fmt"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

// handOnAfter is how long a follower leaves it to the leader to hand earlier keys on. It may hold one that the leader lacks.
const handOnAfter = 5 * time.Second

// Ring is the part of a keys.Ring that follows statements.
type Ring interface {
	OnChange(f func(keys.Change))
	Learn(statements []signing.Statement) bool
	Hear(peer contact.Node, hello []byte) (wasted bool)
	Kept() []signing.Statement
	Untold() []signing.Statement
	All() []signing.Statement
	HandOn()
	HasKey() bool
	SigningKey(of contact.Node) [32]byte
}

// Keys takes statements where the charter does not: among a site's replicas, and from there to the ground.
type Keys struct {
	node           *Node
	ring           Ring
	alarm, handing *loop.Alarm
	// shared is what the siblings were last sent.
	shared []signing.Statement
	// returned are what the sites have given back to a restored ground, by sender.
	returned map[contact.Node][]signing.Statement
	onNews   func()
	// signing is the site's key, as of the last call of onRekey.
	signing [32]byte
	onRekey func()
}

func newKeys(n *Node) *Keys {
	k := &Keys{node: n, ring: n.config.Ring, returned: map[contact.Node][]signing.Statement{}, onNews: func() {}, onRekey: func() {}}
	if k.ring != nil {
		k.alarm, k.handing = loop.NewAlarm(n.loop, k.review), loop.NewAlarm(n.loop, k.ring.HandOn)
		// The ring may change in the middle of a link's turn, or of a charter's adoption.
		k.ring.OnChange(func(change keys.Change) { n.loop.Post(func() { k.changed(change) }) })
	}
	return k
}

// OnNews registers the ground's callback for when the ring has changed, or TakeReturned has more.
func (k *Keys) OnNews(f func()) { k.onNews = f }

// OnRekey registers a cluster's callback for when it has come to sign with another key. Parts that are under way are then dropped.
func (k *Keys) OnRekey(f func()) {
	if k.ring != nil {
		k.onRekey, k.signing = f, k.ring.SigningKey(k.node.fleet.Self.Node)
	}
}

// TakeReturned gives the statements that a restored ground has been given back since the last call.
func (k *Keys) TakeReturned() []signing.Statement {
	var lists [][]signing.Statement
	for _, statements := range k.returned {
		lists = append(lists, statements)
	}
	clear(k.returned)
	return signing.Union(lists...)
}

func (k *Keys) takeReturned(from contact.Node, statements []signing.Statement) {
	if k.ring == nil || len(statements) == 0 {
		return
	}
	// The ledger takes none until the restore is confirmed, and the sites must be heard before that.
	if len(signing.Drawn(statements)) > 0 {
		k.ring.Learn(statements)
	}
	k.returned[from] = statements
	k.onNews()
}

func (k *Keys) takesPart() bool { return k.ring != nil && k.node.fleet.Self.TakesKeys() }

func (k *Keys) kept() []signing.Statement {
	if !k.takesPart() {
		return nil
	}
	return k.ring.Kept()
}

func (k *Keys) all() []signing.Statement {
	if !k.takesPart() {
		return nil
	}
	return k.ring.All()
}

func (k *Keys) learn(statements []signing.Statement) {
	if k.ring != nil {
		k.ring.Learn(statements)
	}
}

// drawnFor reports whether a site, or the ground, has left the key that the charter names.
func (k *Keys) drawnFor(site *fleet.Site) bool {
	ground := k.node.fleet.Ground
	return k.ring != nil && (k.ring.SigningKey(site.Node) != site.Keys.Signing || k.ring.SigningKey(ground.Node) != ground.Keys.Signing)
}

// changed says again whatever was signed with an earlier key, or encrypted to one.
func (k *Keys) changed(change keys.Change) {
	n, sites := k.node, map[contact.Node]bool{}
	for _, node := range change.Sites {
		sites[node] = true
		if n.opened[node] != (contact.Contact{}) {
			n.links.Wake(node)
		}
	}
	if change.Own || change.Ground || len(sites) > 0 {
		n.flood.Rechartered(change.Own || change.Ground, sites)
		n.endpoint.Checker.Retry()
	}
	if n.noteKeys != nil {
		n.noteKeys()
	}
	// A member may hear of its site's key before it is handed that.
	if key := k.ring.SigningKey(n.fleet.Self.Node); key != k.signing && k.ring.HasKey() {
		k.signing = key
		k.onRekey()
	}
	k.reviewSoon()
}

func (k *Keys) reviewSoon() {
	if k.ring != nil {
		k.alarm.Within(0)
	}
}

func (k *Keys) review() {
	n := k.node
	if !k.takesPart() {
		return
	}
	if n.active() {
		k.ring.HandOn()
	} else {
		k.handing.Within(loop.Wall(n.loop, handOnAfter))
	}
	if kept := k.ring.Kept(); n.siblings != nil && !slices.EqualFunc(kept, k.shared, signing.Statement.Is) {
		k.shared = kept
		n.siblings.broadcast(siblingMessage{Statements: kept})
	}
	if n.fleet.Self == n.fleet.Ground {
		k.onNews()
	} else {
		k.tell()
	}
}

// news is what the ground may lack. It has no body if that is nothing.
func (k *Keys) news() (_ message.Slot, body []byte) {
	if untold := k.ring.Untold(); len(untold) > 0 {
		body = wire.Encode(message.KeyNews{Statements: untold})
	}
	return message.Slot{Kind: message.KindKeys, From: k.node.fleet.Self.Node, To: k.node.fleet.Ground.Node}, body
}

// tell offers the ground the news, until its receipt comes. One from before the ground was restored says nothing.
func (k *Keys) tell() {
	n := k.node
	slot, body := k.news()
	held := func(kind message.Kind) message.Notice {
		notice, _ := message.ParseNotice(n.flood.Held(message.Slot{Kind: kind, From: slot.To, To: slot.From})) // there may be none
		return notice
	}
	answer := held(message.KindKeysReceipt)
	receipt, _ := wire.Decode[message.KeysReceipt](answer.Body)
	if body == nil || receipt.Body == digest.Of(body).Short() && answer.Stamp.Epoch >= held(message.KindPlanWanted).Stamp.Epoch {
		n.flood.Withdraw(slot)
	} else {
		n.flood.Post(slot, body, false)
	}
}

// carry is for media. A site that has a ticket repeats its news there, since a restored ground cannot ask for that.
func (k *Keys) carry(to contact.Node) [][]byte {
	n := k.node
	if !k.takesPart() || !n.active() || !n.fleet.Self.Keys.Ticketed || to != n.fleet.Ground.Node {
		return nil
	}
	slot, body := k.news()
	if body == nil || n.flood.Posted(slot) {
		return nil
	}
	return [][]byte{n.flood.SignOnce(slot, body)}
}

// takeCarried is for a notice that came by hand and does not verify. A site's news proves itself, and has the form
// of a hello. Without a link, nothing else could tell the ground of a member that lacks the site's key.
func (k *Keys) takeCarried(signed []byte, refusal error) error {
	if k.ring == nil || k.node.fleet.Self != k.node.fleet.Ground {
		return refusal
	}
	if notice, _ := message.ParseNotice(signed); notice.Slot.Kind == message.KindKeys {
		k.ring.Hear(notice.Slot.From, notice.Body)
	}
	return fmt.Errorf("%w; if its site has a new computer, or has not heard of a new key, carry an export there and then bring another back", refusal)
}
