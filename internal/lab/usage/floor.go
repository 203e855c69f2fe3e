package usage

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// checkFloors checks each floor below which a cluster has said that it starts nothing.
func (p *placement) checkFloors() {
	var last uint64
	for _, look := range p.looks {
		if floor := look.app(p.app).Floor; floor != 0 && floor != last {
			last = floor
			if !p.mayHaveForgottenFloor(floor) {
				p.broke(score.Available, look.From, "nothing starts below generation %d, which the cluster cannot have forgotten", floor)
			}
		}
	}
}

func (p *placement) mayHaveForgottenFloor(floor uint64) bool {
	in, stated := p.intent(floor), p.firstShown(func(s message.AppStatus) bool { return s.Floor == floor })
	if in == nil {
		return p.lostAtBothEnds(stated)
	}
	// An override sets a floor only if the ground has a report from after the app first began, which no restore has lost.
	began := p.firstShown(func(s message.AppStatus) bool { return s.Generation != 0 })
	reported := slices.ContainsFunc(p.log.Reports, func(r Report) bool {
		lost := r.At < p.log.Doubted && p.log.Doubted < stated
		return r.Cluster == p.cluster && r.AsOf >= began-lookEvery && r.At <= stated && !lost
	})
	return p.mayHaveRebuiltSince(in, stated) || reported && p.overridden(in.From, stated)
}

// lostAtBothEnds reports whether, by some time, a restored ground has had to rebuild the cluster's record, and had shown no report from before that.
func (p *placement) lostAtBothEnds(by time.Duration) bool {
	restored := p.log.Doubted
	heardFirst := func(r Report) bool {
		return r.Cluster == p.cluster && restored < r.At && r.At < by && !p.changedEpoch(restored, r.At)
	}
	return restored != 0 && p.intents[0].From < restored && p.changedEpoch(restored, by) && p.mayHaveRebuiltSince(p.intents[0], by) && !slices.ContainsFunc(p.log.Reports, heardFirst)
}

// awaitsDeploy reports whether every generation is rightly below the floor, and an alert asks for another.
func (p *placement) awaitsDeploy(status message.AppStatus) bool {
	newest := p.intents[len(p.intents)-1]
	below := newest.From < p.log.Doubted && (status.App == "" || status.Floor > newest.Generation)
	return below && p.lostAtBothEnds(p.log.Now) && slices.ContainsFunc(p.log.Ground.Alerts, func(a api.Alert) bool {
		return a.Cluster == p.cluster && a.App == p.app && a.Kind == api.GenerationLost
	})
}

// mayHaveRebuiltSince reports whether, between an intent and some time, keepers that were lost or silent called for a new epoch.
func (p *placement) mayHaveRebuiltSince(in *intent, by time.Duration) bool {
	if !p.changedEpoch(in.From, by) {
		return false
	}
	// The loss may have come first, if no controller has led since.
	since := in.From
	if looks := p.looksAround(in.From, by); looks[0].To < since {
		since = looks[0].To
	}
	return p.mayHaveForgotten(since, by) || p.mayHaveLackedKeepers(since, by)
}

// mayHaveLackedKeepers reports whether several of a cluster's nodes were out for as long as it waits before it asks the ground.
func (s *site) mayHaveLackedKeepers(from, to time.Duration) bool {
	const patience = 10 * time.Minute
	long := only(s.faults, func(f scenario.Fault) bool {
		return f.Kind != scenario.SkewClock && f.Kind != scenario.SlowDisk && f.For >= patience && touches(f, from, to)
	})
	return slices.ContainsFunc(long, func(f scenario.Fault) bool {
		return slices.ContainsFunc(long, func(other scenario.Fault) bool { return other.Target != f.Target && touches(other, f.At, f.At+f.For) })
	})
}

// awaitsFloor reports whether an app rightly starts nothing. Its cluster may have begun and forgotten a generation,
// one at least as new waits, status says so, and an alert is raised. A wave that has not opened cannot have begun.
func (p *placement) awaitsFloor(status message.AppStatus) bool {
	if status.Floor <= status.Generation || !p.mayHaveForgottenFloor(status.Floor) {
		return false
	}
	unopened := slices.ContainsFunc(status.Waiting, func(w message.Waiting) bool {
		return w.Generation == status.Floor && w.Reason == message.ForResume && p.intent(status.Floor).wave > 1
	})
	waits := slices.ContainsFunc(status.Waiting, func(w message.Waiting) bool { return w.Generation >= status.Floor })
	says := status.Stuck && strings.Contains(status.Note, fmt.Sprintf("nothing starts until generation %d ", status.Floor))
	alerted := slices.ContainsFunc(p.log.Ground.Alerts, func(a api.Alert) bool {
		return a.Cluster == p.cluster && a.App == p.app && slices.Contains(ofAnAppThatIsShort, a.Kind)
	})
	return waits && !unopened && says && alerted
}

var ofAnAppThatIsShort = []api.AlertKind{api.AppDegraded, api.AppMissing, api.RolloutStuck, api.JobFailed}
