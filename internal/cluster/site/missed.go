package site

import (
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

// A standby that was off, or a site that was put back from images, lacks what people did meanwhile. The ground's answer has that.

// HearOfHolds calls done once those of an intent's holds that the site has forgotten are in force again, unless the tenure ends first.
func (o *Office) HearOfHolds(held []message.Hold, done func()) {
	// A relay's copy of an intent may be from before the hold was lifted. The ground's answer to a doubt is later word.
	site := o.keeper.Site()
	held = slices.DeleteFunc(slices.Clone(held), func(hold message.Hold) bool { return setsHoldsAside(o.keeper) || hold.Seen.Compare(site.Heard) <= 0 })
	news, missed := site.Retake(o.Position().Epoch, o.Fence.Term, held, known.Controls{})
	if !missed {
		done()
		return
	}
	tenure := o.Number
	o.keeper.Record(known.Value{Site: &news}, func() {
		if tenure == o.Number {
			o.HearOfHolds(held, done) // another change may have taken the same revision
		}
	})
}

// HearOfLifted takes the ground's word that holds came back with an old copy of an intent.
func (o *Office) HearOfLifted(lifted map[string]message.Change) {
	news, ended := o.keeper.Site().LiftRetaken(o.Position().Epoch, o.Fence.Term, lifted)
	if !ended {
		return
	}
	tenure := o.Number
	o.keeper.Record(known.Value{Site: &news}, func() {
		if tenure == o.Number {
			o.HearOfLifted(lifted) // another change may have taken the same revision
		}
	})
}

// missedControls is the news in that answer's holds and duties.
func (o *Office) missedControls(answer message.Epoch) *known.Site {
	missed := o.missedAtOverride
	if o.keeper.Site().Doubt.WentBack {
		missed = o.missedByImages
	} else if o.isUnledSinceOverride() {
		missed = o.missedWithNoLeader
	}
	news := missed(answer)
	news.Heard = slices.MaxFunc([]message.Change{answer.Controls, answer.Earlier.Change}, message.Change.Compare)
	return news
}

func (o *Office) missedByImages(answer message.Epoch) *known.Site {
	site, heard := o.keeper.Site(), answer.Latest()
	if own := heard.Change.Compare(site.Controls.Change()) <= 0; own {
		heard = answer.Earlier
	}
	news, _ := site.Retake(o.Position().Epoch, o.Fence.Term, slices.Concat(answer.Gone, answer.Latest().Held()), recalled(heard))
	return &news
}

func (o *Office) missedAtOverride(answer message.Epoch) *known.Site {
	site, heard := o.keeper.Site(), answer.Latest()
	knew := site.Declaration.Controls
	// The latest may be only this site's own report, made since.
	if own := heard.Change.Epoch >= o.Position().Epoch || heard.Change.Compare(knew) <= 0; own && answer.Earlier.Change.Compare(knew) > 0 {
		heard = answer.Earlier
	} else if own {
		return &known.Site{Controls: recalled(heard)}
	}
	holds, duties := map[string]string{}, map[int]known.Duty{}
	// The crew has taken over, so its word on the machines stands, and so does any hold that it has placed or lifted since.
	maps.Copy(holds, heard.Holds)
	if site.Controls.Change() != knew {
		maps.DeleteFunc(holds, func(app, reason string) bool {
			return site.Declaration.Knew(app, reason) || site.LiftedSince(app, heard.Change)
		})
		for app, reason := range maps.All(site.Controls.Holds) {
			if heard.Holds[app] != "" || !site.InheritedHold(app) {
				holds[app] = reason
			}
		}
	}
	maps.Copy(duties, recalled(heard).Duties)
	if o.alone() {
		delete(duties, o.keeper.Seats().Holder(0))
	}
	if site.Controls.Change() != knew {
		for machine, duty := range maps.All(site.Controls.Duties) {
			if heard.Drained.Has(machine) || !site.InheritedDrain(machine) {
				duties[machine] = duty
			}
		}
	}
	return &known.Site{Controls: site.Controls.Revise(o.Position().Epoch, o.Fence.Term, holds, duties), Losses: o.lossesAfter(heard)}
}

// isUnledSinceOverride reports whether this is one of three controllers, has no leader, and has the controls as the crew's override left them.
func (o *Office) isUnledSinceOverride() bool {
	site := o.keeper.Site()
	unled := o.Role == order.Leaderless && !o.alone()
	return unled && !site.Doubt.WentBack && site.Controls.Change() == site.Declaration.Controls
}

// missedWithNoLeader takes the ground's controls as they are, if they are later. Only a leader has a term in which to revise them.
func (o *Office) missedWithNoLeader(answer message.Epoch) *known.Site {
	heard := answer.Latest()
	if answer.Earlier.Change.Compare(heard.Change) > 0 {
		heard = answer.Earlier
	}
	news := &known.Site{Controls: recalled(heard)}
	if heard.Change.Compare(o.keeper.Site().Controls.Change()) > 0 {
		news.Losses = o.lossesAfter(heard)
	}
	return news
}

// lossesAfter adds to the site's losses what it did for want of some controls.
func (o *Office) lossesAfter(missed message.Controls) known.Losses {
	losses := o.keeper.Site().Losses
	for _, machine := range missed.Retired.Members() {
		losses = losses.With(o.returnsTo(machine)...)
	}
	return losses
}

// returnsTo names the apps that have gone back to their data on a machine whose retirement was forgotten.
func (o *Office) returnsTo(machine int) (losses []message.Loss) {
	for _, name := range o.keeper.Apps() {
		if replica := slices.Index(o.keeper.App(name).Homes.Machines, machine); replica >= 0 {
			text := fmt.Sprintf("machine %d had been retired, which the site had forgotten; replica %d has gone back to the data that it left there", machine, replica)
			losses = append(losses, message.Loss{Kind: message.LostData, App: name, Text: text, Occasion: o.Declared})
		}
	}
	return losses
}
