package ledger

import (
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// keepInForce is how many of a box's newest files the ground must keep, or 0 for all.
//
// A label alone cannot say. Its crate may have waited while `keep` was raised, or have been packed
// after the hook of a generation that then failed. So the label counts together with the box's last
// generation that has succeeded for good, and with each later one that has not failed. The one that keeps most wins.
// If a restore may have lost one of those, all are kept.
func (l *Ledger) keepInForce(cluster string, label message.Crate) int {
	keep, pair := label.Terms.Keep, l.Pair(cluster, label.Box.App)
	if pair == nil && l.Suspension().Epoch != 0 {
		return 0
	} else if pair == nil || keep == 0 {
		return keep
	}
	lost := l.Missed(pair)
	if l.MayLack(pair.site) {
		lost = l.meta.RestoreBoundary
	}
	for step, mayBeLeft := range (choice{ledger: l, pair: pair}).steps() {
		if step.Outcome.State == message.Failed {
			continue
		}
		terms, named := l.Intent(pair, step).Spec.Outbox[label.Box.Name]
		if named && terms.Keep == 0 {
			return 0
		}
		keep = max(keep, terms.Keep)
		passed := step.ran() && !step.Outcome.OnProbation && (len(step.Ties.Group) == 0 || !isUndecided(l, pair, step))
		if named && passed && !mayBeLeft {
			if step.Generation <= lost {
				return 0
			}
			return keep
		}
	}
	if lost != 0 || l.Suspension().Epoch != 0 { // the backup may be older than the app, whose lost generation still runs
		return 0
	}
	return keep
}

// NeedsIDs reports whether a crate is to be recorded with its IDs. Its label alone cannot say: an agent
// that has lost its state packs its folder's files again, and with no `keep` until the app next starts.
func (l *Ledger) NeedsIDs(cluster string, label message.Crate) bool {
	if pair := l.Pair(cluster, label.Box.App); pair != nil && label.Terms.Keep == 0 {
		for step, mayBeLeft := range (choice{ledger: l, pair: pair}).steps() {
			terms, named := l.Intent(pair, step).Spec.Outbox[label.Box.Name]
			if terms.Keep > 0 || named && step.ran() && !mayBeLeft {
				return terms.Keep > 0
			}
		}
	}
	return label.Terms.Keep > 0
}

// trim deletes each crate that has `keep` files in crates which both came after it and are ordered after it.
// Either order alone could delete the newest: a crate may overtake another, and a cluster
// that has lost its disks orders its crates by a clock that may be wrong.
func (u *update) trim(box *Box) {
	if box.Files <= box.Last.Label.Terms.Keep {
		return
	}
	keep := u.keepInForce(box.Cluster, box.Last.Label)
	if keep <= 0 {
		return
	}
	var going []Crate
	crates, later := slices.Collect(u.Crates(box.Cluster, box.Name(), 0)), box.Files
	for at, crate := range crates {
		later -= crate.Label.Files
		if later < keep {
			break
		}
		if hasNewer(crates[at+1:], crate.Label, keep) {
			going = append(going, crate)
		}
	}
	u.dropCrates(box, going)
}

// hasNewer reports whether some crates have so many files that are surely newer than all of another's.
// A file that is in two of them, as after its machine's disk was put back, counts once.
func hasNewer(crates []Crate, than message.Crate, wanted int) bool {
	ids, unnamed := map[digest.Short]bool{}, 0
	for _, crate := range crates {
		if crate.Label.Order <= than.Order {
			continue
		}
		newer := crate.Label.Files
		if crate.Label.Span > 0 && crate.Label.Order-crate.Label.Span <= than.Order {
			newer = 1
		}
		if len(crate.IDs) < newer {
			unnamed += newer
		} else {
			for _, id := range crate.IDs[:newer] {
				ids[id] = true
			}
		}
		if len(ids)+unnamed >= wanted {
			return true
		}
	}
	return false
}
