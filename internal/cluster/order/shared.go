package order

import (
	"reflect"
	"sync/atomic"
	"weak"
)

// recentVersions has one for each remainder of an ID. It keeps none alive.
var recentVersions [1 << 12]atomic.Pointer[weak.Pointer[Version]]

// Shared returns an equal version that is in use already, or else v. Each message and record is
// decoded with copies of its own, which would be most of what a node keeps for an app.
func (v *Version) Shared() *Version {
	if v == nil {
		return nil
	}
	slot := &recentVersions[uint64(v.ID)%uint64(len(recentVersions))]
	if recent := slot.Load(); recent != nil {
		if known := recent.Value(); reflect.DeepEqual(known, v) {
			return known
		}
	}
	slot.Store(new(weak.Make(v)))
	return v
}
