package homes

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

// GiveUpForRestore is Discard for a home that has lost a replica's data and its tags too, as with a new disk, if there is
// a copy to load. Where the tags are left, the data is more likely on a disk that is not mounted, so a person still decides.
// So they do if the data was on more disks of its own than are mounted now.
func (v View) GiveUpForRestore() (next known.Homes, loss message.Loss, found bool) {
	// If the target fails, the last good version must not start empty.
	if v.Target == nil || !v.Target.Spec.RestoresUnasked() || v.Good != nil && !v.Good.Spec.RestoresUnasked() {
		return next, loss, false
	}
	for replica, home := range v.homesOf(v.Target) {
		if m := v.machine(home); v.doubtAtHome(replica) != message.DataMissing || m.DataSince != 0 || v.lacksDisks(m) {
			continue
		}
		kept := v.Copy(v.Target, home)
		if loads := kept.Sure && kept.Exists(); !loads && kept.Doubt == 0 { // with a Doubt, the person is asked only about that
			break
		}
		next = v.Moved(v.homes())
		next.Written[replica] = 0
		text := fmt.Sprintf("machine %d has lost the data of replica %d, which is restored from %s as of %s",
			home, replica, v.Target.Spec.Restore.From, time.Unix(kept.Taken, 0).UTC().Format(time.RFC3339))
		if kept.Doubt != 0 {
			text = fmt.Sprintf("machine %d has lost the data of replica %d", home, replica)
		}
		return next, message.Loss{Kind: message.LostData, App: v.App, Text: text, Occasion: next.Revision}, true
	}
	return next, loss, false
}

// copyToLoad is zero unless a version's next start on a machine would need a restore.
func (v View) copyToLoad(version *order.Version, machine int) order.Copy {
	m := v.machine(machine)
	empty := m.inService() && !m.HasData() && m.Doubt == 0
	if !empty || !stateful(version) || version.Spec.Restore.IsZero() {
		return order.Copy{}
	}
	return v.Copy(version, machine)
}

// waive lets a machine's restore go on, if that waits for a person, and so every other that waits now.
func (v View) waive(machine int) (next known.Homes, waits bool) {
	version := cmp.Or(v.Target, v.Good)
	waiting := slices.DeleteFunc(slices.Clone(v.homes()), func(home int) bool { return !v.copyToLoad(version, home).AwaitsPerson() || v.InDoubt(home) })
	if !slices.Contains(waiting, machine) {
		return next, false
	}
	from := version.Spec.Restore.From
	kept, before := v.Copy(version, machine), v.Value.Homes.Waiver.For(machine, from)
	next = v.Moved(v.homes())
	next.Waiver = known.Waiver{Machines: waiting, From: from, Doubted: cmp.Or(kept.Doubted, before.Doubted), Absence: cmp.Or(kept.Absence, before.Absence)}
	return next, true
}

// Unwaived returns the homes without the waiver of those that have data by now, and reports whether that is news. It
// also drops that of an absence which has ended: the same computer may go again, and take a newer file with it.
func (v View) Unwaived(absenceEnded bool) (next known.Homes, changed bool) {
	next, before := v.Moved(v.homes()), v.Value.Homes.Waiver
	next.Waiver = before.Without(func(machine int) bool { return v.machine(machine).HasData() })
	if absenceEnded {
		next.Waiver.Absence = 0
	}
	return next, len(next.Waiver.Machines) < len(before.Machines) || next.Waiver.Absence != before.Absence
}

func (v View) lacksDisks(m Machine) bool { return v.Value.OwnDisks() > max(0, m.Disks-1) }

// ownDisks is what Homes.Disks should be. It falls only once every replica has been seen with fewer.
func (v View) ownDisks() (most int) {
	if len(v.homes()) == 0 {
		return v.Value.OwnDisks()
	}
	for replica, home := range v.homes() {
		if m := v.machine(home); v.intact(replica) && m.Disks > 0 {
			most = max(most, m.Disks-1)
		} else {
			most = max(most, v.Value.OwnDisks())
		}
	}
	return most
}

// dataMayOutlive reports whether a version's restore could replace data that has outlived its machine's own disk.
func (v View) dataMayOutlive(version *order.Version) bool {
	return stateful(version) && !version.Spec.Restore.IsZero() && (!version.Spec.RestoresUnasked() || v.Value.OwnDisks() > 0)
}

// houseInDoubt gives each replica that a search has not found a home at which its data counts as missing, if that data
// may be on a volume or a disk that is not mounted. As a new replica it would be restored unasked. ok is false if no machine is free.
func (v View) houseInDoubt(found known.Homes) (next known.Homes, ok bool) {
	version := cmp.Or(v.Target, v.Good)
	if !v.dataMayOutlive(version) && !v.dataMayOutlive(v.Good) || v.neverRan() || v.wereGivenUp(found, version) {
		return found, true
	}
	next = found
	for replica := range replicasOf(version) {
		if next.Of(replica) != known.NoHome {
			continue
		}
		free := slices.DeleteFunc(v.Rank(version), func(index int) bool { return slices.Contains(next.Machines, index) || v.Machines[index].HasData() })
		if len(free) == 0 {
			return found, false
		}
		likeliest := max(0, slices.IndexFunc(free, func(index int) bool { return !v.keptDisk(v.Machines[index]) }))
		next = next.Moved(with(next.Machines, replica, free[likeliest]))
		next.Written[replica] = max(1, v.newest())
	}
	return next, true
}

// wereGivenUp reports whether each replica that a search has not found can have been on a machine that a person has retired since.
func (v View) wereGivenUp(found known.Homes, version *order.Version) bool {
	retired := len(v.where(func(index int, m Machine) bool {
		return m.Retired && !v.Value.Floor.Vacated.Has(index) && (!m.Heard || m.HasData())
	}))
	for replica := range replicasOf(version) {
		if found.Of(replica) == known.NoHome {
			retired--
		}
	}
	return retired >= 0
}
