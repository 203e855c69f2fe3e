package keeper

import "lodestar/internal/platform/lan"

// A machine that a roster names may come back on release 7496711, which has no keeper.
// If it counted as silent, a few of them would stop the very upgrade that mends them.
// It holds nothing and says so, as a keeper would whose disk is wiped after each answer.
// So it counts as empty, in each pass in which it shows that it still runs that program.

// NoteOlder says that a node's present session is with a program that has no keeper, and
// whether it can have come to run that only by losing its disk.
func (k *Keeper) NoteOlder(node lan.Peer, wiped bool) {
	if p := k.peer(node); p != nil && !p.speaks && (!p.older || p.wiped != wiped) {
		p.older, p.wiped = true, wiped
		k.rewired(p)
	}
}

// Older reports whether a node is in reach, and has been noted so.
func (k *Keeper) Older(node lan.Peer) bool {
	p := k.peer(node)
	return p != nil && p.older
}

// Echoed takes a node's answer to Config.Ping.
func (k *Keeper) Echoed(node lan.Peer, nonce uint64) {
	if answer, _ := k.Expected(node); answer.Older {
		k.hear(k.peer(node), nonce, answer)
	}
}

func (k *Keeper) olderKeeper(p *peer) bool { return p.older && k.site.Keeps(p.node) }
