package site

import (
	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// partnerKey is stored from when the partner is heard until its machine is retired.
const partnerKey = "site/partner"

// partner is the other of a site's two controllers. Either can take the one place with no word to the
// other, so the holder of the place cannot tell from its own disk, after a restart, that it still holds it.
type partner struct {
	keeper *keeper.Keeper
	kv     disk.KV
	node   lan.Peer
	// unheard is set from this process's start until the partner, the ground or the crew has spoken.
	unheard bool
	// emptied is set if it has come with an empty disk, and so cannot say whether it had taken over.
	emptied bool
	// overridden is set from the crew's override until it is heard.
	overridden bool
	// inReach and retired are as of the last review.
	inReach, retired bool
}

func newPartner(k *keeper.Keeper, config MemberConfig) *partner {
	p := &partner{keeper: k, kv: config.KV, node: lan.Replica(1 - config.Number)}
	_, expected := p.kv.Get(partnerKey)
	p.unheard, p.retired = expected && k.Seats().Alone, p.isRetired()
	return p
}

func (p *partner) isRetired() bool {
	return p.keeper.Site().Controls.Duties[p.node.Index].Action == message.Retire
}

// review follows any news of the site. The partner's first message has its value, and so any takeover.
func (p *partner) review() {
	if !p.keeper.Seats().Alone {
		return
	}
	node, inReach := p.keeper.Node(p.node)
	retired := p.isRetired()
	if inReach && !p.inReach {
		p.overridden = false
		p.expect(true)
	} else if retired != p.retired {
		p.expect(inReach && !retired)
		p.unheard = p.unheard && !retired
	}
	p.inReach, p.retired, p.emptied = inReach, retired, p.emptied || inReach && node.Trust == known.Empty
	if inReach && !p.emptied && p.keeper.Seats().Holder(0) != p.node.Index {
		p.settle()
	}
}

func (p *partner) settle() { p.unheard = false }

// waive is the crew's word. It lasts only for a partner that was retired, and has come and gone since.
func (p *partner) waive() {
	if p.unheard && p.retired && !p.inReach {
		p.expect(false)
	}
	p.settle()
}

func (p *partner) expect(expected bool) {
	if _, stored := p.kv.Get(partnerKey); stored == expected {
		return
	}
	var batch disk.Batch
	if expected {
		batch.Set(partnerKey, []byte{1})
	} else {
		batch.Delete(partnerKey)
	}
	p.kv.Write(&batch)
	p.kv.Sync(func() {})
}

// HasJustReplaced reports whether the crew's override has told this process that the computer with some number is gone, and it has not been heard since.
func (o *Office) HasJustReplaced(computer int) bool {
	partner := o.config.Member.partner
	return o.alone() && partner.overridden && partner.node.Index == computer
}
