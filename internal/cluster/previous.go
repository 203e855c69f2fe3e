package cluster

import (
	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/spec"
)

// HasGoodUpgrade reads a stopped controller's KV. After a loss, that is what the ground has answered.
func HasGoodUpgrade(kv disk.Reader) bool {
	stored, _ := replica.Peek(kv, appsTag, appPrefix+spec.SelfApp)
	r, _ := order.Decode[app.Record](stored) // the controller says why it cannot be read
	return r.Good != nil || r.Floor.Good != nil && r.Floor.Good.Generation > r.Removed
}
