// Package agenttest drives a real runtime as an agent would.
package agenttest

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/platform/loop/looptest"
	"lodestar/internal/protocol/spec"
)

// Rig is one machine. It stops its instances when its test ends.
type Rig struct {
	Loop looptest.Loop
	Dir  string
	// Last is each instance's newest event.
	Last map[string]agent.Event

	t        testing.TB
	runtime  agent.Runtime
	releases sync.Map
}

// New returns a rig that has no runtime yet.
func New(t testing.TB) *Rig {
	r := &Rig{t: t, Dir: filepath.Join(t.TempDir(), "a,b:c"), Loop: looptest.New(t, 1), Last: map[string]agent.Event{}}
	t.Cleanup(func() {
		for id := range r.Last {
			r.Stop(id)
		}
	})
	return r
}

// Use takes over a runtime, and returns its survivors.
func (r *Rig) Use(runtime agent.Runtime) []agent.Instance {
	r.runtime, r.Last = runtime, map[string]agent.Event{}
	return runtime.Watch(func(event agent.Event) { r.Last[event.ID] = event })
}

// Install is the depot's, for the releases that Start has been given.
func (r *Rig) Install(id digest.Sum, dir string, _, _ int) error {
	source, _ := r.releases.Load(id)
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.CopyFS(dir, os.DirFS(source.(string)))
}

// Read is the depot's too.
func (r *Rig) Read(id digest.Sum, use func(filetree.Tree) error) error {
	source, _ := r.releases.Load(id)
	files, err := filetree.Dir(source.(string))
	if err != nil {
		return err
	}
	return use(files)
}

// Lay lays out the release in a directory, and returns its ID.
func (r *Rig) Lay(app, release string) digest.Sum {
	r.t.Helper()
	id := digest.Of([]byte(release))
	r.releases.Store(id, release)
	r.Do(func(done func(error)) { r.runtime.Prepare(app, id, done) })
	return id
}

// Start starts an instance of the release in a directory, and returns its ID.
func (r *Rig) Start(instance agent.Instance, release string) string {
	r.t.Helper()
	instance.Release = r.Lay(instance.App, release)
	instance.ID = fmt.Sprintf("%s-%016x", instance.App, r.Loop.Rand().Uint64())
	instance.Spec.Rollout = spec.DefaultApp().Rollout
	r.Last[instance.ID] = agent.Event{}
	r.runtime.Start(instance)
	return instance.ID
}

// Do waits for a call to succeed.
func (r *Rig) Do(call func(done func(error))) {
	r.t.Helper()
	var results []error
	call(func(err error) { results = append(results, err) })
	r.Loop.Await(func() bool { return results != nil })
	if results[0] != nil {
		r.t.Fatal(results[0])
	}
}

// Healthy waits until an instance is.
func (r *Rig) Healthy(id string) {
	r.t.Helper()
	r.Loop.Await(func() bool { return r.Last[id].Healthy || r.Last[id].Exited })
	if r.Last[id].Exited {
		r.t.Fatalf("%s exited: %s", id, r.Last[id].Problem)
	}
}

// Exit waits for an instance's exit.
func (r *Rig) Exit(id string) agent.Event {
	r.t.Helper()
	r.Loop.Await(func() bool { return r.Last[id].Exited })
	return r.Last[id]
}

// Stop stops an instance, and waits for its exit.
func (r *Rig) Stop(id string) agent.Event {
	r.t.Helper()
	r.runtime.Stop(id)
	return r.Exit(id)
}

// Log is what an app's latest instance printed.
func (r *Rig) Log(app string) (text string) {
	r.Do(func(done func(error)) {
		r.runtime.Tail(app, false, 1<<16, func(tail []byte, _ int64) {
			text = string(tail)
			done(nil)
		})
	})
	return text
}
