package stage

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/cluster/crew"
	"lodestar/internal/node"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/wait"
)

var healthClient = &http.Client{Timeout: 500 * time.Millisecond, Transport: &http.Transport{DisableKeepAlives: true}}

// Health asks a node how it is. A node that does not answer is not ready.
func Health(n config.Node) (health node.Health) {
	response, err := healthClient.Get("http://" + n.Listen.Plus(config.MetricsPort).String() + node.HealthPath)
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&health)
	}
	if err != nil {
		return node.Health{Problem: err.Error()}
	}
	return health
}

// Crew gives a command to the cluster of one of its controllers.
func (p *Process) Crew(ctx context.Context, command crew.Command) (crew.Status, error) {
	secure, err := p.LAN()
	if err != nil {
		return crew.Status{}, err
	}
	var controllers []string
	for _, address := range p.Replicas {
		controllers = append(controllers, address.Plus(config.ContentPort).String())
	}
	return crew.Ask(ctx, controllers, secure, command)
}

// Start starts some nodes, and waits until they are all ready.
func Start(ctx context.Context, processes []*Process) error {
	for _, p := range processes {
		p.Start()
	}
	return each(processes, func(p *Process) error {
		var health node.Health
		if err := wait.Until(ctx, func() bool { health = Health(p.Node); return health.Ready || p.PID() == 0 }); err != nil || !health.Ready {
			return fmt.Errorf("%s did not become ready (%s); see %s: %w", p.Target(), health.Problem, p.LogPath(), cmp.Or(err, errors.New("it ended")))
		}
		return nil
	})
}

// each calls f for a few processes at a time, and returns the first error.
func each(processes []*Process, f func(*Process) error) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, p := range processes {
		group.Go(func() error { return f(p) })
	}
	return group.Wait()
}
