package site

import (
	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// partnerKey is stored from when the partner is heard until its machine is retired. It has the last MemberConfig.Life in which nothing waited.
const partnerKey = "site/partner"

// partner is the other of a site's two controllers. Either can take the one place with no word to the
// other, so the holder of the place cannot tell from its own disk, after a restart, that it still holds it.
type partner struct {
	keeper *keeper.Keeper
	kv     disk.KV
	node   lan.Peer
	life   string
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
	p := &partner{keeper: k, kv: config.KV, node: lan.Replica(1 - config.Number), life: config.Life}
	if config.Count != 2 {
		p.expect(false)
	}
	settledIn, expected := p.kv.Get(partnerKey)
	goesOn := p.life != "" && string(settledIn) == p.life
	p.unheard, p.retired = expected && !goesOn, p.isRetired()
	return p
}

// HasPartner reports whether the controller with some state is one of two.
func HasPartner(kv disk.KV) bool {
	_, stored := kv.Get(partnerKey)
	return stored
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
	if inReach && (!p.emptied || !p.unheard) && p.keeper.Seats().Holder(0) != p.node.Index {
		p.settle()
	}
}

// mayLead reports whether the partner may have taken the place, and still have it.
func (p *partner) mayLead() bool { return p.unheard && (!p.emptied || !p.inReach) }

func (p *partner) settle() {
	p.unheard = false
	if settledIn, expected := p.kv.Get(partnerKey); expected && p.life != "" && string(settledIn) != p.life {
		var batch disk.Batch
		batch.Set(partnerKey, []byte(p.life))
		p.kv.Write(&batch)
		p.kv.Sync(func() {})
	}
}

// HearOfRetirement follows each word that a machine is retired, also one that changes nothing.
func (o *Office) HearOfRetirement(machine int) {
	if p := o.config.Member.partner; p.node.Index == machine && p.isRetired() {
		p.expect(false)
		if p.unheard {
			p.settle()
			o.unbar()
		}
	}
}

func (p *partner) expect(expected bool) {
	if HasPartner(p.kv) == expected {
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
