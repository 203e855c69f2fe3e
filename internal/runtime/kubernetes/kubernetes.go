// Package kubernetes runs an app as objects in a Kubernetes cluster.
//
// An app's one instance applies its manifests and follows their health. Its end
// deletes nothing, so the app runs on through an upgrade, a move to another
// machine or a restart of the agent. What the app owns is listed in the
// Kubernetes cluster itself, where any machine can take it over.
//
// Package plan makes every decision. This one reads for it, and writes what it says.
package kubernetes

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/agent/appdir"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/kube"
)

// Config is what the runtime is made of.
type Config struct {
	Loop loop.Loop
	// Dir and Install are the process runtime's.
	Dir     string
	Install func(release digest.Sum, dir string, uid, gid int) error
	spec.KubernetesAccess
}

// Runtime is the kubernetes runtime.
type Runtime struct {
	*appdir.Tree
	ctx     context.Context
	config  Config
	client  *kube.Client
	events  func(agent.Event)
	running map[string]*running
	// withdrawing has each removal that is to be tried again, so that its waits go on.
	withdrawing map[string]*converger

	mu struct {
		sync.Mutex
		served map[digest.Sum][]*image.Image
	}
}

// running is the loop's hold on an instance.
type running struct {
	stop      context.CancelFunc
	confirmed atomic.Bool
}

var _ agent.Withdrawer = (*Runtime)(nil)

// New starts serving the installed releases' images. Its work ends with ctx.
func New(ctx context.Context, config Config) (_ *Runtime, err error) {
	r := &Runtime{ctx: ctx, config: config, client: kube.NewClient(config.Kubeconfig), running: map[string]*running{}, withdrawing: map[string]*converger{}}
	r.mu.served = map[digest.Sum][]*image.Image{}
	install := func(id digest.Sum, dir string) error { return config.Install(id, dir, -1, -1) }
	if r.Tree, err = appdir.Open(config.Loop, config.Dir, string(spec.Kubernetes), install); err != nil {
		return nil, err
	}
	listener, err := r.listen()
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: image.Registry(r.images), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() {
		r.openInstalled()
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			r.Warn("cannot serve images", err)
		}
	}()
	return r, nil
}

func (r *Runtime) listen() (net.Listener, error) {
	address := cmp.Or(r.config.Listen, r.config.Registry).String()
	if r.config.Certificate == "" {
		return net.Listen("tcp", address)
	}
	return tls.Listen("tcp", address, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(r.config.Certificate, r.config.Key) // each time, so that it can be renewed
		r.Warn("cannot read the registry's certificate", err)
		return &pair, err
	}})
}

// openInstalled serves the images of each installed release.
func (r *Runtime) openInstalled() {
	for id := range r.Installed {
		r.mu.Lock()
		_, served := r.mu.served[id]
		r.mu.Unlock()
		if !served {
			_, _ = r.open(id) // its next start says what is wrong with it
		}
	}
}

// open reads an installed release, and serves its images from then on.
func (r *Runtime) open(id digest.Sum) (kube.Release, error) {
	files, err := filetree.Dir(r.Release(id))
	if err != nil {
		return kube.Release{}, err
	}
	opened, err := kube.Open(files)
	served := opened.AllServed()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.served[id] = served
	return opened, err
}

func (r *Runtime) images() []*image.Image {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Concat(slices.Collect(maps.Values(r.mu.served))...)
}

// Retain implements agent.Runtime.
func (r *Runtime) Retain(releases []digest.Sum) {
	releases = slices.Concat(releases, r.stillPulled())
	r.Tree.Retain(releases)
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.mu.served, func(id digest.Sum, _ []*image.Image) bool { return !slices.Contains(releases, id) })
}

// Watch implements agent.Runtime. No instance survives the agent: the next one
// finds the objects as desired, and writes none.
func (r *Runtime) Watch(events func(agent.Event)) []agent.Instance {
	r.events = events
	return nil
}

// Start implements agent.Runtime.
func (r *Runtime) Start(started agent.Instance) {
	ctx, stop := context.WithCancel(r.ctx)
	handle := &running{stop: stop}
	r.running[started.ID] = handle
	go func() {
		defer stop()
		exit := agent.Event{ID: started.ID, Exited: true}
		if log, err := r.CreateLog(started.App, started.Hook); err != nil {
			exit.Problem, exit.Refused = err.Error(), true
		} else {
			if err := r.follow(ctx, started, handle.confirmed.Load, log); err != nil {
				exit.Problem, exit.Refused = strings.ToValidUTF8(err.Error(), "?"), interrupts(err)
			}
			log.Close()
		}
		r.emit(exit)
	}()
}

// emit hands an event to the agent, from any goroutine.
func (r *Runtime) emit(event agent.Event) {
	if r.ctx.Err() != nil {
		return
	}
	r.config.Loop.Post(func() {
		if event.Exited {
			delete(r.running, event.ID)
		}
		r.events(event)
	})
}

// Stop implements agent.Runtime.
func (r *Runtime) Stop(id string) {
	if handle := r.running[id]; handle != nil {
		handle.stop()
	}
}

// TellsEveryCheck implements agent.RemoteChecker.
func (r *Runtime) TellsEveryCheck() bool { return true }

// Confirm implements agent.Withdrawer.
func (r *Runtime) Confirm(id string) {
	if handle := r.running[id]; handle != nil {
		handle.confirmed.Store(true)
	}
}
