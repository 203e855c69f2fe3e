package site

import (
	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

// A site that has reason to think its record old begins and starts nothing, though its keepers answer.
// What runs goes on. Someone who knows better ends the wait, or the crew takes the risk.

// BarsStarts reports whether the site waits so, unless for its upgrade.
func (o *Office) BarsStarts() bool { return o.Bars("") }

// Bars reports whether an app waits so.
func (o *Office) Bars(app string) bool {
	contradicted := o.checking > 0 || o.outspoken.Epoch != 0
	inDoubt := o.keeper.Site().Doubt.BarsStarts() || LacksFloor(o, app)
	return inDoubt || contradicted || o.config.Member.partner.unheard
}

func (o *Office) whyBarred() string {
	const wayOut = "; `site override --start-anyway` takes that risk"
	if o.keeper.Site().Doubt.BarsStarts() {
		return "nothing starts until the ground has answered, since a newer generation may have run" + wayOut
	}
	if awaitsRest(o) {
		return "no app starts until the ground has answered, since an older program has gone on here after a loss, and was told only of its upgrade" + wayOut
	}
	if o.outspoken.Epoch != 0 {
		return "nothing starts until " + NameOf(o.config.Member.partner.node) + " answers, since the ground has had later reports, " +
			"so it has probably taken over; if it is gone, switch it off and retire its machine"
	}
	if !o.config.Member.partner.unheard {
		return "nothing starts until the keepers answer, since the ground has had a later report than this controller knows of"
	}
	return "nothing starts until " + NameOf(o.config.Member.partner.node) + " or the ground answers, since it may have taken over, " +
		"and run a newer generation or the same replicas" + wayOut
}

// HearOfReport takes the ground's word of the leader whose report is its latest.
func (o *Office) HearOfReport(by order.Fence) {
	if partner := o.config.Member.partner; partner.unheard && by == o.Fence {
		partner.settle()
		o.unbar()
	}
}

func (o *Office) unbar() {
	if o.outspoken.Epoch != 0 {
		o.Review()
	}
	o.config.OnUnblocked()
	o.config.OnNews()
}

// StartAnyway ends the wait on the crew's word. It first overrides the silent keepers, if too few answer.
func (o *Office) StartAnyway(reason string, done func(error)) {
	// The command is repeated through an election.
	doubt := o.keeper.Site().Doubt
	if repeated := doubt.Open() && doubt.Waived; o.Role != order.Follower && o.CanRecord() && (o.BarsStarts() || repeated) {
		o.waive(reason, done)
		return
	}
	o.Override(reason, func(err error) {
		if err != nil {
			done(err)
		} else {
			o.waive(reason, done)
		}
	})
}

func (o *Office) waive(reason string, done func(error)) {
	if !o.BarsStarts() {
		done(nil)
		return
	}
	news := o.retakeBrought()
	o.noteOverride(&news, anyway+reason)
	news.Doubt = o.keeper.Site().Doubt
	news.Doubt.Waived = news.Doubt.Open()
	o.keeper.Record(known.Value{Site: &news}, func() {
		o.config.Member.partner.settle()
		o.unbar()
		done(nil)
	})
}

// noteOverride adds what the ground will audit. The last override may be unreported, so it joins the crew's actions, unless this only adds to it.
func (o *Office) noteOverride(news *known.Site, reason string) {
	site := o.keeper.Site()
	last := site.Override
	news.Override = message.Override{Time: max(o.now(), last.Time+1), Reason: order.Truncate(reason, app.LongestNote)}
	if last.Time != 0 && reason != anyway+last.Reason {
		news.Deeds = site.Deeds.With(last.Action())
	}
}

const anyway = "with --start-anyway: "
