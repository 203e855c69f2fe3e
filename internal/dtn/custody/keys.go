package custody

import (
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
	Kept() []signing.Statement
	Untold() []signing.Statement
	All() []signing.Statement
	HandOn()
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
}

func newKeys(n *Node) *Keys {
	k := &Keys{node: n, ring: n.config.Ring, returned: map[contact.Node][]signing.Statement{}, onNews: func() {}}
	if k.ring != nil {
		k.alarm, k.handing = loop.NewAlarm(n.loop, k.review), loop.NewAlarm(n.loop, k.ring.HandOn)
		// The ring may change in the middle of a link's turn, or of a charter's adoption.
		k.ring.OnChange(func(change keys.Change) { n.loop.Post(func() { k.changed(change) }) })
	}
	return k
}

// OnNews registers the ground's callback for when the ring has changed, or TakeReturned has more.
func (k *Keys) OnNews(f func()) { k.onNews = f }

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

// tell offers the ground what it may lack, until its receipt comes.
func (k *Keys) tell() {
	n, untold := k.node, k.ring.Untold()
	slot, body := message.Slot{Kind: message.KindKeys, From: n.fleet.Self.Node, To: n.fleet.Ground.Node}, wire.Encode(message.KeyNews{Statements: untold})
	held, _ := message.ParseNotice(n.flood.Held(message.Slot{Kind: message.KindKeysReceipt, From: slot.To, To: slot.From})) // there may be none
	receipt, _ := wire.Decode[message.KeysReceipt](held.Body)
	if len(untold) == 0 || receipt.Body == digest.Of(body).Short() {
		n.flood.Withdraw(slot)
	} else {
		n.flood.Post(slot, body, false)
	}
}
