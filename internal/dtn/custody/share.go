package custody

import (
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/share"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// AtlasOf says what each site knows of the fleet. Only the ground has one.
func AtlasOf(n *Node) *share.Atlas { return n.fleet.Shares.Atlas }

// takeSlice is for a relay or a cluster. A slice of the version that it has is taken too, since
// it may have come by that version from a slice that was made for another state.
func (n *Node) takeSlice(notice message.Notice) error {
	next := n.given
	if notice.Slot.Kind == message.KindMembers {
		slice, err := wire.Decode[message.MemberSlice](notice.Body)
		if err != nil || slice.Version < next.Version || slice.Version == next.Version && slice.Digest.Short() == n.holds.Members {
			return err
		}
		next.Charter = share.WithMembers(next.Charter, slice)
	} else {
		slice, err := wire.Decode[message.PlanSlice](notice.Body)
		if err != nil || slice.Version < next.PlanAsOf() || slice.Version == next.PlanAsOf() && slice.Digest.Short() == n.holds.Plan {
			return err
		}
		if next.plan, err = share.WithPlan(next.plan, slice); err != nil {
			return err
		}
		next.Plan, next.PlanVersion = next.plan.Encode(), slice.Version
	}
	n.recharter(next)
	return nil
}

// takeShare takes the halves of a sibling's share that are later. This replica may have missed a slice that no slot holds any more.
func (n *Node) takeShare(other message.Charter) {
	if other.Version > n.given.Version || other.PlanAsOf() > n.given.PlanAsOf() {
		n.recharter(n.decode(newerHalves(n.given.Charter, other)))
	}
}

// meetStranger is for a site that signs with another key than the charter names. It cannot ask for its members.
func (n *Node) meetStranger(site *fleet.Site, unsliced bool) {
	if site != n.fleet.Ground && site.NoteStranger(unsliced) {
		n.postInventory(true)
		n.postSlices(site)
		n.serveUnsliced()
	}
}

// returnPlan answers a restored ground. If the answer is lost, the ground asks again.
func (n *Node) returnPlan() {
	slot := message.Slot{Kind: message.KindPlanCopy, From: n.fleet.Self.Node, To: n.fleet.Ground.Node}
	answer := message.PlanCopy{Edition: message.Edition{Version: n.given.PlanAsOf()}, Plan: n.given.Plan, Revocations: n.revocations, Statements: n.Keys.all()}
	answer.Proof = n.flood.Held(message.Slot{Kind: message.KindPlan, From: slot.To, To: slot.From})
	question, _ := message.ParseNotice(n.flood.Held(message.Slot{Kind: message.KindPlanWanted, From: slot.To, To: slot.From})) // there may be none
	answer.Asked = question.Body
	n.flood.Withdraw(slot)
	n.flood.Post(slot, wire.Encode(answer), false)
	n.flood.Prioritize(slot, message.Routine)
}

// doubt is for a link whose state has changed. A neighbour that does not answer may have lost its
// share. If that is the ground, it may have been restored to a plan that has no way here.
func (n *Node) doubt(peer *peer) {
	_, unanswered := fleet.Unanswered(n.fleet.Self.Ways[peer.Node])
	switch {
	case !unanswered:
	case peer.Site == n.fleet.Ground:
		n.remindGround()
	default:
		peer.Doubted = true
		n.postSlices(peer.Site)
	}
}

// checkGroundHeard is doubt for a link that cannot tell, as its contact opens or goes on.
func (n *Node) checkGroundHeard(peer *peer) {
	now := n.links.Now()
	if peer.Site == n.fleet.Ground && now.After(n.fleet.MissesTwo(peer.Site, fleet.Later(n.links.Heard(peer.Node), now.Add(-n.loop.Elapsed())))) {
		n.remindGround()
	}
}

// remindGround sends each edition of the plan once, unasked.
func (n *Node) remindGround() {
	if version := n.holds.PlanVersion; version > 1 && version != n.reminded && n.active() {
		n.reminded = version
		n.returnPlan()
	}
}
