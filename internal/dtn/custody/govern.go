package custody

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/share"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const (
	// A charter of up to smallCharter bytes is indexed on the loop. A member counts as memberBytes.
	smallCharter, memberBytes = 32 << 10, 200
	// slicesInATurn bounds the sites that are dealt with before the loop does other work.
	slicesInATurn = 16
)

// governor is the ground's part in keeping the shares up to date. It acts on state: a site
// is offered a slice for as long as its inventory shows another share than it should have.
type governor struct {
	// wanted is the newest charter that this replica has been given, and adopted the one in force.
	wanted, adopted message.Charter
	// backup is adopted's own plan, without the copies.
	backup *contact.Plan
	// copies are what the sites have given back of a plan that is newer than adopted's.
	copies map[contact.Node]share.Copy
	// answered has the sites that have given back anything, and unchecked those of their Revocations that are not proven yet.
	answered  map[contact.Node]bool
	unchecked map[contact.Node][][]byte
	// question is what AskForRevocations puts to every site, and witnesses are those that have answered it.
	question  []byte
	witnesses map[contact.Node]bool
	// indexing is set while a worker is, and stale if there has been news since it began.
	indexing, stale bool
	// offers says what each posted slice was made for.
	offers map[message.Slot]offer
	// silences say when each site will have been silent for too long.
	silences map[contact.Node]silence
	// due are the sites whose slices are yet to be looked at.
	due           []*fleet.Site
	alarm, review *loop.Alarm
}

// silence is when a site that was last heard at one time will have missed two contacts.
type silence struct{ heard, overdue time.Time }

type offer struct {
	edition message.Edition
	shown   share.Shown
}

func (n *Node) startGovernor() {
	n.governor = governor{
		wanted: n.given.Charter, adopted: n.given.Charter, backup: n.given.plan,
		copies: map[contact.Node]share.Copy{}, offers: map[message.Slot]offer{}, silences: map[contact.Node]silence{},
		answered: map[contact.Node]bool{}, unchecked: map[contact.Node][][]byte{},
		alarm: loop.NewAlarm(n.loop, n.postDue), review: loop.NewAlarm(n.loop, n.postShares),
	}
	n.fleet.Shares = n.fleet.Shares.Then(share.NewAtlas(n.given.Charter, n.given.plan))
}

// Govern gives a ground replica the ledger's charter, which it adopts unless it has a later one. The
// active replica then sends each site what has changed of its share. A large charter takes a moment.
func (n *Node) Govern(charter message.Charter) {
	g := &n.governor
	next := newerWhole(g.wanted, charter)
	news := next.Version != g.wanted.Version || next.PlanAsOf() != g.wanted.PlanAsOf()
	if charter.Version == 1 && next.Version == 1 && !bytes.Equal(wire.Encode(charter), wire.Encode(next)) {
		// This replica was installed with a fleet that has not been applied.
		next, news = charter, true
	}
	if news {
		g.wanted = next
		n.index()
	}
}

// index works out the shares of the wanted charter, and then adopts it.
func (n *Node) index() {
	g := &n.governor
	g.stale = g.indexing
	if g.indexing {
		return
	}
	charter, known, backup, history := g.wanted, g.adopted.Plan, g.backup, n.fleet.Shares
	maps.DeleteFunc(g.copies, func(_ contact.Node, c share.Copy) bool { return c.Version <= charter.PlanAsOf() })
	copies, decode := slices.Collect(maps.Values(g.copies)), n.config.DecodePlan
	var plan *contact.Plan
	var err error
	work := func() {
		if !bytes.Equal(charter.Plan, known) {
			if backup, err = decode(charter.Plan); err != nil {
				return
			}
		}
		if plan, err = share.Recover(backup, copies); err == nil {
			history = history.Then(share.NewAtlas(charter, plan))
		}
	}
	done := func() {
		g.indexing = false
		if err != nil {
			n.loop.Log().Error("the charter's contact plan is unreadable; keeping the last one", "error", err)
		} else {
			g.adopted, g.backup, n.fleet.Shares = charter, backup, history
			n.recharter(chartered{charter, plan})
			n.postShares()
		}
		if g.stale {
			n.index()
		}
	}
	g.indexing = true
	if n.loaded && len(charter.Plan)+memberBytes*len(charter.Members) > smallCharter {
		n.loop.Go(work, done)
		return
	}
	work()
	done()
}

// postShares looks at every site's.
func (n *Node) postShares() {
	if n.fleet.Self == n.fleet.Ground && n.active() {
		n.governor.due = n.fleet.Clusters
		n.serveUnsliced()
		n.postDue()
		if n.governor.adopted.Version > 1 {
			n.governor.review.Within(fleet.RefreshGap)
		}
	}
}

