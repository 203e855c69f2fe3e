package agent

import (
	"time"

	"lodestar/internal/cluster/agent/mask"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// Instance is one start of an app's command, or of its hook.
type Instance struct {
	// ID is unique on the machine, and fit for a file name.
	ID         string     `cbor:"1,keyasint"`
	App        string     `cbor:"2,keyasint"`
	Generation uint64     `cbor:"3,keyasint"`
	Release    digest.Sum `cbor:"4,keyasint"`
	Spec       spec.App   `cbor:"5,keyasint"`
	// Hook runs Spec.Hooks.BeforeRollout in place of Spec.Command, unchecked.
	Hook bool `cbor:"6,keyasint,omitempty"`
	// Restore goes with Hook, and runs Spec.Restore.Command instead.
	Restore bool `cbor:"400,keyasint,omitempty"`
	// Env is the whole environment but PORT, LODESTAR_DATA and
	// LODESTAR_SERVICES, which the runtime adds. It holds secrets.
	Env map[string]string `cbor:"7,keyasint,omitempty"`
	// Restart is the agent's own, and comes back with a survivor.
	Restart uint64 `cbor:"8,keyasint,omitempty"`
	// Devices are those that the agent has lent it, by kind. They come back with a survivor.
	Devices map[spec.Resource][]string `cbor:"430,keyasint,omitempty"`
	// Rollback is set if the permit said that the generation is one.
	Rollback bool `cbor:"-"`
	// Reverts is as in order.Permit.
	Reverts bool `cbor:"-"`
	// Abandon is set if the generation was submitted with --abandon.
	Abandon bool `cbor:"-"`
	// Good is set if its version is already the last good one.
	Good bool `cbor:"-"`
	// UndoesFailure is set until a rollback settles, if nothing has succeeded since its version did.
	UndoesFailure bool `cbor:"-"`
	// UndoesSince is as in order.Permit.
	UndoesSince uint64 `cbor:"-"`
	// Age is how long a survivor has run, in wall time.
	Age time.Duration `cbor:"-"`
	// Former has the secrets that the app has had of late, which it may have kept. They come back with a survivor, as Env does.
	Former []string `cbor:"480,keyasint,omitempty"`
	// Earlier hides those of the app's other instances on this machine.
	Earlier mask.Mask `cbor:"-"`
	// StartBy, unless it is 0, is the loop's Elapsed after which a runtime refuses to run the command.
	StartBy time.Duration `cbor:"-"`
	// CheckData, unless it is nil, fails if the app's data is no longer what the agent inspected. A runtime
	// that keeps data calls it, off the loop, once all directories are made, and refuses the start if it fails.
	CheckData func() error `cbor:"-"`
}

// Event is a change in an instance.
type Event struct {
	ID string
	// Healthy is the newest verdict. An instance is unhealthy until an event
	// says otherwise. One without a check is healthy once it has started.
	Healthy bool
	// Checked marks a check that has just passed, where each that passes is told.
	Checked bool
	// Ending is true in an event that says only that the command has ended, or lost its shim.
	// The processes that it left have their grace, so Exited may be long in coming.
	Ending bool
	// Exited is true in an instance's last event, once all its processes are gone.
	Exited bool
	// Problem says why it is unhealthy or has exited. It is empty for an exit
	// with status 0.
	Problem string
	// OutOfMemory marks an exit at the limit of its memory.
	OutOfMemory bool
	// Unlogged is the end of an exited instance's output, if a full disk kept that from its log.
	Unlogged string
	// Lost marks an exit whose status nobody saw.
	Lost bool
	// Refused marks the exit of an instance that never started, through a fault
	// of the machine such as a full disk, or a check that could not be made. It is
	// not held against the release.
	Refused bool
	// Took is how long ago a check that failed began, if its runtime is a RemoteChecker.
	Took time.Duration
	// Unpruned is what earlier versions left in Kubernetes, and a healthy instance cannot delete.
	Unpruned string
	// Overwritten names the fields that others had set in Kubernetes, and that the instance could not leave them.
	Overwritten string
	// Unrestarted names the workloads there whose strategy has kept some pods from a restart.
	Unrestarted string
	// Port is where the instance listens, if anywhere.
	Port int
}

// Runtime runs instances on one machine. Its methods are called on the agent's
// loop and return at once. Callbacks run on the loop, never inside the call.
type Runtime interface {
	// Watch registers the receiver of all events, and returns the instances
	// that outlived an earlier agent. Their health and exits follow as events.
	Watch(events func(Event)) (survivors []Instance)
	// Prepare lays out a release that the depot has, and checks every file,
	// so that Start is quick. The agent calls it before each Start.
	Prepare(app string, release digest.Sum, done func(error))
	// Start starts an instance. A failure to start is an exit.
	// What it prints goes through its Mask before it is stored.
	Start(instance Instance)
	// Stop ends an instance, by force if it lingers. An exit follows.
	Stop(id string)
	// Tail reads up to limit bytes from the end of what an app's latest
	// instance, or latest hook, printed, and counts the lines before them.
	Tail(app string, hook bool, limit int, done func(tail []byte, dropped int64))
	// Purge deletes the data and logs of an app that has no instance.
	Purge(app string, done func(error))
	// Retain lets the files of every other release be deleted.
	Retain(releases []digest.Sum)
}
