package sim

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/api"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/scenario"
)

// decider is the operator whom a cluster waits for when it has lost its log and
// cannot know whether a required generation ran. No standard scenario needs one.
type decider struct {
	halted  map[row]uint64 // the desired generation, while status says so
	decided map[row]uint64
	ops     []scenario.Op
}

func (d *decider) note(status api.Status) {
	if key := (row{status.Cluster, status.App}); status.Halted {
		d.halted[key] = status.Desired.Generation
	} else {
		delete(d.halted, key)
	}
}

// decide deploys version 0 with --abandon to one halted row.
func (r *run) decide(operators *play.Operators) {
	d := &r.decider
	for _, key := range slices.SortedFunc(maps.Keys(d.halted), func(a, b row) int {
		return cmp.Or(cmp.Compare(a.cluster, b.cluster), cmp.Compare(a.app, b.app))
	}) {
		if d.decided[key] == d.halted[key] {
			continue
		}
		d.decided[key] = d.halted[key]
		op := scenario.Op{
			Line: len(r.scenario.Ops) + len(d.ops) + 1, At: r.now(), Operator: "on-call",
			Kind: scenario.Deploy, App: key.app, Clusters: []string{key.cluster}, Abandon: true,
		}
		d.ops = append(d.ops, op)
		operators.Play([]scenario.Op{op})
		return
	}
}