func (n *Node) postDue() {
	g := &n.governor
	turn := min(len(g.due), slicesInATurn)
	for _, site := range g.due[:turn] {
		n.postSlices(site)
	}
	g.due = g.due[turn:]
	if len(g.due) > 0 {
		g.alarm.Spare()
	}
}

func shown(site *fleet.Site) (members, plan share.Shown) {
	return share.Shown{Version: site.SeenCharter, Digest: site.Holds.Members}, share.Shown{Version: site.Holds.PlanVersion, Digest: site.Holds.Plan}
}

// mayHaveLostShare reports whether a site has not answered a call, or has missed two contacts. It may
// have gone back to a plan that lacks them, and then cannot say so. Its last word no longer counts, and it is sent its whole share.
func (n *Node) mayHaveLostShare(site *fleet.Site) bool {
	now, known := n.links.Now(), n.governor.silences[site.Node]
	if n.governor.adopted.Version == 1 || site.InventoryAt.IsZero() {
		return false
	}
	unanswered := func(caller *fleet.Site) bool {
		since, failed := fleet.Unanswered(caller.Ways[site.Node])
		return failed && !site.InventoryAt.After(since.Add(time.Second))
	}
	if unanswered(n.fleet.Self) || slices.ContainsFunc(site.Region.Relays, unanswered) {
		return true
	}
	if now.Sub(site.InventoryAt) < fleet.RefreshGap {
		return false
	}
	// It is kept, since a later plan may have dropped those contacts.
	if !known.heard.Equal(site.InventoryAt) || known.overdue.Equal(contact.Forever) {
		known = silence{site.InventoryAt, n.fleet.MissesTwo(site, site.InventoryAt)}
		n.governor.silences[site.Node] = known
	}
	return now.After(known.overdue)
}

// lacks says which halves of its share a site has yet to confirm. A site with a later one than the ground lacks nothing.
func (n *Node) lacks(site *fleet.Site, shownMembers, shownPlan share.Shown) (members, plan bool) {
	history, charter := n.fleet.Shares, n.governor.adopted
	switch {
	case charter.Version == 1 && site.InventoryAt.IsZero():
		return false, false
	case site.Unsliced():
		behind := max(shownMembers.Version, 1) < charter.Version
		return behind, behind
	}
	// Nobody has signed what a site was installed with, so the first change is confirmed to all.
	installed := shownMembers.Version == 1 && charter.Version > 1
	members = shownMembers.Version <= charter.Version && (installed || !history.HasMembers(site.Node, shownMembers))
	return members, shownPlan.Version <= n.planVersion(site) && !history.HasPlan(site.Node, shownPlan)
}

// planVersion is the one that a site's plan is known as of. A site ignores a lower one than its
// own, so a restored ground cannot take from it a contact that it has not given back.
func (n *Node) planVersion(site *fleet.Site) uint64 {
	_, edition := n.fleet.Shares.Editions(site.Node)
	if given := n.governor.copies[site.Node]; given.Plan != nil && !n.governor.indexing {
		return max(edition.Version, given.Version)
	}
	return edition.Version
}

func (n *Node) slotFor(kind message.Kind, site *fleet.Site) message.Slot {
	return message.Slot{Kind: kind, From: n.fleet.Self.Node, To: site.Node}
}

// postSlices offers a site what it lacks, and withdraws what it has confirmed.
func (n *Node) postSlices(site *fleet.Site) {
	if n.fleet.Self != n.fleet.Ground || !n.active() || n.fleet.Sites[site.Node] != site {
		return
	}
	history, sliced := n.fleet.Shares, !site.Unsliced()
	members, plan := history.Editions(site.Node)
	plan.Version = n.planVersion(site)
	shownMembers, shownPlan := shown(site)
	if n.mayHaveLostShare(site) {
		shownMembers.Digest, shownPlan.Digest = 0, 0
	}
	lacksMembers, lacksPlan := n.lacks(site, shownMembers, shownPlan)

	// A site that goes by other keys than the charter's cannot ask, so its relays must have the answer ready.
	rekeyed := site.Unverified || (site.Keys.Version+n.fleet.Ground.Keys.Version > 0 || n.Keys.drawnFor(site)) && members.Version > 1
	slot := n.slotFor(message.KindMembers, site)
	if lacksMembers || !n.flood.Posted(slot) || !rekeyed {
		n.offerSlice(slot, sliced && (lacksMembers || rekeyed), offer{members, shownMembers}, func() any { return history.Members(site.Node, shownMembers) })
	}
	if !lacksMembers {
		n.flood.Stand(slot)
	}
	slot = n.slotFor(message.KindPlan, site)
	n.offerSlice(slot, sliced && lacksPlan, offer{plan, shownPlan}, func() any {
		slice := history.Plan(site.Node, shownPlan)
		slice.Edition = plan
		return slice
	})
	n.flood.Prioritize(slot, message.Routine)

	slot = n.slotFor(message.KindPlanWanted, site)
	newerPlan := shownPlan.Version > max(plan.Version, n.governor.copies[site.Node].Version)
	newerMembers := sliced && shownMembers.Version > n.governor.adopted.Version && !n.governor.answered[site.Node]
	unasked := sliced && n.governor.question != nil && !n.governor.witnesses[site.Node]
	if unasked || (newerPlan || newerMembers) && !n.governor.indexing {
		n.flood.Post(slot, n.governor.question, false)
	} else {
		n.flood.Withdraw(slot)
	}
}

