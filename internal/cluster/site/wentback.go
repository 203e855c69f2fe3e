package site

import (
	"encoding/binary"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
)

// The keepers record a report's position before it is sent. If they have forgotten it, more disks have gone back than
// they can bear, as when the whole site is put back from images. Nothing then starts until the ground has answered.

// hearsay is word from outside the keepers of how far the site has come.
type hearsay struct {
	position known.Position
	// wentBack is set if the site is known to have been there in another history.
	wentBack bool
}

// HearFromGround is HearOf for the position of a report. One controller's copy of the record proves nothing: a leader
// that was deposed while it was frozen lacks its successor's positions too. So the keepers are asked first, and
// nothing starts meanwhile.
func (o *Office) HearFromGround(reported known.Position, wentBack bool) {
	word := hearsay{reported, wentBack}
	if !word.contradicts(o.keeper.Site().Log) {
		return
	}
	o.checking++
	o.keeper.Look(func() {
		word.concede(o, func() {
			o.checking--
			o.Review()
			o.config.OnUnblocked()
		})
	})
}

func (h hearsay) repeats(own known.Position) bool {
	return h.wentBack && h.position.Epoch >= own.Epoch
}

func (h hearsay) contradicts(own known.Position) bool {
	return h.repeats(own) || own.Merge(h.position) != own
}

// concede opens a doubt if the keepers, which have just been asked, are contradicted.
func (h hearsay) concede(o *Office, done func()) {
	site := o.keeper.Site()
	if !h.contradicts(site.Log) {
		done()
		return
	}
	if h.position.Epoch > site.Log.Epoch && o.config.Member.partner.mayLead() {
		o.outspoken, o.conceding = o.outspoken.Merge(h.position), false
		o.config.OnNews()
		done()
		return
	}
	news := known.Site{Log: h.position}
	if h.repeats(site.Log) { // this log may have come as far again by now, and must still begin a new epoch
		news.Log.Term = max(h.position.Term, site.Log.Term+1)
	}
	if !site.Doubt.Open() { // the crew's override has not told of it already
		news.Doubt = newDoubt(o, o.now())
		news.Doubt.WentBack, news.Doubt.Unbounded = true, true
		news.Losses = site.Losses.With(lostHistory(h.position.Epoch))
	}
	o.keeper.Record(known.Value{Site: &news}, done)
}

// followsGoingBack reports whether the open doubt is the one that going back opened, or asks for the
// rest after an older program has taken the answer to that.
func followsGoingBack(site known.Site) bool {
	alerted := slices.ContainsFunc(site.Losses.Untold(), func(loss message.Loss) bool { return loss.Kind == message.LostHistory })
	return site.Doubt.WentBack && (site.Doubt.Unbounded || alerted)
}

func lostHistory(epoch uint64) message.Loss {
	const text = "the site has gone back to an earlier state, as from an image, or a copy has spoken for it; " +
		"a hook may have run again, an older release may have started, and apps' data may be old"
	return message.Loss{Kind: message.LostHistory, Text: text, Occasion: epoch}
}

const diskKey = "site/disk"

// diskOf is message.EpochRequest.Disk. A site that is put back to an image in which it awaited the ground has no
// position to contradict, and only this tells it from one that has been emptied again.
func diskOf(o *Office, nonce uint64) uint64 {
	if !o.alone() || nonce == 0 {
		return 0
	}
	kv := o.config.Member.config.KV
	if data, _ := kv.Get(diskKey); len(data) == 8 {
		return binary.BigEndian.Uint64(data)
	}
	var batch disk.Batch
	batch.Set(diskKey, binary.BigEndian.AppendUint64(nil, nonce))
	kv.Write(&batch)
	kv.Sync(func() {})
	return nonce
}
