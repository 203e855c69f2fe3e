package site

import (
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A standby that was off, or a site that was put back from images, lacks what people did meanwhile. The ground's answer has that.

// missedControls is the news in that answer's holds and duties.
func (o *Office) missedControls(answer message.Epoch) *known.Site {
	site, heard := o.keeper.Site(), answer.Latest()
	knew := site.Declaration.Controls
	if site.Doubt.WentBack {
		knew = site.Controls.Change()
	}
	// The latest may be only this site's own report, made since.
	if own := heard.Change.Epoch >= o.Position().Epoch || heard.Change.Compare(knew) <= 0; own && answer.Earlier.Change.Compare(knew) > 0 {
		heard = answer.Earlier
	} else if own {
		return &known.Site{Controls: recalled(heard)}
	}
	holds, duties := map[string]string{}, map[int]known.Duty{}
	if site.Doubt.WentBack { // the two histories' revisions cannot show whether the crew has acted since
		maps.Copy(holds, heard.Holds)
		maps.Copy(holds, site.Controls.Holds)
		maps.Copy(duties, site.Controls.Duties)
		maps.Copy(duties, recalled(heard).Duties)
		return &known.Site{Controls: site.Controls.Revise(o.Position().Epoch, o.Fence.Term, holds, duties)}
	}
	// The crew has taken over, so its word on the machines stands, and so does any hold that it has placed or lifted since.
	if maps.Copy(holds, heard.Holds); site.Controls.Change() != knew {
		maps.DeleteFunc(holds, site.Declaration.Knew)
		maps.Copy(holds, site.Controls.Holds)
	}
	if maps.Copy(duties, recalled(heard).Duties); o.alone() {
		delete(duties, o.keeper.Seats().Holder(0))
	}
	if site.Controls.Change() != knew {
		maps.Copy(duties, site.Controls.Duties)
	}
	news := &known.Site{Controls: site.Controls.Revise(o.Position().Epoch, o.Fence.Term, holds, duties), Losses: site.Losses}
	for _, machine := range heard.Retired.Members() {
		news.Losses = news.Losses.With(o.returnsTo(machine)...)
	}
	return news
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

// forgottenFailure is the verdict on a generation that runs here, and that the ground has since seen fail, as by the crew's revert.
func forgottenFailure(value known.App, floor message.Floor) (news known.App, forgotten bool) {
	last := value.LastVerdict()
	// A floor tells only of its newest generation. But if that left an older one good than this site's, the site's had failed too.
	if floor.Reported > value.Begun.Generation && floor.Good != nil && floor.Good.Generation < last.Proven {
		floor = message.Floor{Settled: last.Proven, State: message.Failed, Note: "it failed, or the crew reverted it, before the cluster lost its record"}
	}
	if floor.State != message.Failed || floor.Settled != value.Begun.Generation || value.Begun.Version == nil || value.Failed() {
		return news, false
	}
	news.Verdict = known.Verdict{Generation: floor.Settled, Failed: true, Cause: floor.Cause, Note: floor.Note, Rebound: last.Rebound}
	if last.Proven == floor.Settled {
		news.Verdict.Good, news.Verdict.Proven = last.Prior, last.PriorProven
	} else {
		news.Verdict.Good, news.Verdict.Proven, news.Verdict.Prior, news.Verdict.PriorProven = last.Good, last.Proven, last.Prior, last.PriorProven
	}
	if holds := value.Begun.Version.Spec.Rollout.OnFailure == spec.Hold && floor.Cause != message.ByCrew; holds || news.Verdict.Good == nil {
		news.Settled = known.Settled{Generation: floor.Settled, State: message.Failed, Intent: value.Begun.Intent, Held: true}
	}
	return news, true
}
