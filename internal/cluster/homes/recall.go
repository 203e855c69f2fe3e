package homes

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/protocol/message"
)

// claimants lists the machines in service whose data bears a replica's tag, but for other replicas' homes.
func (v View) claimants(replica int) []int {
	return v.where(func(index int, m Machine) bool {
		owner, known := m.Owner(v.Value.Purge)
		free := !slices.Contains(v.homes(), index)
		return m.inService() && free && known && owner == replica
	})
}

// Vacated lists the machines that may have data which a replica has left, and which nobody has been able to tag
// order.Stale. The ground remembers them: after a loss, such data would pass for the replica's own.
func (v View) Vacated() (machines message.Bitmap) {
	for index, m := range v.Machines {
		_, owned := m.Owner(v.Value.Purge)
		home := slices.Contains(v.homes(), index) && !m.Retired
		if mayHaveLeft := !v.Value.HomesForgotten() || v.Value.Floor.Vacated.Has(index); mayHaveLeft && !home && (owned || !m.Heard) {
			machines.Add(index)
		}
	}
	return machines
}

// leftBehind reports whether a claimant may have older data than its replica last had, whose home is forgotten.
func (v View) leftBehind(index int) bool {
	m := v.Machines[index]
	vacated := v.Value.HomesForgotten() && (v.Value.Floor.Vacated.Has(index) || v.mayHaveMoved(m)) || slices.Contains(v.Value.Homes.Left, index)
	return vacated && (!m.Busy || !stateful(m.Detail))
}

// unclaimed reports whether a machine that is no home has data which does not say whose it is, and may be
// a replica's. A version that is not stateful clears the tag as it starts, even if it then fails.
func (v View) unclaimed(m Machine) bool {
	nameless := m.Replica == 0 && m.DataSince >= max(1, v.Value.Purge)
	return v.untagged(m) || nameless && stateful(v.Good) && v.Value.HomesForgotten()
}

// statelessSince reports whether the app has been proven without homes since the last that were forgotten.
func (v View) statelessSince() bool {
	return v.Good != nil && !stateful(v.Good) && v.Value.LastVerdict().Proven >= max(v.Value.Floor.Generation, v.Value.Homes.Forgotten)
}

// silent lists the machines out of reach that may be forgotten homes.
func (v View) silent() []int {
	if !v.Value.HomesForgotten() || v.statelessSince() {
		return nil
	}
	return v.where(func(_ int, m Machine) bool { return m.away() && (!m.Heard || m.HasData() || v.untagged(m)) })
}

// Recall takes forgotten homes from the tags of the machines' data, and reports whether it has news.
//
// A machine that missed its retirement still has its replica's tag. So while any machine is
// silent, a lone claimant is believed only if the replica runs there, or a person has given the
// silent ones up. A replica is given up for lost only when no machine could have its data.
func (v View) Recall() (next known.Homes, losses []message.Loss, changed bool) {
	if !v.Value.HomesForgotten() {
		return next, nil, false
	}
	homes, allHeard := v.homes(), len(v.silent()) == 0
	decided := allHeard
	var left []int
	for index, m := range v.Machines {
		replica, known := m.Owner(v.Value.Purge)
		switch {
		case !m.inService() || slices.Contains(homes, index):
		case v.unclaimed(m):
			_, wanted := v.unhoused(v.Target)
			decided = decided && !wanted && stateful(v.Target)
		case !known || v.Value.Homes.Of(replica) < len(v.Machines):
		case len(v.claimants(replica)) > 1:
			decided = false
		case v.leftBehind(index): // only a replica that Doubts lists may wait, or nobody would be asked
			decided = decided && replica >= cmp.Or(replicasOf(v.Target), replicasOf(v.Good))
			left = append(left, index)
		case allHeard || v.ByHand || m.Busy && stateful(m.Detail):
			homes = with(homes, replica, index)
		}
	}
	// Most apps have never had a home, and need no record of that. One that is removed has yet to say how many it wants.
	matters := stateful(v.Target) || stateful(v.Good) || v.Good != nil && len(homes) > 0
	next = v.Moved(homes)
	// A home is recalled together with word of its data. If it lost its disk between two records, it would look unused.
	for replica, home := range homes {
		if home != v.Value.Homes.Of(replica) {
			next.Written[replica] = v.machine(home).DataSince
		}
	}
	if decided && matters {
		if housed, ok := v.houseInDoubt(next); ok {
			housed.Forgotten, housed.Sought, housed.Left = 0, 0, left
			return housed, v.lost(housed), true
		}
	}
	// The doubt is recorded, since the empty machine may go off, or be retired, before anyone has decided.
	before := len(next.Left)
	if matters && slices.ContainsFunc(v.Machines, v.lostDisk) {
		next.Left = append(next.Left, v.where(func(index int, m Machine) bool {
			mayClaim := slices.Contains(left, index) || m.away() && (!m.Heard || m.HasData())
			return mayClaim && !slices.Contains(homes, index) && !slices.Contains(next.Left, index)
		})...)
	}
	return next, nil, !slices.Equal(homes, v.homes()) || len(next.Left) > before
}

