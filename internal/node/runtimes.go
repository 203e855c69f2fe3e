package node

import (
	"context"
	"fmt"
	"maps"

	"lodestar/internal/agent"
	"lodestar/internal/agent/container"
	"lodestar/internal/agent/kubernetes"
	agentprocess "lodestar/internal/agent/process"
	"lodestar/internal/depot/ondisk"
	"lodestar/internal/spec"
)

// addRuntimes gives an agent the runtimes for apps, and labels it with those
// that not every machine has.
func (p *process) addRuntimes(ctx context.Context, config *agent.Config, depot *ondisk.Depot) error {
	shared := agentprocess.Config{Loop: p.loop, Dir: p.dataPath("apps"), Install: depot.Install, User: p.AppUser, Hidden: p.Private()}
	processes, err := agentprocess.New(shared)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, processes.Close)
	config.Runtimes[spec.Process], config.Publish = processes, processes.Publish
	if config.Runtimes[spec.Container], err = container.New(shared, processes); err != nil {
		return err
	}
	config.Labels = map[string]string{}
	maps.Copy(config.Labels, p.Labels)
	if container.Available() {
		config.Labels[spec.Container.Label()] = "true"
	}
	if p.Kubernetes.IsZero() {
		return nil
	}
	config.Labels[spec.Kubernetes.Label()] = "true"
	config.Runtimes[spec.Kubernetes], err = kubernetes.New(ctx, kubernetes.Config{
		Loop: p.loop, Dir: shared.Dir, Install: depot.Install, KubernetesAccess: p.Kubernetes.Beside(p.Path()),
	})
	if err != nil {
		return fmt.Errorf("serving images to Kubernetes: %w", err)
	}
	return nil
}
