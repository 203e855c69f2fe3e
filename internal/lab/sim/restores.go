package sim

import (
	"slices"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/spec"
)

// RestoreBox is the Outbox from which commanded apps are restored.
const RestoreBox = "copies"

const restoreTime = 20 * time.Second

var _ agent.Restorer = (*runtime)(nil)

// RestoreFile implements agent.Restorer. The model has only the file's name.
func (*runtime) RestoreFile(string) string { return "" }

// DropRestoreFile implements agent.Restorer.
func (*runtime) DropRestoreFile(string) {}

// ProvideBox implements agent.Restorer.
func (*runtime) ProvideBox(string, string) {}

func (r *runtime) startRestore(in *instance) {
	c := r.run.commander
	in.load = &usage.Load{Cluster: r.cluster, App: in.App, Machine: r.machine, File: in.Env[spec.RestoreNameVariable], From: c.now(), Done: usage.Never}
	in.load.Data, in.load.Found = r.useDirectory(in.App)
	c.Loads = append(c.Loads, in.load)
}

func (r *runtime) followRestore(in *instance) {
	// The model writes through the agent's process. A real command's writes do not die with that.
	if _, found := r.directory(in.App); in.adopted && !found && r.run.commander.Unsynced[in.load.Data] {
		r.writeDirectory(in.App, in.load.Data)
	}
	in.next = r.process.After(restoreTime, func() {
		r.data().Sync(func() {
			if !in.stopping && slices.Contains(r.instances, in) {
				in.load.Done, in.adopted = r.run.now(), false // its shim keeps the outcome for a new agent
				r.exit(in, "")
			}
		})
	})
}
