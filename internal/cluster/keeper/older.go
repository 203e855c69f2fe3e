package keeper

import (
	"lodestar/internal/cluster/known"
	"lodestar/internal/platform/lan"
)

// A machine that a roster names may come back on release 7496711, which has no keeper.
// If it only counted as silent, a few of them would stop the very upgrade that mends them.
//
// Nothing shows whether it kept its disk, at any level. If it did, it hears of nothing, not even
// of being dropped, and returns with a copy that the others may take for a quorum. So it is
// silent, except for those who choose to presume on it, and what they get is no record.

// NoteOlder says that a node's present session is with a program that has no keeper.
func (k *Keeper) NoteOlder(node lan.Peer) {
	if p := k.peer(node); p != nil && !p.speaks && !p.older {
		p.older = true
		k.rewired(p)
	}
}

// Older reports whether a node is in reach, and has been noted so.
func (k *Keeper) Older(node lan.Peer) bool {
	p := k.peer(node)
	return p != nil && p.older
}

// LookOrPresume is Look, but if allowed it also ends where only older machines are missed.
func (k *Keeper) LookOrPresume(allowed bool, done func(presumed bool)) {
	k.waitOrPresume(&waiter{goal: looked, presumes: allowed}, done)
}

// RecordOrPresume is to Record what LookOrPresume is to Look.
func (k *Keeper) RecordOrPresume(allowed bool, news known.Value, done func(presumed bool)) {
	k.waitOrPresume(&waiter{goal: recorded, news: news, presumes: allowed}, done)
}

func (k *Keeper) waitOrPresume(w *waiter, done func(presumed bool)) {
	w.done = func() { done(w.presumed) }
	k.wait(w)
}

// CanPresume reports whether those in reach could record, but for the older machines.
func (k *Keeper) CanPresume() bool { return k.missesOnlyOlder(k.expected) }

func (k *Keeper) missesOnlyOlder(answer func(lan.Peer) (known.Answer, bool)) bool {
	return k.judge(answer) != recorded && k.judge(func(node lan.Peer) (known.Answer, bool) {
		if k.Older(node) {
			return known.Answer{Trust: known.Unsure, Older: true}, true
		}
		return answer(node)
	}) == recorded
}

func (w *waiter) mayPresume() bool { return w.presumes }

// presume ends the wait of those who allowed it.
func (k *Keeper) presume() {
	for _, w := range k.waiting {
		w.presumed = w.presumes
	}
	k.finish((*waiter).mayPresume)
}
