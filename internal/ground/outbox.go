package ground

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/message"
	"lodestar/internal/spec"
	"lodestar/internal/wire"
)

// poster is the part of the store-and-forward node that the outbox drives.
type poster interface {
	Post(kind message.Kind, to contact.Node, key string, body []byte)
	Withdraw(kind message.Kind, to contact.Node, key string)
}

// outbox makes what the leader's node offers match what the ledger says the
// clusters lack. It keeps nothing that the ledger cannot tell it again.
type outbox struct {
	ledger *ledger.Ledger
	node   poster
	// posted holds the slots in use for each pair, each cluster, and the fleet.
	posted map[ledger.Change][]slot
}

type slot struct {
	kind message.Kind
	to   contact.Node
	key  string
}

type notice struct {
	slot
	body any
}

func (o *outbox) update(change ledger.Change) {
	switch {
	case change.App != "":
		o.replace(change, o.intents(o.ledger.Pair(change.Cluster, change.App)))
	case change.Cluster != "":
		if site := o.ledger.Site(change.Cluster); site != nil {
			o.updateSite(site)
		}
	default:
		o.updateAll()
	}
}

func (o *outbox) updateAll() {
	var charters []notice
	if fleet := o.ledger.Fleet(); fleet.Chartered {
		charters = append(charters, notice{slot{message.KindCharter, message.Everyone, ""}, fleet.Charter})
	}
	o.replace(ledger.Change{}, charters)
	for _, owner := range slices.SortedFunc(maps.Keys(o.posted), compareChanges) {
		if owner.Cluster != "" && o.ledger.Site(owner.Cluster) == nil {
			o.replace(owner, nil)
		}
	}
	for _, site := range o.ledger.Sites() {
		o.updateSite(site)
	}
}

func compareChanges(a, b ledger.Change) int {
	return cmp.Or(cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.App, b.App))
}

func (o *outbox) updateSite(site *ledger.Site) {
	to := o.ledger.Fleet().Node(site.Name)
	var notices []notice
	if receipt, wanted := o.ledger.Receipt(site); wanted {
		notices = append(notices, notice{slot{message.KindReceipt, to, ""}, receipt})
	}
	for _, offer := range site.Offers {
		notices = append(notices, notice{slot{message.KindEpoch, to, strconv.FormatUint(offer.Epoch.Epoch, 10)}, o.ledger.Epoch(site, offer)})
	}
	for _, request := range site.Errands {
		notices = append(notices, notice{slot{message.KindRequest, to, strconv.FormatUint(request.ID, 10)}, request})
	}
	o.replace(ledger.Change{Cluster: site.Name}, notices)
	for _, pair := range site.Pairs() {
		o.replace(ledger.Change{Cluster: site.Name, App: pair.App}, o.intents(pair))
	}
}

func (o *outbox) intents(pair *ledger.Pair) (notices []notice) {
	if pair == nil || pair.Cluster == spec.GroundName {
		return nil
	}
	for _, step := range pair.Unsent() {
		notices = append(notices, notice{slot{message.KindIntent, o.ledger.Fleet().Node(pair.Cluster), intentKey(pair, step)}, o.ledger.Intent(pair, step)})
	}
	return notices
}

func intentKey(pair *ledger.Pair, step ledger.Step) string {
	return pair.App + "/" + strconv.FormatUint(step.Generation, 10)
}

func (o *outbox) replace(owner ledger.Change, notices []notice) {
	var slots []slot
	for _, n := range notices {
		o.node.Post(n.kind, n.to, n.key, wire.Encode(n.body))
		slots = append(slots, n.slot)
	}
	for _, old := range o.posted[owner] {
		if !slices.Contains(slots, old) {
			o.node.Withdraw(old.kind, old.to, old.key)
		}
	}
	if delete(o.posted, owner); len(slots) > 0 {
		o.posted[owner] = slots
	}
}
