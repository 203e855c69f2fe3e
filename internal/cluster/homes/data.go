package homes

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

// untagged reports whether a machine has files that earlier generations may have written. If there
// were none, a person has put them there for the first start.
func (v View) untagged(m Machine) bool {
	hasPast := v.Good != nil || max(v.Removed, v.Value.Purge, v.Value.Floor.Generation) > 0
	return m.Doubt == order.Untagged && hasPast
}

// intact reports whether a replica's home is in service, with that replica's data.
func (v View) intact(replica int) bool {
	m := v.machine(v.Value.Homes.Of(replica))
	owner, known := m.Owner(v.Value.Purge)
	return m.inService() && m.Doubt == 0 && known && owner == replica
}

// missing reports whether a replica's home, if it is in reach, lacks the data that it is known to have had.
func (v View) missing(replica int) bool {
	m, purge := v.machine(v.Value.Homes.Of(replica)), v.Value.Purge
	foreign := m.Foreign(replica, purge)
	if gone := m.Doubt == order.Gone && !foreign; gone || !v.Value.Homes.HadData(replica, purge) {
		return gone
	}
	// A version that is not stateful starts without waiting, and may have begun afresh there.
	begunSince := m.Replica == 0 && m.DataSince > v.Value.Homes.Written[replica]
	return !m.HasData() || m.DataSince < purge || foreign || begunSince
}

// Doubts lists what keeps a version's replicas waiting for a person's word on their data.
func (v View) Doubts(version *order.Version) (doubts []message.DataDoubt) {
	first, _ := v.unhoused(version)
	for replica := range replicasOf(version) {
		add := func(kind message.DoubtKind, machines ...int) {
			for _, machine := range machines {
				doubts = append(doubts, message.DataDoubt{App: v.App, Replica: replica, Machine: machine, Kind: kind, Earlier: kind == message.DataMissing && v.machine(machine).Earlier})
			}
		}
		switch home := v.Value.Homes.Of(replica); {
		case v.doubtAtHome(replica) != 0:
			add(v.doubtAtHome(replica), home)
		case v.copyToLoad(version, home).Doubt != 0:
			add(v.copyToLoad(version, home).Doubt, home)
		case !v.machine(home).Retired:
		case home == known.NoHome && len(v.claimants(replica)) > 1:
			add(message.DataRival, v.claimants(replica)...)
		case home == known.NoHome && slices.ContainsFunc(v.claimants(replica), v.leftBehind):
			add(message.DataLeft, v.claimants(replica)...)
		case replica == first:
			add(message.DataUntagged, v.where(func(index int, m Machine) bool {
				return m.inService() && v.unclaimed(m) && !slices.Contains(v.homes(), index)
			})...)
		}
	}
	return doubts
}

func (v View) doubtAtHome(replica int) message.DoubtKind {
	switch m := v.machine(v.Value.Homes.Of(replica)); {
	case !m.inService():
	case v.untagged(m), m.Doubt == order.Untagged && v.missing(replica):
		return message.DataUntagged
	case v.missing(replica):
		return message.DataMissing
	}
	return 0
}

// MayStart gives the replica whose home a machine is, if that may start there now.
func (v View) MayStart(machine int) (replica int, may bool) {
	replica, m := slices.Index(v.homes(), machine), v.machine(machine)
	if replica < 0 || !m.inService() || m.Copied { // the original may still be running it
		return 0, false
	}
	// After Adopt, it may have yet to stop at its former home.
	lingers := slices.ContainsFunc(v.claimants(replica), func(index int) bool { return v.Machines[index].Busy })
	return replica, !v.InDoubt(machine) && !m.Foreign(replica, v.Value.Purge) && !lingers
}

// InDoubt reports whether a machine is a home whose data waits for a person's word.
func (v View) InDoubt(machine int) bool {
	replica := slices.Index(v.homes(), machine)
	return replica >= 0 && v.doubtAtHome(replica) != 0
}

// Written returns the homes with a note of each replica that now has data there, and of their own disks, and reports whether that is news.
// Without it, a home that returns with an empty disk would look like one that was never used.
func (v View) Written() (next known.Homes, changed bool) {
	next = v.Moved(v.homes())
	for replica, home := range v.homes() {
		m, had := v.machine(home), v.Value.Homes.HadData(replica, v.Value.Purge)
		if !had && v.intact(replica) {
			next.Written[replica], next.Mileage[replica], changed = m.DataSince, m.Mileage, true
		} else if usedStateless := m.Ran && v.runsGood(m) && !stateful(v.Good); had && usedStateless && m.Replica == 0 {
			next.Written[replica], changed = 0, true
		}
	}
	next.Disks = v.ownDisks()
	return next, changed || next.Disks != v.Value.OwnDisks()
}

