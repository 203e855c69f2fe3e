package cli

import (
	"cmp"

	"lodestar/api"
)

// unready notes the targets whose own secrets or artifact cannot be read. A deploy that may be a repeat goes on without them,
// since they may have gained the label after it was saved. The ground refuses it otherwise. A nil one leaves out none.
type unready struct {
	clusters map[string]bool
	first    error
}

// leavesOut reports whether a deploy goes on without a cluster, for some cause.
func (u *unready) leavesOut(cluster string, cause error) bool {
	if u != nil {
		u.clusters[cluster], u.first = true, cmp.Or(u.first, cause)
	}
	return u != nil
}

func (u *unready) has(cluster api.Cluster) bool { return u != nil && u.clusters[cluster.Name] }

// explain gives the cause in place of the refusal that follows from it.
func (u *unready) explain(refusal error) error {
	if kind := api.KindOf(refusal); u != nil && u.first != nil && (kind == api.Conflict || kind == api.Invalid) {
		return u.first
	}
	return refusal
}