// keptDisk reports whether a machine is in service, with the disk that it had before the keepers' loss.
func (v View) keptDisk(m Machine) bool {
	return m.inService() && m.FirstEpoch != 0 && m.FirstEpoch < v.Declared
}

// lostDisk reports whether a machine is in service, and has come back empty since the keepers' loss.
func (v View) lostDisk(m Machine) bool { return m.inService() && !v.keptDisk(m) }

// mayBeImage reports whether a machine's agent has started since the keepers' loss, so that nobody could tell if its disk had gone back.
func (v View) mayBeImage(m Machine) bool { return m.StartEpoch >= max(1, v.Declared) }

// neverRan reports whether the app cannot have had data: nobody has seen it settle, and every
// machine has kept its disk through the loss of the keepers, and shows no trace of it.
func (v View) neverRan() bool {
	mayHaveRun := func(m Machine) bool {
		return !v.keptDisk(m) || m.Ran || m.DataSince != 0 || m.Doubt != 0
	}
	return v.Good == nil && v.Value.Floor.Settled <= v.Value.Purge && !slices.ContainsFunc(v.Machines, mayHaveRun)
}

// mayHaveMoved reports whether a replica may have left a machine for a disk that is gone, with all word of that.
// The crew may have retired the machine out of contact, while it was off.
func (v View) mayHaveMoved(m Machine) bool {
	return v.keptDisk(m) && slices.ContainsFunc(v.Machines, v.lostDisk)
}

// lost names the replicas that may have run, and whose latest data no machine is known to have.
func (v View) lost(found known.Homes) (losses []message.Loss) {
	tell := func(format string, args ...any) {
		text := "the cluster has rebuilt its record, and " + fmt.Sprintf(format, args...)
		losses = append(losses, message.Loss{Kind: message.LostData, App: v.App, Text: text, Occasion: v.Declared})
	}
	var doubted, absent []int
	for _, index := range found.Left {
		replica, _ := v.Machines[index].Owner(v.Value.Purge)
		doubted = append(doubted, replica)
		tell("the only data of stopped replica %d, on machine %d, may be an older copy; if `replicas` is raised, it waits for `data adopt` or `data discard`", replica, index)
	}
	count := replicasOf(cmp.Or(v.Good, v.Target))
	// A later generation than Good may have run, unknown to the ground, on a disk that is gone, or has gone back.
	mayLack := slices.ContainsFunc(v.Machines, v.lostDisk) || slices.ContainsFunc(v.Machines, v.mayBeImage)
	if v.Value.LastVerdict().Proven < v.Value.Floor.Generation && mayLack {
		count = max(count, replicasOf(v.Target))
	}
	// The intent of a generation that the ground saw settle may not have come again yet.
	if v.Value.LastVerdict().Proven < v.Value.Floor.Settled && v.Target == nil {
		count = max(count, v.Value.Floor.Vacated.Homes)
	}
	if count > 0 { // one that a lower `replicas` has stopped would later look like one that never ran
		count = max(count, v.Value.Homes.Sought, v.Value.Floor.Vacated.Homes)
	}
	for replica := range count {
		if found.Of(replica) == known.NoHome && !slices.Contains(doubted, replica) {
			absent = append(absent, replica)
		}
	}
	if len(absent) > 0 && !v.neverRan() {
		fate := "start empty"
		if version := cmp.Or(v.Target, v.Good); version != nil && !version.Spec.Restore.IsZero() {
			fate = "are restored from " + version.Spec.Restore.From + ", if the cluster has a file of it"
		}
		tell("no machine in service has any data of replicas %v, so they %s", absent, fate)
	} else if len(absent) > 0 && slices.ContainsFunc(v.Machines, v.mayBeImage) {
		tell("no machine has any data of replicas %v; nothing is lost unless they had begun, and a machine has been put back from an image since", absent)
	}
	return losses
}
