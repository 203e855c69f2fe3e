// Package standin loads a real ground with a wide fleet, from one computer.
//
// The simulator charges protocol logic no time, so it cannot show where the ground
// stalls. Here the three replicas are real processes, and one process plays every
// relay and cluster. Each of those is a real store-and-forward node, with its own
// keys and socket. A cluster has no machines: it takes a generation for running once
// the intent and all the pieces of its patches have arrived.
package standin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/family"
	"lodestar/internal/lab/stage"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/units"
)

// Options size a run.
type Options struct {
	// Program is the build that the replicas run. Dir holds their data and logs.
	Program, Dir string
	// Cores, unless empty, has a list for taskset for each replica.
	Cores []string
	Sites int
	// Apps are installed on every site before anything is timed.
	Apps int
	// Windows is how many contacts the plan gives each site, each way.
	Windows int
	Readers int
	// Rate is the submissions a second of the phase "steady", which lasts for Steady.
	Rate   float64
	Steady time.Duration
	// Logbooks is how many times faster than real sites these write theirs. LogbookSize is the replicas' logbook.size.
	Logbooks    float64
	LogbookSize units.Size
	// Repeats is how often each short measurement is taken.
	Repeats int
	// Patience bounds each wait for the ground.
	Patience time.Duration
	Phases   []string
	Seed     uint64
	Progress io.Writer
}

// phases are in the order in which they run.
var phases = []struct {
	name string
	play func(*run, context.Context) error
}{
	{"idle", (*run).idle},
	{"release", (*run).releaseToAll},
	{"waves", (*run).releaseInWaves},
	{"steady", (*run).steady},
	{"readers", (*run).readers},
	{"watchers", (*run).watchers},
	{"plan", (*run).changePlan},
	{"failover", (*run).failover},
	{"logbooks", (*run).logbooks},
}

// Phases names every phase.
func Phases() (names []string) {
	for _, phase := range phases {
		names = append(names, phase.name)
	}
	return names
}

func (o Options) check() error {
	for _, name := range o.Phases {
		if !slices.Contains(Phases(), name) {
			return fmt.Errorf("there is no phase %q, only %v", name, Phases())
		}
	}
	switch {
	case o.Sites < fewestSites || o.Sites > mostSites:
		return fmt.Errorf("--sites must be from %d to %d", fewestSites, mostSites)
	case min(o.Apps, o.Windows, o.Readers, o.Repeats) < 1 || !(o.Rate > 0):
		return errors.New("--apps, --windows, --readers, --repeats and --rate must be above 0")
	case !(o.Logbooks == 0 || o.Logbooks >= 1 && o.Logbooks <= 1000):
		return errors.New("--logbooks must be 0, or from 1 to 1000")
	case len(o.Cores) != 0 && len(o.Cores) != replicas:
		return fmt.Errorf("give --cores once for each of the %d replicas, or not at all", replicas)
	}
	return nil
}

// run is a fleet that is being measured.
type run struct {
	Options
	layout *layout
	ground *ground
	sites  map[string]*cluster
	client *api.Client
	truth  *truth
	result *Result
	// diarists are those of the sites in contact.
	diarists map[string]*diarist
}

// Run fills a fleet with apps, plays the phases, and compares the ground's answers
// with what the sites did. The result holds whatever was measured before any error.
func Run(ctx context.Context, options Options) (*Result, error) {
	r := &run{Options: options, truth: newTruth(), result: &Result{}}
	if err := options.check(); err != nil {
		return r.result, exit.BadInput.Wrap(err)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	hosts := stage.Hosts{Port: stage.DefaultPort}
	claim, err := hosts.Claim()
	if err != nil {
		return r.result, err
	}
	defer claim.Close()
	children, err := family.Found()
	if err != nil {
		return r.result, err
	}
	nodes := filepath.Join(options.Dir, "nodes")
	if err := errors.Join(os.MkdirAll(options.Dir, 0o755), os.Mkdir(nodes, 0o755)); err != nil {
		return r.result, exit.BadInput.Wrap(err)
	}
	r.layout = newLayout(options, hosts.Names[0], time.Now())
	err = r.play(ctx, children, nodes)
	children.End()
	if r.result.Wrong = r.truth.findings(); err != nil {
		return r.result, err
	}
	if len(r.result.Wrong) > 0 {
		return r.result, errors.New("the ground gave wrong answers")
	}
	return r.result, os.RemoveAll(nodes)
}

func (r *run) play(ctx context.Context, children *family.Family, dir string) error {
	if err := r.start(ctx, children, dir); err != nil {
		return err
	}
	defer r.client.Close()
	if err := r.measure(ctx, "fill", (*run).fill); err != nil {
		return err
	}
	for _, phase := range phases {
		if slices.Contains(r.Phases, phase.name) {
			if err := r.measure(ctx, phase.name, phase.play); err != nil {
				return err
			}
		}
	}
	return r.measure(ctx, "check", (*run).checkEveryRow)
}

func (r *run) start(ctx context.Context, children *family.Family, dir string) error {
	plan, err := r.layout.plan(0)
	if err != nil {
		return err
	}
	installation, err := config.Open(dir, r.layout.fleet, plan.Encode())
	if err != nil {
		return err
	}
	if r.ground, err = startGround(r.Options, children, installation); err != nil {
		return err
	}
	if r.sites, err = startSites(ctx, installation, plan, r.truth); err != nil {
		return err
	}
	r.startLogbooks()
	r.client, err = r.ground.client()
	fmt.Fprintf(r.Progress, "%d sites, %d relays and %d contacts. To look on: source %s\n",
		r.Sites, len(r.layout.fleet.Relays), len(plan.Schedule().Contacts), filepath.Join(dir, config.EnvFile))
	return err
}

// measure plays one phase, and adds what it cost the ground.
func (r *run) measure(ctx context.Context, name string, play func(*run, context.Context) error) error {
	r.result.begin(name)
	began, before := time.Now(), r.ground.processorTime()
	watch := r.ground.watch(ctx)
	err := play(r, ctx)
	slowest, elections := watch()
	r.result.add("slowest health check", seconds, slowest.Seconds())
	r.result.add("changes of leader", count, float64(elections))
	r.result.add("processor, all replicas", cores, (r.ground.processorTime()-before)/time.Since(began).Seconds())
	r.result.add("memory, largest replica", bytes, r.ground.mostMemory())
	fmt.Fprintf(r.Progress, "%s took %v\n", name, time.Since(began).Round(time.Second))
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
