package sim

import (
	"fmt"

	"lodestar/internal/lab/score"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
)

// compareLedgers notes the first time that two ground replicas have made
// different ledgers of one log.
func (r *run) compareLedgers() {
	type place struct{ epoch, term, applied uint64 }
	digests := map[place]string{}
	var taken [lan.Replicas]string
	r.world.Each(lan.Replicas, func(index int) {
		if n := r.groundReplica(index); !r.ledgersDiffer && n.host.Reachable() && n.ground.Replica().Phase == replica.Running {
			taken[index] = n.ground.Digest()
		}
	})
	for index, digest := range taken {
		if digest == "" {
			continue
		}
		state := r.groundReplica(index).ground.Replica()
		at := place{state.Epoch, state.Term, state.Applied}
		if other, ok := digests[at]; ok && other != digest {
			text := fmt.Sprintf("at %v, ground replica %d has another ledger after entry %d", r.now(), index, at.applied)
			r.ledgersDiffer, r.findings = true, append(r.findings, score.Finding{Promise: score.Saved, Text: text})
		}
		digests[at] = digest
	}
}
