// Package process runs instances as Linux processes: a release's own programs,
// or whatever another Launcher starts.
//
// Each leads its own session and prints to a file, so it outlives the agent.
// Its record on disk lets the next agent adopt it.
package process

import (
	"context"
	"strings"
	"sync"

	"lodestar/internal/agent"
	"lodestar/internal/agent/shelf"
	"lodestar/internal/digest"
	"lodestar/internal/loop"
)

// Config is what the runtime is made of.
type Config struct {
	Loop loop.Loop
	// Dir is the runtime's own directory. It must not hold the node's keys.
	Dir string
	// User is the name or number of the user that apps run as. If it is empty,
	// that is nobody under a root agent, and otherwise the agent's own.
	User string
	// Install makes dir hold exactly a release's files, readable by a user. It
	// is called off the loop.
	Install func(release digest.Sum, dir string, uid, gid int) error
}

// Runtime is the process runtime.
type Runtime struct {
	*shelf.Shelf
	launcher  Launcher
	config    Config
	account   account
	survivors []*instance
	events    func(agent.Event)
	live      map[string]*instance

	closed  context.Context
	close   context.CancelFunc
	workers sync.WaitGroup
}

var _ agent.Runtime = (*Runtime)(nil)

// New opens the runtime's directory, and finds the instances still running.
func New(config Config) (_ *Runtime, err error) {
	r := &Runtime{config: config, live: map[string]*instance{}}
	install := func(id digest.Sum, dir string) error { return config.Install(id, dir, r.account.uid, r.account.gid) }
	if r.Shelf, err = shelf.Open(config.Loop, config.Dir, "", install); err != nil {
		return nil, err
	}
	r.closed, r.close = context.WithCancel(context.Background())
	if r.account, err = openAccount(r.closed, config.User, r.Path()); err == nil {
		r.launcher = native{r.account}
		r.survivors, err = r.findSurvivors()
	}
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

// Sibling returns a runtime that looks after what another launcher starts.
func (r *Runtime) Sibling(files *shelf.Shelf, launcher Launcher) (_ *Runtime, err error) {
	sibling := &Runtime{Shelf: files, launcher: launcher, config: r.config, live: map[string]*instance{}}
	sibling.closed, sibling.close = context.WithCancel(r.closed)
	sibling.survivors, err = sibling.findSurvivors()
	return sibling, err
}

// User is who apps run as. Both numbers are -1 if that is the agent's own user.
func (r *Runtime) User() (uid, gid int) { return r.account.uid, r.account.gid }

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
		survivors = append(survivors, survivor.Instance)
		r.supervise(survivor)
	}
	r.survivors = nil
	return survivors
}

// Start implements agent.Runtime.
func (r *Runtime) Start(started agent.Instance) {
	r.supervise(&instance{record: record{Instance: started}})
}

func (r *Runtime) supervise(in *instance) {
	in.runtime = r
	in.stopped, in.stop = context.WithCancel(context.Background())
	r.live[in.Instance.ID] = in
	r.workers.Go(in.run)
}

// emit hands an event to the agent, from any goroutine.
func (r *Runtime) emit(event agent.Event) {
	r.config.Loop.Post(func() {
		if event.Exited {
			delete(r.live, event.ID)
		}
		r.events(event)
	})
}

// Stop implements agent.Runtime.
func (r *Runtime) Stop(id string) {
	if in := r.live[id]; in != nil {
		in.stop()
	}
}

// Publish is an agent.Config.Publish. It writes a host:port on each line.
func (r *Runtime) Publish(app string, addresses []string) {
	var text strings.Builder
	for _, address := range addresses {
		text.WriteString(address + "\n")
	}
	r.Warn("cannot publish addresses", r.Replace(r.Path("services", app), []byte(text.String()), 0o644))
}
