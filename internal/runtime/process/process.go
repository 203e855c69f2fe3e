// Package process runs instances as Linux processes: a release's own programs,
// or whatever another Launcher starts.
//
// Each runs under a shim, and so outlives the agent.
// Its record on disk lets the next agent adopt it.
// It owns users, ports and directories. What runs, and when, is the agent's to say.
package process

import (
	"context"
	"sync"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/agent/appdir"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/procs"
	"lodestar/internal/protocol/spec"
)

// Config is what the runtime is made of.
type Config struct {
	Loop loop.Loop
	// Dir is the runtime's own directory. It must not hold the node's keys.
	Dir string
	// User is the name or number of a user that all apps run as. If it is empty, a
	// root agent gives each app its own, and any other agent runs them as itself.
	User string
	// Hidden are the files and directories that apps must not read, even as the agent's own user.
	Hidden []string
	// Install makes dir hold exactly a release's files, readable by a user. It
	// is called off the loop.
	Install func(release digest.Sum, dir string, uid, gid int) error
	// Copier, if set, makes the spare trees for Derive.
	Copier appdir.Copier
	// Derive, if set, makes a dir that Install will find right, in which the files that kept
	// has too keep their times. It may use up spare. It is called off the loop, and only for a user who cannot write to those.
	Derive func(id digest.Sum, dir string, kept, spare release.Laid, uid, gid int) error
	// Share is Install for files that anyone may read and nobody may write. keptDir, if there is one, is as for Derive.
	Share func(release digest.Sum, dir string, kept digest.Sum, keptDir string) error
	// Read lets use read a release in place, perhaps more than once. It is called off the loop.
	Read func(release digest.Sum, use func(filetree.Tree) error) error
	// Admit, if set, allows a release so many bytes of the disk until end is called. It is called off the loop.
	Admit func(release digest.Sum, bytes int64) (end func(), err error)
	// CPUQuotas limits a process by a control group, where the agent can make one, and not by binding it to cores.
	CPUQuotas bool
}

// Runtime is the process runtime.
type Runtime struct {
	// FollowAddresses, if it is set, is called off the loop after each Publish.
	FollowAddresses func() error
	*appdir.Tree
	// used has the Files that apps use. Siblings share it.
	used      *appdir.Tree
	launcher  Launcher
	config    Config
	common    account
	ports     func() portRange
	survivors []*instance
	events    func(agent.Event)
	live      map[string]*instance
	// dataLocks has a *sync.Mutex for each app.
	dataLocks sync.Map

	closed  context.Context
	close   context.CancelFunc
	workers sync.WaitGroup
}

var _ agent.Runtime = (*Runtime)(nil)

// New opens the runtime's directory, and finds the instances still running.
func New(config Config) (*Runtime, error) {
	launcher, err := openNative(config)
	if err != nil {
		return nil, err
	}
	r := &Runtime{Tree: launcher.Tree, used: launcher.Tree, launcher: launcher, config: config, common: launcher.accounts.common, ports: outsideEphemeral, live: map[string]*instance{}}
	r.Sweep(r.Own("run"), r.cleanRun)
	if r.survivors, err = r.findSurvivors(); err != nil {
		return nil, err
	}
	r.closed, r.close = context.WithCancel(context.Background())
	return r, nil
}

// Sibling returns a runtime that looks after what another launcher starts.
func (r *Runtime) Sibling(files *appdir.Tree, launcher Launcher) (_ *Runtime, err error) {
	sibling := &Runtime{Tree: files, used: r.used, launcher: launcher, config: r.config, ports: r.ports, live: map[string]*instance{}}
	sibling.closed, sibling.close = context.WithCancel(r.closed)
	sibling.Sweep(sibling.Own("run"), sibling.cleanRun)
	sibling.survivors, err = sibling.findSurvivors()
	return sibling, err
}

func (r *Runtime) cleanRun(id string) error { return release.Remove(r.Own("run", id)) }

// User is who apps run as if they have no user of their own. Both numbers are -1 if that is the agent's own user.
func (r *Runtime) User() (uid, gid int) { return r.common.uid, r.common.gid }

// Close stops watching the instances, which go on running.
func (r *Runtime) Close() {
	r.close()
	r.workers.Wait()
}

// Watch implements agent.Runtime.
func (r *Runtime) Watch(events func(agent.Event)) []agent.Instance {
	r.events = events
	var survivors []agent.Instance
	for _, survivor := range r.survivors {
		if shim, ok := procs.Find(survivor.Shim); ok && birth(survivor.Shim) == survivor.ShimBirth {
			survivor.Instance.Age = shim.Age()
		}
		survivors = append(survivors, survivor.Instance)
		r.AdoptLog(survivor.Instance.App, survivor.Instance.Hook)
		r.supervise(survivor)
	}
	r.survivors = nil
	return survivors
}

// Start implements agent.Runtime.
func (r *Runtime) Start(started agent.Instance) {
	in := &instance{record: record{Instance: started, OwnCopy: true, OwnUser: true}}
	// A hook must not take the data from an instance that runs as the common user.
	for _, other := range r.live {
		in.OwnUser = in.OwnUser && (other.OwnUser || other.Instance.App != started.App || !started.Hook)
		// A container's image may name another user, which no controller can see.
		isPredecessor := other.Instance.App == started.App && !other.Instance.Hook && other.stopped.Err() == nil
		in.joinsServer = in.joinsServer || isPredecessor
		if isPredecessor && !started.Hook && started.Spec.Runtime == spec.Container {
			in.Beside = other.Instance.ID
		}
	}
	r.chooseLog(in)
	r.supervise(in)
}

func (r *Runtime) supervise(in *instance) {
	in.runtime = r
	in.stopped, in.stop = context.WithCancel(context.Background())
	in.cores = r.coresFor(in)
	r.live[in.Instance.ID] = in
	in.endUse = in.use()
	r.workers.Go(in.run)
}

// AfterStart implements agent.SlowStarter.
func (r *Runtime) AfterStart(id string, done func()) { r.live[id].afterStart = done }

// Precheck implements agent.Prechecker.
func (r *Runtime) Precheck(app string, release digest.Sum) {
	if !r.IsSealed(r.ReleaseFor(app, release)) {
		r.Prepare(app, release, func(error) {}) // the check before the start meets any error again
	}
}

// emit hands an event to the agent, from any goroutine.
func (r *Runtime) emit(event agent.Event) {
	r.config.Loop.Post(func() {
		if event.Exited {
			defer r.showLastWords(event.ID)()
			delete(r.live, event.ID)
		} else if in := r.live[event.ID]; in != nil {
			in.healthy = event.Healthy
		}
		r.events(event)
	})
}

// Stop implements agent.Runtime.
func (r *Runtime) Stop(id string) {
	if in := r.live[id]; in != nil && in.stopped.Err() == nil {
		in.stoppedWell.Store(in.healthy)
		in.stop()
	}
}