// offerSlice leaves a posted slice alone if only the charter's version has changed.
func (n *Node) offerSlice(slot message.Slot, wanted bool, next offer, body func() any) {
	last := n.governor.offers[slot]
	switch same := last.shown == next.shown && last.edition.Digest == next.edition.Digest; {
	case !wanted:
		delete(n.governor.offers, slot)
		n.flood.Withdraw(slot)
	case !same || !n.flood.Posted(slot):
		n.governor.offers[slot] = next
		n.flood.Post(slot, wire.Encode(body()), false)
	}
}

// carryShare is a site's whole share. Whoever carries it cannot ask what the site has.
func (n *Node) carryShare(to contact.Node) [][]byte {
	site := n.fleet.Sites[to]
	if n.fleet.Self != n.fleet.Ground || !n.active() || site == nil || site == n.fleet.Ground || !site.TakesSlices() || n.governor.adopted.Version == 1 {
		return nil
	}
	return [][]byte{
		n.flood.SignOnce(n.slotFor(message.KindMembers, site), wire.Encode(n.fleet.Shares.Members(to, share.Shown{}))),
		n.flood.SignOnce(n.slotFor(message.KindPlan, site), wire.Encode(n.fleet.Shares.Plan(to, share.Shown{}))),
	}
}

// takeCopy learns from a site what it was sent before this ground was restored.
func (n *Node) takeCopy(notice message.Notice) error {
	answer, err := wire.Decode[message.PlanCopy](notice.Body)
	if err != nil {
		return err
	}
	n.governor.answered[notice.Slot.From], n.governor.unchecked[notice.Slot.From] = true, answer.Revocations
	n.Keys.takeReturned(notice.Slot.From, answer.Statements)
	n.checkRevocations()
	n.noteWitness(notice.Slot.From, answer.Asked)
	if answer.Version <= n.governor.wanted.PlanAsOf() {
		return nil
	}
	given := share.Copy{Site: notice.Slot.From, Version: answer.Version}
	proof, unproven := message.Verify(answer.Proof, n.config.Trust)
	if unproven == nil && proof.Slot == (message.Slot{Kind: message.KindPlan, From: n.fleet.Self.Node, To: given.Site}) {
		signed, _ := wire.Decode[message.Edition](proof.Body)
		if plan, err := contact.Decode(answer.Plan); err == nil && signed == (message.Edition{Version: answer.Version, Digest: share.PlanDigest(plan)}) {
			given.Plan = plan
		}
	}
	n.governor.copies[given.Site] = given
	n.index()
	return nil
}

// Recovered reports whether Plan has contacts that the sites have given back since a restore.
func (n *Node) Recovered() bool { return n.given.plan != n.governor.backup }

// Lag is a site that has yet to confirm the newest change to its share.
type Lag struct {
	Node          contact.Node
	Members, Plan bool
	// Heard is when its latest inventory was taken, or zero.
	Heard time.Time
}

// Behind lists them in order, as the ground knows.
func (n *Node) Behind() (lags []Lag) {
	for _, site := range sorted.Values(n.fleet.Sites) {
		if site == n.fleet.Ground {
			continue
		}
		shownMembers, shownPlan := shown(site)
		if members, plan := n.lacks(site, shownMembers, shownPlan); members || plan {
			lags = append(lags, Lag{site.Node, members, plan, site.InventoryAt})
		}
	}
	return lags
}

// NeighboursBefore lists the neighbours that have been heard, and whose last word was of an earlier charter than some version.
func (n *Node) NeighboursBefore(version uint64) (nodes []contact.Node) {
	for _, site := range n.fleet.Self.Onward {
		if !site.InventoryAt.IsZero() && site.SeenCharter < version {
			nodes = append(nodes, site.Node)
		}
	}
	return nodes
}
