package agent

import (
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
)

const firstEpochKey = "agent/first-epoch"

// firstEpoch is that of the first leader that greeted this disk, or 0 if none has. A machine whose
// disk is older than a loss of the keepers still has whatever it was given before that.
func (a *Agent) firstEpoch() uint64 {
	if stored, ok := a.config.KV.Get(firstEpochKey); ok {
		epoch, _ := order.Decode[uint64](stored)
		return epoch
	}
	if a.fence.Epoch != 0 {
		var batch disk.Batch
		batch.Set(firstEpochKey, order.Encode(a.fence.Epoch))
		a.config.KV.Write(&batch) // if a power cut loses this, the disk only seems younger
	}
	return a.fence.Epoch
}
