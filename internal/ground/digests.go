package ground

import (
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
)

// firstDigestPatience is the wall time for which an account waits while every record is hashed. A deploy may be waiting for it.
const firstDigestPatience = 2 * time.Second

// digests sums up the ledger off the loop, since each record must be decoded for that.
type digests struct {
	g *Ground
	// digester belongs to the worker while busy is set. whole is set while that reads every record.
	digester    ledger.Digester
	busy, whole bool
	asked       []func(ledger.Mark, string)
}

// ask gives the digest as of now, or of a later mark.
func (d *digests) ask(done func(ledger.Mark, string)) {
	d.asked = append(d.asked, done)
	d.next()
}

func (d *digests) next() {
	if d.busy || len(d.asked) == 0 {
		return
	}
	asked, group, keys, state := d.asked, d.g.group.Status(), d.g.ledger.TakeUnhashed(), d.g.group.Freeze(ledger.Tag)
	d.asked, d.busy, d.whole = nil, true, keys == nil
	var sum string
	d.g.loop.Go(func() {
		defer state.Release()
		sum = d.digester.Digest(state, keys).String()
	}, func() {
		d.busy, d.whole = false, false
		for _, done := range asked {
			done(ledger.Mark{Epoch: group.Epoch, Index: group.Applied}, sum)
		}
		d.next()
	})
}

// Digest sums up the ledger on the loop, for the lab.
func (g *Ground) Digest() string {
	if g.digests.busy {
		return g.ledger.Digest().String()
	}
	state := g.group.Freeze(ledger.Tag)
	defer state.Release()
	return g.digests.digester.Digest(state, g.ledger.TakeUnhashed()).String()
}

// Account is Health with the ledger's digest, for comparing the replicas. Just after a large ledger's start, it has no digest.
func (g *Ground) Account(done func(api.Replica, error)) {
	answered := false
	answer := func(mark ledger.Mark, digest string) {
		if answered {
			return
		}
		account := g.Health()
		account.Clock = api.Unix(g.config.Node.Now().Unix())
		account.Notice, account.Copy = g.notice(), g.copyOf(g.number())
		account.Applied = g.group.Status().Applied
		if digest != "" && mark.Epoch == account.Epoch {
			account.Applied, account.Digest = mark.Index, digest
		}
		account.Note, answered = account.Describe(), true
		done(account, nil)
	}
	g.digests.ask(answer)
	if g.digests.whole {
		g.loop.After(loop.Wall(g.loop, firstDigestPatience), func() { answer(ledger.Mark{}, "") })
	}
}
