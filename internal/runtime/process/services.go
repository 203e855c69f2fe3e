package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/procs"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/forward"
)

// Publish is an agent.Config.Publish. It writes a host:port on each line.
func (r *Runtime) Publish(service order.Service) {
	files := r.service(service.App)
	var err error
	if _, absent := os.Lstat(files.Spread); service.Spread && absent != nil {
		err = errors.Join(os.MkdirAll(r.Path("spread"), 0o700), r.Replace(files.Spread, nil, 0o600))
	} else if !service.Spread && !errors.Is(absent, fs.ErrNotExist) {
		err = os.Remove(files.Spread)
	}
	err = errors.Join(err, os.MkdirAll(r.Path("senders"), 0o700), r.Replace(files.Senders, forward.SendersText(service.Addresses, service.Senders), 0o600))
	var text strings.Builder
	for _, address := range service.Addresses {
		text.WriteString(address + "\n")
	}
	r.Warn("cannot publish addresses", errors.Join(err, r.Replace(files.List, []byte(text.String()), 0o644)))
	if follow := r.FollowAddresses; follow != nil {
		r.workers.Go(func() { r.Warn("cannot update containers' names", follow()) })
	}
}

// Addresses lists those of another app that its users may take: all of them if they stand in for each other, and otherwise the first.
func (r *Runtime) Addresses(app string) []string {
	files := r.service(app)
	text, _ := os.ReadFile(files.List) // it has had none
	listed := strings.Fields(string(text))
	if _, err := os.Lstat(files.Spread); err != nil {
		return listed[:min(1, len(listed))]
	}
	return listed
}

func (r *Runtime) service(app string) forward.Service {
	return forward.Service{List: r.Path("services", app), Spread: r.Path("spread", app), Senders: r.Path("senders", app)}
}

// openForwards takes a port for each address that the permit gave, and each that the app publishes. One that the app sets itself is left alone.
func (in *instance) openForwards() (ports []forward.Port, err error) {
	app := in.Instance.Spec
	for _, name := range app.Addressed() {
		variable, service := spec.ServiceVariable(name), in.runtime.service(name)
		service.Initial = in.Instance.Env[variable]
		if service.Initial == "" || app.Env[variable] != "" || app.Sealed[variable] != nil {
			continue
		}
		port, err := forward.Open(service)
		if err != nil {
			return ports, err
		}
		if in.Forwards == nil {
			in.Forwards = map[string]string{}
		}
		ports, in.Forwards[variable] = append(ports, port), port.Address
	}
	for _, published := range app.Publish {
		if in.Instance.Hook { // the instance that still serves has the port
			break
		}
		port, err := forward.Publish(published.Address, published.Port, published.To)
		if err != nil {
			return ports, fmt.Errorf("publishing port %d: %w", published.Port, err)
		}
		ports = append(ports, port)
	}
	return ports, nil
}

const (
	// withdrawal is ample for every machine to hear that an address is no longer listed.
	withdrawal = time.Second
	drainPoll  = 100 * time.Millisecond
)

// Drain implements agent.Drainer. Connections have the instance's stop.grace to end, before it has that itself.
func (r *Runtime) Drain(id string) {
	in := r.live[id]
	if in == nil || !in.running.Load() {
		r.Stop(id)
		return
	}
	r.workers.Go(func() {
		end := time.Now().Add(withdrawal + in.Instance.Spec.Stop.Period())
		for pause := withdrawal; wait.For(r.closed, pause); pause = drainPoll {
			if in.stopped.Err() != nil || time.Now().After(end) || !procs.HasClients(in.Port) {
				r.config.Loop.Post(func() { r.Stop(id) })
				return
			}
		}
	})
}
