package site

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Whatever the loss, the ground gives one answer, and told takes all of it. Losses differ only in what
// the site may have done besides, of which neither it nor the ground has any word.

// unknown is what must be assumed of the generations and requests that the ground has sent, and had no report of.
type unknown uint8

const (
	// nothingUnreported is for a site that will ask again before it runs a hook.
	nothingUnreported unknown = iota
	// unreportedHooks is for one that has a record, which may be old. Each hook may have run, and each request been served.
	unreportedHooks
	// unreportedNewer is unreportedHooks, and each generation that is newer than the record may also have begun.
	unreportedNewer
	// allButUpgrade is unreportedHooks for the upgrade, and unreportedStarts for the apps that an older program has not seen.
	allButUpgrade
	// unreportedStarts is for one that has none. Each generation may also have begun, so nothing older starts.
	unreportedStarts
)

// told is all that an answer of the ground adds to a keeper's value.
func told(k *keeper.Keeper, answer message.Epoch, assumed unknown) known.Value {
	site := known.Site{Controls: recalled(answer.Latest()), Calendar: answer.Calendar, Crates: known.Newest{}.Merge(answer.Newest)}
	// A charter may have no count, and a machine that is not counted is given up with its data. A later charter's count outranks this.
	if size := k.Site().Size; answer.Machines > size.Machines {
		site.Size = known.Size{Charter: size.Charter, Machines: answer.Machines}
	}
	if assumed >= unreportedHooks {
		site.Request = answer.Request
	}
	if answer.WentBack {
		site.Losses = k.Site().Losses.With(lostHistory(answer.Epoch)).With(oldData(k, answer)...)
	}
	news := known.Value{Site: &site, Apps: map[string]known.App{}}
	for _, floor := range answer.Floors {
		news.Apps[floor.App] = toldOfApp(k.App(floor.App), floor, answer.Epoch, assumed)
	}
	if assumed >= allButUpgrade && owesRest(k) && !answer.OnlyUpgrade() {
		news.Apps[message.Rest] = known.App{Floor: known.Floor{Settled: answer.Epoch}}
	}
	return news
}

func toldOfApp(own known.App, floor message.Floor, epoch uint64, assumed unknown) known.App {
	news := known.App{Floor: known.Floor{Attended: floor.Attended}}
	unrecorded := assumed == unreportedStarts || assumed == allButUpgrade && floor.App != spec.SelfApp
	if assumed >= unreportedHooks && !unrecorded {
		news.Floor.Hooks = floor.Generation
	}
	// A record that lacks something which the ground has seen is as good as none.
	lacks := floor.Reported > own.Begun.Generation || floor.Settled > own.Settled.Generation || floor.Purge > own.Purge
	// A restored ground that has had no report gives a floor above all that it has saved, which would keep every app down.
	mayLack := assumed == unreportedNewer && floor.Reported != 0 && floor.Generation > own.Begun.Generation && floor.App != spec.SelfApp
	if lacks || mayLack || unrecorded {
		news = news.Extend(app.Declared(floor, epoch))
	}
	if failure, forgotten := forgottenFailure(own, floor); forgotten {
		news = news.Extend(failure)
	}
	return news
}

// rebuilt is told for a site that begins the answer's epoch with no record of its own.
func rebuilt(k *keeper.Keeper, answer message.Epoch) known.Value {
	news := told(k, answer, unreportedStarts)
	news.Site.Log = known.Position{Epoch: answer.Epoch}
	return news
}

// recalled is the controls in the ground's answer.
func recalled(answer message.Controls) known.Controls {
	duties := map[int]known.Duty{}
	for _, machine := range answer.Drained.Members() {
		duties[machine] = known.Duty{Machine: machine, Action: message.Drain}
	}
	for _, machine := range answer.Retired.Members() {
		duties[machine] = known.Duty{Machine: machine, Action: message.Retire, MayRun: answer.MayRun.Has(machine)}
	}
	return known.Recall(answer.Change, answer.Holds, duties)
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

// oldData names each app that may have had data on a site which has gone back. No disk there can show what it has lost,
// and the image may be older than the app.
func oldData(k *keeper.Keeper, answer message.Epoch) (losses []message.Loss) {
	stateful := slices.DeleteFunc(k.Apps(), func(name string) bool {
		value := k.App(name)
		return !app.IsStateful(value.Begun.Version) && !app.IsStateful(value.May().Good)
	})
	for _, floor := range answer.Floors {
		if floor.Stateful || floor.Homes > 0 {
			stateful = append(stateful, floor.App)
		}
	}
	slices.Sort(stateful)
	for _, name := range slices.Compact(stateful) {
		losses = append(losses, message.Loss{Kind: message.LostData, App: name, Text: message.OldData, Occasion: answer.Epoch})
	}
	return losses
}
