package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/message"
)

// decider is the operator whom a cluster waits for when it has lost its log and
// cannot know whether a required generation ran. No standard scenario needs one.
type decider struct {
	halted  map[row]uint64 // the desired generation, while status says so
	decided map[row]uint64
	ops     []scenario.Op
	// skipped has the generations whose waves a newer one has halted.
	skipped map[row]uint64
}

func (d *decider) note(status api.Status) {
	delete(d.skipped, row{status.Cluster, status.App})
	if status.Halted && status.Wait.Kind == api.WaitCanarySuperseded {
		d.skipped[row{status.Cluster, status.App}] = status.Desired.Generation
	}
	if key := (row{status.Cluster, status.App}); status.Halted && status.Wait.Is(message.ForDecision) {
		d.halted[key] = status.Desired.Generation
	} else {
		delete(d.halted, key)
	}
}

// decide deploys version 0 with --abandon to one halted row.
func (r *run) decide(operators *play.Operators) {
	d := &r.decider
	r.promote()
	for _, key := range sortedRows(d.halted) {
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

func sortedRows(rows map[row]uint64) []row {
	return slices.SortedFunc(maps.Keys(rows), func(a, b row) int { return cmp.Or(cmp.Compare(a.cluster, b.cluster), cmp.Compare(a.app, b.app)) })
}

// promote opens the wave of a row that this operator's own decision has halted, by superseding its canary.
func (r *run) promote() {
	for _, key := range sortedRows(r.decider.skipped) {
		var waves [][]string
		for _, op := range r.scenario.Ops {
			if op.App == key.app && slices.Contains(op.Clusters, key.cluster) {
				waves = op.Waves
			}
		}
		wave := slices.IndexFunc(append(slices.Clip(waves), []string{key.cluster}), func(wave []string) bool { return slices.Contains(wave, key.cluster) })
		if n := r.anyReplica(); n != nil && slices.ContainsFunc(r.decider.ops, func(op scenario.Op) bool { return op.App == key.app }) {
			r.history.submissions++
			order := api.Steering{Verb: api.NextWave, App: key.app, Generation: r.decider.skipped[key], Wave: wave + 1, RequestID: fmt.Sprint("promote-", key, r.now())}
			n.ground.Steer(administrator, order, func(_ api.Saved, err error) {
				r.world.Logger("lab").Info("promoting", "app", key.app, "wave", order.Wave, "error", err)
			})
		}
	}
}
