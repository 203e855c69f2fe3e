package sim

import (
	"bytes"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
)

// Restore is the loss of all three ground disks, and an administrator's
// recovery from a backup. Reports, epochs and plans are forgotten.
type Restore struct {
	Backup time.Duration // when the first backup is taken
	Age    time.Duration // of the backup, when the disks are lost
	Outage time.Duration
	// Loses is how many attempts to submit may come after the backup, and be lost.
	Loses int `json:",omitempty"`
}

type restoreStage int

const (
	idle restoreStage = iota
	backingUp
	loading
	vouching
)

// restorer is how far a Restore has come.
type restorer struct {
	stage    restoreStage
	state    []byte
	releases []digest.Sum
	// The ground forgets what came between these.
	taken, lost time.Duration
}

func (r *run) scheduleRestore(restore *Restore) {
	if restore != nil {
		r.restorer.stage = backingUp
		r.world.At(restore.Backup, func() { r.backUp(*restore) })
	}
}

// backUp tries again, and for a younger backup, if this one fails or is overtaken.
func (r *run) backUp(restore Restore) {
	var state bytes.Buffer
	var releases []digest.Sum
	taken, submissions, asked := false, r.history.submissions, r.now()
	if n := r.anyReplica(); n != nil && n.ground.Health().Healthy && !r.awaitsAnswer() {
		n.ground.Backup(administrator, &state, func(held media.Label, err error) {
			releases, taken = held.Releases, err == nil && n.ground.Health().Healthy
		})
	}
	r.world.After(restore.Age, func() {
		if !taken || r.history.submissions > submissions+restore.Loses || r.awaitsAnswer() {
			restore.Age = max(stride, restore.Age*3/4)
			r.backUp(restore)
			return
		}
		r.log.Add(record.Event{Kind: record.Backup, T: record.Seconds(asked)})
		r.restorer = restorer{loading, state.Bytes(), releases, asked, r.now()}
		var wipes []scenario.Fault
		for index := range lan.Replicas {
			wipes = append(wipes, scenario.Fault{At: r.now(), Kind: scenario.Wipe, Target: scenario.Target{Role: scenario.Ground, Index: index}, For: restore.Outage})
		}
		r.inflict(wipes)
	})
}

// loadBackup restores the first replica as it boots, and again at its next boot
// if it dies meanwhile.
func (r *run) loadBackup(n *node, p *world.Process, index int) {
	if r.restorer.stage != loading || index != 0 {
		return
	}
	err := replica.Restore(p.KV(), bytes.NewReader(r.restorer.state)) // refused if the last try got that far
	r.world.Logger("lab").Info("restoring", "error", err)
	var load func()
	load = func() {
		n.depot.Import(r.restorer.releases, func(err error) {
			if err != nil { // the disk is full
				p.After(stride, load)
				return
			}
			p.KV().Sync(func() { r.restorer.stage = vouching })
		})
	}
	load()
}

// awaitsVouchAfterRestore ends the restore once the ground has a leader again,
// by applying the plan that it may have forgotten.
func (r *run) awaitsVouchAfterRestore() bool {
	if first := r.groundReplica(0); r.restorer.stage == vouching && first.host.Reachable() && first.ground.Health().Healthy {
		r.restorer.stage = idle
		if r.plans.wanted != nil {
			r.applyPlan(r.plans.wanted)
		}
	}
	return r.restorer.stage == vouching
}

// awaitsAnswer reports whether an op or a command may be saved under a number that its operator does not know yet.
func (r *run) awaitsAnswer() bool {
	return len(r.history.called) > 0 || r.commanded && len(r.commander.queue) > 0
}
