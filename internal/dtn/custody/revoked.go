package custody

import (
	"bytes"
	"maps"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// A ground that is restored from a backup has forgotten the later revocations, and would believe a stolen
// site or signer again. So each site keeps the slices that told it of one, and gives them back. They bear
// the ground's own signature: on a site's mere word, whoever stole one could shut out all the others.

const revocationsKey = "custody/revocations"

// Revoked is what the ground has ever revoked, as far as this node has proof. At the ground, the sites have given that back.
func (n *Node) Revoked() message.Revoked { return n.revoked }

// OnRevoked registers a callback for when a site has given the ground more of that, or has answered AskForRevocations.
func (n *Node) OnRevoked(f func()) { n.onRevoked = f }

// revokedIn reads a signed KindMembers notice. It checks no signature.
func revokedIn(signed []byte) (_ message.Revoked, version uint64) {
	notice, _ := message.ParseNotice(signed)
	slice, _ := wire.Decode[message.MemberSlice](notice.Body) // an unreadable one revokes nothing
	return message.Charter{Members: slice.Members, Retired: slice.Retired}.Revoked(), slice.Version
}

func (n *Node) loadRevocations() {
	if data, ok := n.config.KV.Get(revocationsKey); ok {
		n.revocations, _ = wire.DecodeOwn[[][]byte](data) // the next slice has them again
	}
	for _, signed := range n.revocations {
		revoked, _ := revokedIn(signed)
		n.revoked = n.revoked.With(revoked)
	}
}

// keepRevocations stores a slice in place of the earlier ones that it covers, whose key may since have been replaced.
func (n *Node) keepRevocations(signed []byte) {
	revoked, version := revokedIn(signed)
	others := slices.DeleteFunc(slices.Clone(n.revocations), func(kept []byte) bool {
		earlier, earlierVersion := revokedIn(kept)
		return earlierVersion <= version && revoked.Covers(earlier) && !bytes.Equal(kept, signed)
	})
	if n.revoked.Covers(revoked) && len(others) == len(n.revocations) {
		return
	}
	n.revocations, n.revoked = append(others, signed), n.revoked.With(revoked)
	var batch disk.Batch
	batch.Set(revocationsKey, wire.Encode(n.revocations))
	n.config.KV.Write(&batch)
}

// returnRevocations is for a site whose share lacks one that it has heard of.
func (n *Node) returnRevocations() {
	if len(n.revocations) > 0 && n.active() && !n.given.Revoked().Covers(n.revoked) {
		n.returnPlan()
	}
}

// checkRevocations takes up the returned slices that the ground's key has signed. The others wait, since
// a backup may name an earlier key than they were signed with, until the fleet is applied. One that adds nothing
// to the charter needs no proof, and would have none once its key had been replaced.
func (n *Node) checkRevocations() {
	before, awaited := n.revoked, len(n.governor.unchecked)
	for _, site := range slices.Sorted(maps.Keys(n.governor.unchecked)) {
		returned := slices.DeleteFunc(n.governor.unchecked[site], func(signed []byte) bool {
			revoked, _ := revokedIn(signed)
			if n.revoked.With(n.fleet.Charter.Revoked()).Covers(revoked) {
				return true
			}
			notice, err := message.Verify(signed, n.config.Trust)
			proven := err == nil && notice.Slot == message.Slot{Kind: message.KindMembers, From: n.fleet.Self.Node, To: site}
			if proven {
				n.revoked = n.revoked.With(revoked)
			}
			return proven
		})
		n.governor.unchecked[site] = returned
		if len(returned) == 0 {
			delete(n.governor.unchecked, site)
		}
	}
	if !before.Covers(n.revoked) || awaited > 0 && len(n.governor.unchecked) == 0 {
		n.onRevoked()
	}
}

// AskForRevocations has a ground that was restored in an epoch ask every site for those that it knows. Zero ends that.
func (n *Node) AskForRevocations(epoch uint64) {
	var question []byte
	if epoch != 0 {
		question = wire.Encode(epoch)
	}
	if !bytes.Equal(question, n.governor.question) {
		n.governor.question, n.governor.witnesses = question, map[contact.Node]bool{}
		if question != nil {
			clear(n.governor.answered)
		}
		n.postShares()
	}
}

func (n *Node) noteWitness(from contact.Node, asked []byte) {
	if site := n.fleet.Sites[from]; site != nil && len(asked) > 0 && bytes.Equal(asked, n.governor.question) {
		n.governor.witnesses[from] = true
		n.postSlices(site)
	}
	if n.governor.question != nil {
		n.onRevoked()
	}
}

// AwaitsWordOn reports whether there are other sites that could know of a site's revocation, and none of them has answered.
func (n *Node) AwaitsWordOn(node contact.Node) (awaits bool) {
	for _, site := range n.fleet.Clusters {
		if site.Node == node || !site.TakesSlices() || site.Unsliced() || slices.Contains(n.revoked.Sites, site.Node) {
			continue
		}
		if n.governor.answered[site.Node] && len(n.governor.unchecked[site.Node]) == 0 {
			return false
		}
		awaits = true
	}
	return awaits
}

// HasAllRevocations reports whether Revoked has all that the sites knew when they answered AskForRevocations.
// One that is below level 3 cannot be asked, so it is false if all are.
func (n *Node) HasAllRevocations() bool {
	return len(n.governor.witnesses) > 0 && len(n.governor.unchecked) == 0 && !slices.ContainsFunc(n.governor.wanted.Members, func(m message.Member) bool {
		site := n.fleet.Sites[m.Node]
		return site == nil || site != n.fleet.Ground && site.TakesSlices() && !n.governor.witnesses[m.Node]
	})
}
