package status

import (
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
)

// Change describes one that was saved.
func (v View) Change(number uint64) (api.ChangeRecord, error) {
	saved, _ := v.Ledger.SavedBatch(number)
	record := api.ChangeRecord{Change: number, By: saved.By, Time: api.Unix(saved.Saved), Message: saved.Message}
	for _, member := range saved.Members {
		generation, _ := v.Ledger.Generation(member.App, member.Generation)
		if entry, seen := v.generation(member.App, generation); seen {
			record.Apps = append(record.Apps, api.ChangedApp{App: member.App, Generation: entry})
		}
	}
	if len(record.Apps) == 0 {
		return api.ChangeRecord{}, api.Errorf(api.NotFound, "there is no change %d", number)
	}
	record.Joined = v.joined(saved)
	return record, nil
}

// joined is a change's api.ChangeRecord.Joined.
func (v View) joined(saved ledger.SavedBatch) (apps []api.ChangedApp) {
	own, clusters := map[ledger.Rollout]bool{}, map[ledger.Rollout]map[string]bool{}
	for _, member := range saved.Members {
		own[member] = true
	}
	var others []ledger.Rollout
	for _, member := range saved.Members {
		generation, _ := v.Ledger.Generation(member.App, member.Generation)
		for _, cluster := range generation.Clusters {
			step, _ := v.Ledger.Step(cluster, member.App, member.Generation)
			for _, app := range slices.Sorted(maps.Keys(step.Ties.Group)) {
				other := ledger.Rollout{App: app, Generation: step.Ties.Group[app]}
				partner, _ := v.Ledger.Step(cluster, app, other.Generation)
				if own[other] || hadFailedBefore(partner, step) {
					continue
				}
				if clusters[other] == nil {
					clusters[other], others = map[string]bool{}, append(others, other)
				}
				clusters[other][cluster] = true
			}
		}
	}
	for _, other := range others {
		generation, _ := v.Ledger.Generation(other.App, other.Generation)
		entry, _ := v.generation(other.App, generation)
		entry.Clusters = slices.DeleteFunc(slices.Clone(entry.Clusters), func(o api.Outcome) bool { return !clusters[other][o.Name] })
		if len(entry.Clusters) > 0 {
			apps = append(apps, api.ChangedApp{App: other.App, Generation: entry})
		}
	}
	return apps
}

// hadFailedBefore reports whether the failure of an earlier change's step is none of a later one's concern.
// If the later one had begun in its group, it is reverted too, or has settled first.
func hadFailedBefore(partner, later ledger.Step) bool {
	if partner.Outcome.State != message.Failed {
		return false
	}
	settledFirst := later.Outcome.State == message.Running && later.Outcome.Time <= partner.Outcome.Time
	return partner.Outcome.Cause == message.WithGroup || !settledFirst && later.Outcome.State != message.Failed
}

// groupOf names the other apps of a step's group that the caller may see.
func (v View) groupOf(pair *ledger.Pair, step ledger.Step) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(step.Ties.Group)), func(app string) bool { return !v.sees(app, pair.Cluster) })
}

// groupWait is the wait for the other apps of a step's group to arrive.
func (v View) groupWait(pair *ledger.Pair, step ledger.Step) (longest obstacle) {
	if step.Action != api.Deploy && !step.Resumes { // a return to what has begun waits for nobody
		return longest
	}
	for _, name := range slices.Sorted(maps.Keys(step.Ties.Group)) {
		other, member := v.Ledger.Pair(pair.Cluster, name), step.Ties.Group[name]
		if other == nil || other.Newest().Generation < member { // a dry run has yet to draft it
			continue
		}
		if !v.sees(name, pair.Cluster) {
			name = anotherApp
		}
		wait, newest := endless(api.Wait{App: name, Generation: member, Halted: true}), other.Newest()
		switch {
		case newest.Removes() && !newest.Ties.Undoes, other.Provides(member):
			continue
		case !newest.Meets(member):
			wait.Kind = api.WaitPartnerRolledBack
		case newest.Outcome.State == message.Failed:
			wait.Kind, wait.Reapply = api.WaitPartnerFailed, leftBehind(other, pair.App, step)
		case other.Begun(newest), newest.Queued && step.Queued:
			continue
		case v.waveIsHalted(other, newest):
			wait.Kind = api.WaitPartnerHalted
		case newest.HeldBack():
			wait.Kind, wait.Halted = api.WaitPartnerHeldBack, false
		default:
			arrives, known := v.memo.arrivals[ledger.Change{Cluster: other.Cluster, App: other.App}]
			if !known {
				arrives, known = v.arrival(other, newest, v.forecast(other))
			}
			wait.Kind, wait.Halted = api.WaitPartner, false
			wait.until, wait.open = slices.MaxFunc([]time.Time{arrives, api.Unix(newest.NotBefore)}, time.Time.Compare), !known
		}
		longest = longest.or(wait)
	}
	return longest
}

// leftBehind reports whether a pair, which may be nil, was reverted with a group in which a step of an app has since taken its place.
func leftBehind(other *ledger.Pair, app string, step ledger.Step) bool {
	if other == nil {
		return false
	}
	member := other.Newest().Ties.Group[app]
	return member != 0 && member < step.Generation && other.RevertedWithGroup(other.Newest())
}

// alignGroups delays each target of a dry run until its group should have arrived. The later
// members were not drafted yet when it was forecast. arrivals has each one's own, by app and cluster.
func alignGroups(quoted []api.Saved, arrivals map[ledger.Change]time.Time) {
	earlier := map[string]bool{}
	for _, saved := range quoted {
		earlier[saved.App] = true
		for i := range saved.Clusters {
			target := &saved.Clusters[i]
			own := arrivals[ledger.Change{Cluster: target.Name, App: saved.App}]
			for _, app := range target.Group {
				if other := arrivals[ledger.Change{Cluster: target.Name, App: app}]; earlier[app] && other.After(own) {
					own = other // its forecast has allowed for that
				}
			}
			for _, app := range target.Group {
				if other, known := arrivals[ledger.Change{Cluster: target.Name, App: app}]; !known {
					target.ETA = nil
				} else if target.ETA != nil && other.After(own) {
					target.ETA, own = new(target.ETA.Add(other.Sub(own).Truncate(time.Second))), other
					target.Forecast.Cautious, target.Forecast.Confirmed = nil, nil
				}
			}
		}
	}
}
