package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// editor applies one fleet file with a token alone, and checks what the ground makes of it. Its steps are repeated until they are answered.
type editor struct {
	run   *run
	fleet spec.Fleet
	id    string
	step  int
	// vouched is the run's count when the file was last sent.
	vouched int
}

// The steps of an editor.
const (
	addingAKey = iota
	applying
	comparing
	edited
)

// playEdit gives a cluster a label that selects nothing, and then calls next.
func playEdit(r *run, fleet spec.Fleet, rotation Rotation, id string, next func()) {
	cluster := &fleet.Clusters[slices.IndexFunc(fleet.Clusters, func(c spec.Cluster) bool { return c.Name == rotation.Edits })]
	labels := map[string]string{}
	maps.Copy(labels, cluster.Labels)
	labels["edit"], cluster.Labels = id, labels
	e := &editor{run: r, fleet: fleet, id: id}
	var attempt func()
	attempt = func() {
		if e.step == edited {
			next()
			return
		}
		r.world.After(stride, attempt)
		if n := r.anyReplica(); n != nil {
			step := e.step
			n.ground.ApplyFleet(administrator, e.request(), func(amendment api.Amendment, err error) {
				if step == e.step && (err == nil || api.KindOf(err) != api.Unavailable) {
					e.answered(amendment, err)
				}
			})
		}
	}
	r.world.At(rotation.At, attempt)
}

func (e *editor) request() api.NewFleet {
	fleet := e.fleet
	switch e.step {
	case addingAKey:
		fleet.Clusters = append(slices.Clip(fleet.Clusters), spec.Cluster{Site: spec.Site{Name: "intruder", Node: 1 << 30}, Machines: 1, Quota: 1})
		// A file would add it with no key. This is a directory that the root has not signed.
		return api.NewFleet{Fleet: fleet, Members: wire.Encode(e.run.authority.Members(fleet)), RevokeKey: slices.Sorted(maps.Keys(fleet.Nodes()))}
	case comparing:
		return api.NewFleet{Fleet: fleet, Members: wire.Encode(e.run.authority.Members(fleet)), DryRun: true}
	}
	e.vouched = e.run.vouchings
	return api.NewFleet{Fleet: fleet, Members: wire.Encode(message.MembersOf(fleet)), KeepKeys: true, RequestID: fmt.Sprint(e.id, "-", e.step, "-", e.vouched)}
}

func (e *editor) answered(amendment api.Amendment, err error) {
	e.run.world.Logger("lab").Info("applying a fleet file", "step", e.step, "changes", amendment.Changes, "error", err)
	if e.run.upgrades.stolen { // that ground pretends to another policy than its charter's, and so finds it changed by any fleet
		amendment.Changes = slices.DeleteFunc(slices.Clone(amendment.Changes), func(change string) bool { return strings.HasPrefix(change, "signed: ") })
	}
	lostAKey := e.run.vouched && e.run.spareKeys > 0 && api.KindOf(err) == api.Forbidden
	switch {
	case e.step == addingAKey && api.KindOf(err) != api.Forbidden:
		panic(fmt.Sprintf("a new site's key, on a token alone, was answered with %v, %v", amendment.Changes, err))
	case e.step == applying && lostAKey: // only the directory can bring that back
		e.step = edited
	case e.step == applying && err != nil:
		panic(fmt.Sprintf("a fleet file was refused: %v", err))
	case e.step == comparing && e.vouched != e.run.vouchings: // the ground may have forgotten it
		e.step = applying
	case e.step == comparing && (err != nil || len(amendment.Changes) > 0):
		panic(fmt.Sprintf("after a fleet file, the directory of the same fleet differs: %v, %v", amendment.Changes, err))
	default:
		e.step++
	}
}
