package known

import (
	"slices"

	"lodestar/internal/cluster/order"
)

// Ran is a version that a generation has run on the cluster.
type Ran struct {
	Generation uint64 `cbor:"1,keyasint"`
	// Origin is the deploy that brought the version.
	Origin  uint64         `cbor:"2,keyasint"`
	Version *order.Version `cbor:"3,keyasint"`
	// Settled is set if the version came to run on all its replicas.
	Settled bool `cbor:"4,keyasint,omitempty"`
}

// Replaced lists, newest first, versions that a later generation replaced before they had become
// good: in their rollout, on probation, or before any run of their scheduled job had succeeded.
type Replaced []Ran

// Serving is the version that the instances had settled on since a generation was proven, or nil.
func (list Replaced) Serving(proven uint64) *order.Version {
	at := slices.IndexFunc(list, func(ran Ran) bool { return ran.Settled })
	if at < 0 || list[at].Generation <= proven {
		return nil
	}
	return list[at].Version
}

// With is the list with each version changed. It is the same list if none has.
func (list Replaced) With(change func(Ran) *order.Version) Replaced {
	for at, ran := range list {
		if version := change(ran); version != ran.Version {
			list = slices.Clone(list)
			list[at].Version = version
		}
	}
	return list
}

// Restarted is the list as a request to restart the app has left it.
func (list Replaced) Restarted(request uint64) Replaced {
	return list.With(func(ran Ran) *order.Version { return App{Restart: request}.Restarted(ran.Version) })
}
