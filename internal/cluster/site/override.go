package site

import (
	"cmp"
	"errors"

	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
)

// Override makes the nodes in reach the keepers, on the crew's word that the
// others are gone. Whatever only those knew is given up.
func (o *Office) Override(reason string, done func(error)) {
	if err := o.refuseOverride(); err != nil {
		done(err)
		return
	}
	o.keeper.Canvass(o.controllers(), func(whole bool) {
		o.loop.Post(func() {
			if err := o.refuseOverride(); err != nil {
				done(err)
			} else if o.keeper.Outnumbered() { // the others are not gone, and know more
				done(ErrNotLeader)
			} else {
				o.config.Member.partner.overridden = !o.config.Member.partner.inReach
				o.override(reason, o.givenUpBounds(), whole, false, done)
			}
		})
	})
}

// forgotten reports whether only the ground can say what the cluster has done. The standby of a group of one
// is no keeper, but is sent each record. That must do for a crew that will not wait, until the ground answers.
func (o *Office) forgotten() bool {
	hasCopy := o.alone() && len(o.keeper.Apps()) > 0 && o.epochRequest.answer == nil
	return o.keeper.Forgotten() && !hasCopy
}

func (o *Office) refuseOverride() error {
	request, forgotten := &o.epochRequest, o.forgotten()
	switch {
	case o.Role == order.Follower || !o.config.Facts().Heard || !o.reachesMachine(): // one that reaches no machine may itself be what is cut off
		return ErrNotLeader
	case o.outOfStep() != "":
		return errors.New(o.outOfStep())
	case o.CanRecord() && o.BarsStarts():
		return errors.New(o.whyBarred())
	case o.CanRecord():
		return errors.New("enough keepers answer, so there is nothing to override")
	case forgotten && (request.nonce == 0 && o.own.Recovering || o.keeper.Outnumbered()): // another has asked the ground, or remembers
		return ErrNotLeader
	case forgotten && request.answer == nil:
		return errors.New("no keeper in reach remembers what this cluster has done; start one that does, or try again once the ground has answered")
	}
	return nil
}

// override declares the new roster. whole says that those in reach hold every record, and bounded that news has the ground's floors for the rest.
func (o *Office) override(reason string, news known.Value, whole, bounded bool, done func(error)) {
	o.noteOverride(news.Site, reason)
	declaration := keeper.Declaration{Roster: o.census().Working(), News: news}
	if !whole || o.keeper.Forgotten() {
		news.Site.Doubt = newDoubt(o, news.Site.Override.Time)
		news.Site.Doubt.Unbounded = !bounded || o.keeper.Site().Doubt.BarsStarts()
		declaration.Number = max(1, cmp.Or(o.epochRequest.answer, &message.Epoch{}).Epoch)
	}
	o.keeper.Declare(declaration, func(made bool) {
		o.Review()
		if !made {
			done(errors.New("too few of the nodes in reach could store the override; free their disks, and try again"))
			return
		}
		o.config.OnNews()
		done(nil)
	})
}

// givenUpBounds is all that can be said of what the missing keepers knew.
func (o *Office) givenUpBounds() known.Value {
	request := &o.epochRequest
	// The ground's floors then stand in. It could not declare by itself, for the keepers that are gone.
	if o.forgotten() {
		news := rebuilt(o.keeper, *request.answer)
		news.Site.Rosters = request.groundsRosters()
		return news
	}
	news := known.Value{Site: &known.Site{}, Apps: map[string]known.App{}}
	if request.answer != nil {
		news = told(o.keeper, *request.answer, nothingUnreported)
	}
	for _, name := range o.keeper.Apps() {
		if value := o.keeper.App(name); !value.AtRest() && !value.HookOver() { // they may have let it run
			news.Apps[name] = news.Apps[name].Merge(known.App{Floor: known.Floor{Generation: value.Begun.Generation}})
		}
	}
	return news
}

// resolveDoubt bars the hooks that the ground's answer to an override covers, and lets later ones run.
func (o *Office) resolveDoubt(answer message.Epoch, done func()) {
	doubt := o.keeper.Site().Doubt
	if !doubt.Open() || answer.Nonce != doubt.Nonce {
		done()
		return
	}
	partner := o.config.Member.partner
	newer := answer.Keepers.Number > o.keeper.Site().Newest().Number
	// Only a site of two has a partner that may lead, or one with a number.
	if replaced := partner.mayLead() && newer && answer.Keepers.Controllers.Has(partner.node.Index); !replaced {
		partner.settle()
		o.Review()
	}
	assumed := unreportedHooks
	if owesRest(o.keeper) || hasOlderDoubt(o) {
		assumed = allButUpgrade
	} else if doubt.BarsStarts() && !doubt.WentBack {
		assumed = unreportedNewer
	}
	news := told(o.keeper, answer, assumed)
	news.Site.Controls = known.Controls{} // the site may have changed its own since, so they are weighed one by one
	*news.Site = news.Site.Merge(*o.missedControls(answer))
	if followsGoingBack(o.keeper.Site()) {
		news.Site.Losses = news.Site.Losses.Merge(o.keeper.Site().Losses).With(oldData(o.keeper, answer)...)
	}
	doubt.Until = answer.Time
	o.endDoubt(doubt, news, done)
}

// reviewDoubt ends a doubt without the ground, once the keepers that were given up have returned.
func (o *Office) reviewDoubt() {
	if o.gathering || !o.Established || !o.CanRecord() || !o.keeper.Returned() {
		return
	}
	o.gathering = true
	o.keeper.Gather(func(whole bool) {
		if whole {
			o.endDoubt(o.keeper.Site().Doubt, known.Value{}, o.config.OnNews)
		}
		o.loop.After(o.wall(place.Hiccup), func() {
			o.gathering = false
			o.Review()
		})
	})
}

func (o *Office) endDoubt(doubt known.Doubt, news known.Value, done func()) {
	tenure := o.Number
	// Values travel in several messages, so one record could leave a keeper with the answer and without its floors.
	o.keeper.Record(news, func() {
		doubt.Answered = true
		o.keeper.Record(known.Value{Site: &known.Site{Doubt: doubt}}, func() {
			o.config.OnUnblocked()
			if tenure == o.Number {
				o.config.Link.Withdraw(message.KindEpochRequest, o.config.Ground, keyOf(doubt.Nonce))
				done()
			}
		})
	})
}
