package standin

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"lodestar/internal/lab/family"
	"lodestar/internal/node/config"
)

// host runs the real nodes that fall to this computer.
type host struct {
	options  Options
	children *family.Family
	// fail ends the run, and is told of a node that ends unasked.
	fail    context.CancelCauseFunc
	mu      sync.Mutex
	running map[string]*family.Child
}

// install starts this computer's nodes. It keeps the data of any that were here before, as after a power cut.
func (h *host) install(installation *config.Installation) error {
	hosts := h.options.Hosts
	away := map[string]bool{}
	for _, cluster := range installation.Fleet.Clusters {
		away[cluster.Name] = closed(cluster)
	}
	nodes := slices.DeleteFunc(installation.Nodes(), func(n config.Node) bool {
		always := n.Role == config.Ground || n.Site == outsideSite || n.Site == outsideRelay
		return !hosts.IsLocal(n.Listen) || !always && (!h.options.Real || away[n.Site])
	})
	for i := range nodes {
		nodes[i].Listen = hosts.ListenAt(nodes[i].Listen)
		if nodes[i].Role == config.Ground {
			nodes[i].Logbook.Size = h.options.LogbookSize
		} else if nodes[i].AgentPart().Role == config.Agent {
			nodes[i].AppUser = strconv.Itoa(os.Geteuid()) // another user may not be able to enter the lab's directory
		}
	}
	err := installation.Write(nodes)
	for i := 0; err == nil && i < len(nodes); i++ {
		err = h.start(nodes[i])
	}
	return err
}

func (h *host) start(n config.Node) error {
	log := filepath.Join(h.options.Dir, strings.ReplaceAll(n.Target(), "/", "-")+".log")
	output, err := os.OpenFile(log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer output.Close()
	argv := []string{h.options.Program, string(n.Role), "--config", n.Path()}
	if n.Role == config.Ground && len(h.options.Cores) > 0 {
		argv = append([]string{"/usr/bin/env", "taskset", "--cpu-list", h.options.Cores[n.Index]}, argv...)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	child, err := h.children.Start(family.Command{Argv: argv, Env: os.Environ(), Output: output})
	if err != nil {
		return err
	}
	h.running[n.Target()] = child
	go func() {
		<-child.Done
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.running[n.Target()] == child {
			h.fail(fmt.Errorf("%s ended by itself; see %s", n.Target(), log))
		}
	}()
	return nil
}

func (h *host) kill(n config.Node) {
	h.mu.Lock()
	child := h.running[n.Target()]
	delete(h.running, n.Target())
	h.mu.Unlock()
	child.Signal(unix.SIGKILL)
	<-child.Done
}
