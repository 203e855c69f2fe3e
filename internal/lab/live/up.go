package live

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/google/renameio/v2"

	"lodestar/internal/lab/stage"
	"lodestar/internal/node/config"
	"lodestar/internal/protocol/spec"
)

// NodesFile lists a fleet's processes, in the directory of Up.
const NodesFile = "nodes.json"

// Fleet is a scenario's fleet that is up, with no apps, ops or faults.
type Fleet struct {
	*stage.Stage
	Clock config.Clock
}

// Up starts this host's share of a fleet and its links, whose plan repeats, and calls use.
// It then stops everything, and deletes the nodes' data unless something failed.
func Up(ctx context.Context, options Options, use func(context.Context, Fleet) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s, err := stage.New(stage.Options{
		Scenario: options.Scenario, Dir: options.Dir, Hosts: options.Hosts, Authority: options.Authority(), Repeat: true, Fail: fail,
		Died: func(p *stage.Process, how string) { fmt.Fprintf(options.Progress, "%s ended (%s)\n", p.Target(), how) },
	})
	if err != nil {
		return err
	}
	present, err := s.Barrier.Meet(ctx, "present")
	fleet := Fleet{Stage: s, Clock: new(clock).set(present, options.Speed)}
	if err = errors.Join(err, fleet.retract(), fleet.giveKubernetes(options.Kubeconfig)); err == nil {
		err = fleet.start(ctx)
	}
	if err == nil {
		err = use(ctx, fleet)
	}
	s.Close()
	if err != nil {
		return errors.Join(err, fleet.retract())
	}
	return errors.Join(fleet.retract(), s.Delete())
}

func (f Fleet) start(ctx context.Context) error {
	for _, p := range f.Processes {
		if p.AgentPart().Role == config.Agent && os.Geteuid() != 0 { // so apps start even where the kernel cannot keep them apart
			p.AppUser = strconv.Itoa(os.Geteuid())
		}
	}
	if err := errors.Join(f.SetClock(f.Clock), f.OpenLinks(f.Clock.Now, f.Clock.Speed)); err != nil {
		return err
	}
	if err := stage.Start(ctx, f.Processes); err != nil {
		return err
	}
	if _, err := f.Barrier.Meet(ctx, "started"); err != nil {
		return err
	}
	return f.announce()
}

// giveKubernetes lets the first cluster's agents reach a Kubernetes cluster.
func (f Fleet) giveKubernetes(kubeconfig string) error {
	if kubeconfig == "" {
		return nil
	}
	path, err := filepath.Abs(kubeconfig)
	for _, p := range f.Processes {
		if p.AgentPart().Role == config.Agent && p.Site == f.Scenario.Fleet.Clusters[0].Name {
			p.Kubernetes = spec.KubernetesAccess{Kubeconfig: path, Registry: p.Listen.Plus(config.APIPort)}
		}
	}
	return err
}

// announce writes the list of nodes and then the client's environment, so that
// whoever waits for the latter finds both.
func (f Fleet) announce() error {
	type entry struct {
		Target string   `json:"target"`
		PID    int      `json:"pid"`
		Data   string   `json:"data"`
		Argv   []string `json:"argv"`
	}
	entries := []entry{}
	for _, p := range f.Processes {
		entries = append(entries, entry{p.Target(), p.PID(), p.Data, p.Argv()})
	}
	text, err := json.MarshalIndent(entries, "", "  ")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(f.Dir, NodesFile), append(text, '\n'), 0o644); err != nil {
		return err
	}
	return f.Installation.WriteSigningEnv(f.Dir)
}

// retract removes what announce wrote, so that nobody signals a stale process id.
func (f Fleet) retract() error {
	return errors.Join(os.RemoveAll(filepath.Join(f.Dir, config.EnvFile)), os.RemoveAll(filepath.Join(f.Dir, NodesFile)))
}