// Mileage returns the homes with each replica's latest mileage, and reports whether that is news. It names those whose disks
// have gone back to an older copy. They start all the same: whoever put that back has nothing newer.
func (v View) Mileage() (next known.Homes, losses []message.Loss, changed bool) {
	next = v.Moved(v.homes())
	for replica, home := range v.homes() {
		now, seen := v.machine(home).Mileage, v.Value.Homes.MileageOf(replica, v.Value.Purge)
		tracked := v.intact(replica) && v.Value.Homes.HadData(replica, v.Value.Purge)
		if !tracked || now == 0 || now == seen {
			continue
		}
		next.Mileage[replica], changed = now, true
		if now.Misses(seen) {
			losses = append(losses, olderCopy(v.App, replica, home, cmp.Or(v.machine(home).PutBack, uint64(seen))))
		}
	}
	return next, losses, changed
}

func olderCopy(app string, replica, home int, occasion uint64) message.Loss {
	text := fmt.Sprintf("the disk of machine %d has gone back to an older copy, so replica %d may lack what it wrote since", home, replica)
	return message.Loss{Kind: message.LostData, App: app, Text: text, Occasion: occasion}
}

// Awaits gives the order.Order.Noted that the machine waits for, or 0. It is due once View.Mileage has no news, and View.Losses are recorded.
func (m Machine) Awaits(losses []message.Loss) uint64 {
	switch {
	case m.PutBack != 0 && slices.ContainsFunc(losses, func(loss message.Loss) bool { return loss.Occasion == m.PutBack }):
		return m.PutBack
	case m.Leaving && m.Present:
		return uint64(m.Mileage)
	}
	return 0
}

// Outdated lists the machines whose data a replica has left, and has replaced at its home. Unless
// that is tagged order.Stale, it would look like the replica's own if the homes were forgotten.
func (v View) Outdated() []int {
	return v.where(func(index int, m Machine) bool {
		replica, known := m.Owner(v.Value.Purge)
		left := known && v.intact(replica) && !slices.Contains(v.homes(), index)
		return left && m.Present && m.AtRest()
	})
}

// Losses names the data that replicas have gone on without.
func (v View) Losses() (losses []message.Loss) {
	for replica, home := range v.homes() {
		if m := v.machine(home); m.Emptied != 0 && v.intact(replica) {
			text := fmt.Sprintf("replica %d found its data directory on machine %d empty, though it had held files", replica, home)
			losses = append(losses, message.Loss{Kind: message.LostData, App: v.App, Text: text, Occasion: m.Emptied})
		}
		if m := v.machine(home); m.PutBack != 0 && v.intact(replica) {
			losses = append(losses, olderCopy(v.App, replica, home, m.PutBack))
		}
	}
	// Only after an override can a home have been chosen without hearing a machine that is not retired.
	for _, index := range v.Outdated() {
		if m := v.Machines[index]; v.ByHand && !m.Retired {
			replica, _ := m.Owner(v.Value.Purge)
			text := fmt.Sprintf("machine %d has returned with other data of replica %d, which may be newer; `data adopt` moves the replica there", index, replica)
			losses = append(losses, message.Loss{Kind: message.LostData, App: v.App, Text: text, Occasion: v.Declared})
		}
	}
	return losses
}

// Obstacle says which machine's data, or whose word on it, a version's replicas wait for, if any.
func (v View) Obstacle(version *order.Version) string {
	if doubts := v.Doubts(version); len(doubts) > 0 {
		return doubts[0].String()
	}
	replica, unhoused := v.unhoused(version)
	machine, waits := v.Awaited()
	if silent := v.silent(); unhoused && len(silent) > 0 {
		machine, waits = silent[0], true
	}
	if !waits {
		return ""
	} else if v.redeployed() {
		return fmt.Sprintf("it waits as long as a reboot takes for machine %d, which may have its latest data", machine)
	}
	return fmt.Sprintf("replica %d waits for machine %d, which may have its data; bring it back, or retire it with --switched-off once it is off", replica, machine)
}
