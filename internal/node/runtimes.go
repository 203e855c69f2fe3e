package node

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"runtime"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/depot/ondisk"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/footprint"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/boxdir"
	"lodestar/internal/runtime/container"
	"lodestar/internal/runtime/datafile"
	"lodestar/internal/runtime/kubernetes"
	agentprocess "lodestar/internal/runtime/process"
)

const appsDir = "apps"

// StopApps stops the processes and containers that an agent has left running.
func StopApps(settings config.Node) error {
	return agentprocess.StopAll(filepath.Join(settings.AgentPart().Data, appsDir))
}

// addRuntimes gives an agent the runtimes for apps, and labels it with those
// that not every machine has.
func (p *process) addRuntimes(ctx context.Context, config *agent.Config, depot *ondisk.Depot) error {
	shared := agentprocess.Config{Loop: p.loop, Dir: p.dataPath(appsDir), Install: depot.Install, Derive: depot.Derive, Share: depot.Share, Read: depot.Read, User: p.AppUser, Hidden: p.outermost().Private()}
	shared.Copier, shared.Admit, shared.CPUQuotas = ondisk.SparesOf(depot), depot.Admission.Admit, p.Resources.CPU != 0
	agentprocess.ReapInherited()
	processes, err := agentprocess.New(shared)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, processes.Close)
	config.Runtimes[spec.Process], config.Publish = processes, processes.Publish
	gauge := p.newGauge(p.Peer().String())
	gauge.AppData, config.Measure = processes.Path("data"), gauge.Read
	fetchable := datafile.Open(processes.Path("data"), processes.Path("fetched"))
	config.Files, fetchable.Volumes = fetchable, processes.Path("volumes")
	crates := p.newCrateDepot(depot)
	config.Crates, config.Boxes = crates.store(), boxdir.Dir{Context: ctx, Loop: p.loop, Path: processes.Outbox, Crates: crates.open, Seen: &boxdir.Seen{Dir: p.dataPath("waiting")}}
	if config.Runtimes[spec.Container], err = container.New(shared, processes); err != nil {
		return err
	}
	config.Offer, config.Hardware = p.Resources, spec.Resources{Memory: units.Size(footprint.Memory()), CPU: float64(runtime.NumCPU())}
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
