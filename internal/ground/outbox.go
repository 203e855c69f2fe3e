package ground

import (
	"cmp"
	"slices"
	"strconv"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// poster is the part of the store-and-forward node that the outbox drives.
type poster interface {
	Post(kind message.Kind, to contact.Node, key string, body []byte)
	PostWithPriority(kind message.Kind, to contact.Node, key string, body []byte, priority message.Priority)
	Withdraw(kind message.Kind, to contact.Node, key string)
}

// outbox makes what the leader's node offers match what the ledger says the
// clusters lack. It keeps nothing that the ledger cannot tell it again.
type outbox struct {
	ledger *ledger.Ledger
	node   poster
	alias  func(name string) string
	// arrived is what this replica has of a cluster's files.
	arrived func(*ledger.Site) []message.Arrived
	// posted holds the slots in use for each pair and each cluster.
	posted map[ledger.Change][]slot
	// offers holds each pair's intents.
	offers map[ledger.Change]offers
	// relapsed holds the stamp of each cluster's stored report, if one signed since has come from earlier in its log.
	relapsed map[string]message.Stamp
	// drafts are intents that have been encoded ahead, by cluster. They hold until the ledger changes.
	drafts map[string][]draft
}

// draft is an intent that is ready to be posted.
type draft struct {
	app        string
	generation uint64
	key        string
	body       []byte
}

// draftOf only reads, so it may run on several cores.
func (o *outbox) draftOf(pair *ledger.Pair, step *ledger.Step) draft {
	for _, ready := range o.drafts[pair.Cluster] {
		if ready.app == pair.App && ready.generation == step.Generation {
			return ready
		}
	}
	return draft{pair.App, step.Generation, o.intentKey(pair, step.Generation), wire.Encode(o.ledger.IntentToSend(pair, *step))}
}

// draftsOf gives those of a pair's intents that are not posted yet. It too only reads.
func (o *outbox) draftsOf(owner ledger.Change) (drafts []draft) {
	if pair := o.ledger.Pair(owner.Cluster, owner.App); pair != nil && !pair.Site().RelayOrGround {
		for _, step := range o.ledger.Offered(pair) {
			if _, posted := findOffer(o.offers[owner].list, step.Generation); !posted {
				drafts = append(drafts, o.draftOf(pair, step))
			}
		}
	}
	return drafts
}

// offers are the intents that are posted for a pair, oldest first.
type offers struct {
	list []offer
	// rewrites is the pair's count when they were, and held its holds.
	rewrites int
	held     []message.Hold
}

type offer struct {
	slot
	generation uint64
	priority   message.Priority
}

// forget is for when the node has withdrawn everything.
func (o *outbox) forget() {
	o.posted, o.offers = map[ledger.Change][]slot{}, map[ledger.Change]offers{}
	o.relapsed = map[string]message.Stamp{}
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

// updateSite posts all but the intents.
func (o *outbox) updateSite(cluster string) {
	site := o.ledger.Site(cluster)
	if site == nil {
		o.replace(ledger.Change{Cluster: cluster}, nil)
		return
	}
	to := o.ledger.Fleet().Node(site.Name)
	var notices []notice
	if receipt, wanted := o.ledger.Receipt(site); wanted {
		receipt.Files = o.arrived(site)
		if stamp, relapsed := o.relapsed[site.Name]; relapsed && stamp == site.Stamp {
			receipt.WentBack, receipt.Index = true, site.Report.Index
		}
		notices = append(notices, notice{slot: slot{message.KindReceipt, to, ""}, body: receipt})
	}
	for _, offer := range site.Offers {
		notices = append(notices, notice{slot: slot{message.KindEpoch, to, strconv.FormatUint(offer.Epoch.Epoch, 10)}, body: ledger.Answer(o.ledger, site, offer)})
	}
	o.replace(ledger.Change{Cluster: site.Name}, slices.Concat(notices, o.calendar(site), o.oneOffs(site)))
}

func (o *outbox) oneOffs(site *ledger.Site) (notices []notice) {
	for _, request := range site.OneOffs {
		if calendar := site.Calendar(); request.Action == message.Restart && calendar.Version != 0 {
			request.Calendar = &calendar
		}
		notices = append(notices, notice{slot{message.KindRequest, o.ledger.Fleet().Node(site.Name), strconv.FormatUint(request.ID, 10)}, request.For(o.ledger.Fleet().Served(site.Name))})
	}
	return notices
}

// weigh tells a cluster if its log has gone back. Its reports are no news until it begins a new epoch.
func (o *outbox) weigh(heard *ledger.Heard[message.Report]) {
	site := o.ledger.Site(heard.Cluster)
	if site == nil || site.RelayOrGround {
		return
	}
	if heard.Body.Compare(site.Report) < 0 && heard.Stamp.Compare(site.Stamp) > 0 {
		o.relapsed[site.Name] = site.Stamp
		o.updateSite(site.Name)
	}
}

// repeatReceipt has a posted receipt stamped anew, so that every hop takes it for news.
func (o *outbox) repeatReceipt(cluster string) {
	site := o.ledger.Site(cluster)
	if site == nil {
		return
	}
	receipt := slot{message.KindReceipt, o.ledger.Fleet().Node(cluster), ""}
	if slices.Contains(o.posted[ledger.Change{Cluster: cluster}], receipt) {
		o.node.Withdraw(receipt.kind, receipt.to, receipt.key)
		o.updateSite(site.Name)
	}
}

// updatePair posts only the intents that are new or may have changed, unless afresh is set.
func (o *outbox) updatePair(owner ledger.Change, afresh bool) {
	before, now := o.offers[owner], offers{}
	var reminders []notice
	if pair := o.ledger.Pair(owner.Cluster, owner.App); pair != nil && pair.Cluster != spec.GroundName {
		unchanged := before.list
		now.rewrites, now.held = pair.Rewrites(), o.ledger.HoldsOn(pair)
		// An upgrade's form depends on what its site has reported.
		if afresh || now.rewrites != before.rewrites || !slices.Equal(now.held, before.held) || message.Public(pair.App) {
			unchanged = nil
		}
		now.list = o.postIntents(pair, unchanged)
		if reminder, asked := o.ledger.Reminder(pair); asked {
			reminders = append(reminders, notice{slot{message.KindEpoch, o.ledger.Fleet().Node(pair.Cluster), ""}, reminder})
		}
	}
	for _, old := range before.list {
		if current, _ := findOffer(now.list, old.generation); current.slot != old.slot {
			o.node.Withdraw(old.kind, old.to, old.key)
		}
	}
	o.replace(owner, reminders)
	delete(o.offers, owner)
	if len(now.list) > 0 {
		o.offers[owner] = now
	}
}

func (o *outbox) postIntents(pair *ledger.Pair, unchanged []offer) []offer {
	steps := o.ledger.Offered(pair)
	list := make([]offer, len(steps))
	// A later intent may have to wait for an earlier one, which so takes its priority.
	priority, later := message.Bulk, pair.Steps
	for i, step := range slices.Backward(steps) {
		for ; len(later) > 0 && later[len(later)-1].Generation >= step.Generation; later = later[:len(later)-1] {
			priority = min(priority, later[len(later)-1].Priority)
		}
		list[i] = offer{generation: step.Generation, priority: priority}
	}
	for i, step := range steps {
		next := &list[i]
		if posted, ok := findOffer(unchanged, step.Generation); ok && posted.priority == next.priority {
			next.slot = posted.slot
			continue
		}
		intent := o.draftOf(pair, step)
		next.slot = slot{message.KindIntent, o.ledger.Fleet().Node(pair.Cluster), intent.key}
		o.node.PostWithPriority(next.kind, next.to, next.key, intent.body, next.priority)
	}
	return list
}

func findOffer(list []offer, generation uint64) (offer, bool) {
	if at, found := slices.BinarySearchFunc(list, generation, func(o offer, g uint64) int { return cmp.Compare(o.generation, g) }); found {
		return list[at], true
	}
	return offer{}, false
}

// intentKey names an intent's slot, which relays can read.
func (o *outbox) intentKey(pair *ledger.Pair, generation uint64) string {
	key := pair.App + "/" + strconv.FormatUint(generation, 10)
	if !message.Public(pair.App) {
		return o.alias(pair.Cluster + "/" + key)
	}
	return key
}

func (o *outbox) replace(owner ledger.Change, notices []notice) {
	var slots []slot
	current := make(map[slot]bool, len(notices))
	for _, n := range notices {
		o.node.Post(n.kind, n.to, n.key, wire.Encode(n.body))
		slots, current[n.slot] = append(slots, n.slot), true
	}
	for _, old := range o.posted[owner] {
		if !current[old] {
			o.node.Withdraw(old.kind, old.to, old.key)
		}
	}
	delete(o.posted, owner)
	if len(slots) > 0 {
		o.posted[owner] = slots
	}
}
