// Package process runs instances as plain Linux processes.
//
// Each leads its own session and prints to a file, so it outlives the agent.
// Its record on disk lets the next agent adopt it.
//
//	DIR/releases/ID     a release's files, which apps only read
//	DIR/data/APP        LODESTAR_DATA
//	DIR/services/APP    an app's addresses, in LODESTAR_SERVICES
//	DIR/logs/APP/       instance.log and hook.log
//	DIR/instances/ID    a live instance's record
package process

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"lodestar/internal/agent"
	"lodestar/internal/agent/applog"
	"lodestar/internal/digest"
	"lodestar/internal/loop"
	"lodestar/internal/release"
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
	config    Config
	account   account
	survivors []*instance
	events    func(agent.Event)
	live      map[string]*instance
	// preparing holds those who wait for each install under way.
	preparing map[digest.Sum][]func(error)

	closed  context.Context
	close   context.CancelFunc
	workers sync.WaitGroup
}

var _ agent.Runtime = (*Runtime)(nil)

// New opens the runtime's directory, and finds the instances still running.
func New(config Config) (*Runtime, error) {
	var err error
	if config.Dir, err = makeDirs(config.Dir); err != nil {
		return nil, err
	}
	r := &Runtime{config: config, live: map[string]*instance{}, preparing: map[digest.Sum][]func(error){}}
	r.closed, r.close = context.WithCancel(context.Background())
	if r.account, err = openAccount(r.closed, config.User, config.Dir); err == nil {
		r.survivors, err = r.findSurvivors()
	}
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func makeDirs(dir string) (resolved string, err error) {
	modes := map[string]os.FileMode{
		".": 0o711, "releases": 0o711, "data": 0o711, "services": 0o755,
		"logs": 0o700, "instances": 0o700, "trash": 0o700,
	}
	for name, mode := range modes {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(path, 0o711), os.Chmod(path, mode)); err != nil {
			return "", err
		}
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(dir)
}

// Close stops watching the instances, which go on running.
func (r *Runtime) Close() {
	r.close()
	r.workers.Wait()
}

func (r *Runtime) path(parts ...string) string {
	return filepath.Join(append([]string{r.config.Dir}, parts...)...)
}

func (r *Runtime) logPath(app string, hook bool) string {
	if hook {
		return r.path("logs", app, "hook.log")
	}
	return r.path("logs", app, "instance.log")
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

// Prepare implements agent.Runtime.
func (r *Runtime) Prepare(id digest.Sum, done func(error)) {
	if r.preparing[id] = append(r.preparing[id], done); len(r.preparing[id]) > 1 {
		return
	}
	var err error
	r.config.Loop.Go(func() {
		err = r.config.Install(id, r.path("releases", id.String()), r.account.uid, r.account.gid)
	}, func() {
		waiting := r.preparing[id]
		delete(r.preparing, id)
		for _, done := range waiting {
			done(err)
		}
	})
}

// Tail implements agent.Runtime.
func (r *Runtime) Tail(app string, hook bool, limit int, done func(tail []byte, dropped int64)) {
	var tail []byte
	var dropped int64
	r.config.Loop.Go(func() {
		var err error
		tail, dropped, err = applog.Tail(r.logPath(app, hook), limit)
		r.warn("cannot read a log", err)
	}, func() { done(tail, dropped) })
}

// Purge implements agent.Runtime.
func (r *Runtime) Purge(app string, done func(error)) {
	var err error
	r.config.Loop.Go(func() {
		err = errors.Join(os.RemoveAll(r.path("data", app)), os.RemoveAll(r.path("logs", app)))
	}, func() { done(err) })
}

// Retain implements agent.Runtime. A release moves to the trash on the loop,
// so that no install can race with its deletion.
func (r *Runtime) Retain(releases []digest.Sum) {
	entries, err := os.ReadDir(r.path("releases"))
	r.warn("cannot list the releases", err)
	for _, entry := range entries {
		var id digest.Sum
		if id.UnmarshalText([]byte(entry.Name())) != nil || slices.Contains(releases, id) || r.preparing[id] != nil {
			continue
		}
		trash := r.path("trash", digest.Short(r.config.Loop.Rand().Uint64()).String())
		r.warn("cannot discard a release", os.Rename(r.path("releases", entry.Name()), trash))
		r.config.Loop.Go(func() { r.warn("cannot delete a release", release.Remove(trash)) }, func() {})
	}
}

// Publish is an agent.Config.Publish. It writes a host:port on each line.
func (r *Runtime) Publish(app string, addresses []string) {
	var text strings.Builder
	for _, address := range addresses {
		text.WriteString(address + "\n")
	}
	r.warn("cannot publish addresses", r.replace(r.path("services", app), []byte(text.String()), 0o644))
}

// replace writes a file that readers see whole or not at all.
func (r *Runtime) replace(path string, data []byte, mode os.FileMode) error {
	draft := r.path("trash", filepath.Base(path))
	if err := errors.Join(os.WriteFile(draft, data, mode), os.Chmod(draft, mode)); err != nil {
		_ = os.Remove(draft)
		return err
	}
	return os.Rename(draft, path)
}

func (r *Runtime) warn(what string, err error) {
	if err != nil {
		r.config.Loop.Log().Warn(what, "error", err)
	}
}
