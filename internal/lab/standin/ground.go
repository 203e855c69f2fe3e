package standin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lodestar/api"
	"lodestar/internal/lab/family"
	"lodestar/internal/node"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/wait"
)

// healthGap is the pause between one replica's health checks.
const healthGap = 250 * time.Millisecond

// ground is the three real replicas.
type ground struct {
	options      Options
	children     *family.Family
	installation *config.Installation
	nodes        []config.Node
	running      [replicas]*family.Child
	// spent is the processor time, in seconds, of the processes that were killed.
	spent float64
}

func startGround(options Options, children *family.Family, installation *config.Installation) (*ground, error) {
	g := &ground{options: options, children: children, installation: installation}
	g.nodes = slices.DeleteFunc(installation.Nodes(), func(n config.Node) bool { return n.Role != config.Ground })
	for index := range g.nodes {
		g.nodes[index].Logbook.Size = options.LogbookSize
	}
	err := installation.Write(g.nodes)
	for index := 0; err == nil && index < replicas; index++ {
		err = g.start(index)
	}
	return g, err
}

func (g *ground) start(index int) error {
	output, err := os.OpenFile(filepath.Join(g.options.Dir, fmt.Sprintf("ground-%d.log", index)), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer output.Close()
	argv := []string{g.options.Program, string(config.Ground), "--config", g.nodes[index].Path()}
	if len(g.options.Cores) > 0 {
		argv = append([]string{"/usr/bin/env", "taskset", "--cpu-list", g.options.Cores[index]}, argv...)
	}
	g.running[index], err = g.children.Start(family.Command{Argv: argv, Env: os.Environ(), Output: output})
	return err
}

func (g *ground) kill(index int) {
	stat := g.stat(index)
	g.spent += stat.CPUTime()
	family.Signal(unix.SIGKILL, g.running[index].PID)
	<-g.running[index].Done
}

func (g *ground) client() (*api.Client, error) {
	authority, err := os.ReadFile(filepath.Join(g.installation.Dir, config.CAFile))
	if err != nil {
		return nil, err
	}
	return api.NewClient(api.ClientConfig{
		URLs: g.installation.URLs(), Spread: true, Token: g.installation.Authority.AdminToken(), CACert: authority, Patience: g.options.Patience,
	})
}

// stat is zero for a replica that is down.
func (g *ground) stat(index int) (stat procfs.ProcStat) {
	if process, err := procfs.NewProc(g.running[index].PID); err == nil && !g.running[index].Gone() {
		stat, _ = process.Stat()
	}
	return stat
}

// processorTime is in seconds, for all replicas together.
func (g *ground) processorTime() float64 {
	total := g.spent
	for index := range replicas {
		total += g.stat(index).CPUTime()
	}
	return total
}

func (g *ground) mostMemory() (most float64) {
	for index := range replicas {
		most = max(most, float64(g.stat(index).ResidentMemory()))
	}
	return most
}

// health is the zero value if the replica does not answer.
func (g *ground) health(ctx context.Context, index int) (health node.Health) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+g.nodes[index].Listen.Plus(config.MetricsPort).String()+node.HealthPath, nil)
	if err != nil {
		return health
	}
	if response, err := http.DefaultClient.Do(request); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&health) // a broken answer is no health
	}
	return health
}

// await returns the first replica whose health is as wanted.
func (g *ground) await(ctx context.Context, wanted func(index int, health node.Health) bool) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, g.options.Patience)
	defer cancel()
	for index := 0; wait.For(ctx, healthGap/10); index = (index + 1) % replicas {
		if wanted(index, g.health(ctx, index)) {
			return index, nil
		}
	}
	return 0, fmt.Errorf("waiting for a replica's health: %w", ctx.Err())
}

// watch checks the replicas' health, as a load balancer would, until the function that it returns is called.
func (g *ground) watch(ctx context.Context) func() (slowest time.Duration, elections int) {
	ctx, cancel := context.WithCancel(ctx)
	var checkers sync.WaitGroup
	var mu sync.Mutex
	var slowest time.Duration
	var leaders []int
	for index := range replicas {
		checkers.Go(func() {
			for led := false; ctx.Err() == nil; wait.For(ctx, healthGap) {
				asked := time.Now()
				health := g.health(ctx, index)
				mu.Lock()
				if slowest = max(slowest, time.Since(asked)); health.Leading && !led {
					leaders = append(leaders, index)
				}
				mu.Unlock()
				led = health.Leading
			}
		})
	}
	return func() (time.Duration, int) {
		cancel()
		checkers.Wait()
		return slowest, max(0, len(slices.Compact(leaders))-1)
	}
}
