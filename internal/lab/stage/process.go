package stage

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/lab/family"
	"lodestar/internal/lab/faulthost"
	"lodestar/internal/lab/witness"
	"lodestar/internal/node/config"
)

// Process is one node on this host. It is a play.Victim. What it cannot do, it
// reports to its stage as a failure of the run.
type Process struct {
	config.Node
	// Witness hears a machine's apps, if the run listens to them.
	Witness *witness.Listener
	// OnFaultHost must be set before the start, for SetPartitioned and SetSkew.
	OnFaultHost bool

	stage *Stage
	mu    struct {
		sync.Mutex
		child     *family.Child // nil while it is meant to be down
		condition faulthost.Condition
		full      bool
		frozen    []int
	}
}

// Argv is the command that runs the node.
func (p *Process) Argv() []string {
	if p.OnFaultHost {
		return []string{p.stage.Program, "lab", "node", p.Path()}
	}
	return []string{p.stage.Program, string(p.Role), "--config", p.Path()}
}

// LogPath is where the node's output goes. It outlives the node's data.
func (p *Process) LogPath() string { return p.stage.LogPath(strings.ReplaceAll(p.Target(), "/", "-")) }

// PID is 0 while the node is down.
func (p *Process) PID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pidLocked()
}

func (p *Process) pidLocked() int {
	if p.mu.child == nil || p.mu.child.Gone() {
		return 0
	}
	return p.mu.child.PID
}

func (p *Process) check(doing string, err error) {
	if err != nil {
		p.stage.Fail(fmt.Errorf("%s %s: %w", doing, p.Target(), err))
	}
}

// Start starts the node, with whatever is still wrong with its computer.
func (p *Process) Start() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.check("starting", p.startLocked())
}

// Revive starts the node if it has ended while it was meant to be up.
func (p *Process) Revive() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mu.child != nil && p.mu.child.Gone() {
		p.check("starting", p.startLocked())
	}
}

func (p *Process) startLocked() error {
	output, err := os.OpenFile(p.LogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer output.Close()
	child, err := p.stage.family.Start(family.Command{Argv: p.Argv(), Env: os.Environ(), Output: output})
	if err != nil {
		return err
	}
	p.mu.child = child
	go p.watchExit(child)
	if p.mu.full {
		return p.limitLocked()
	}
	return nil
}

// watchExit tells the stage if the node ends when it was not meant to.
func (p *Process) watchExit(child *family.Child) {
	<-child.Done
	p.mu.Lock()
	unasked := p.mu.child == child
	p.mu.Unlock()
	switch {
	case !unasked:
	case child.Status.Signaled():
		p.stage.Died(p, child.Status.Signal().String())
	default:
		p.stage.Died(p, fmt.Sprintf("exit status %d", child.Status.ExitStatus()))
	}
}

// disown makes the node's end no surprise.
func (p *Process) disown() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.child = nil
}

// Kill ends the node and its apps. The kernel closes their connections, so it
// is never silent.
func (p *Process) Kill(bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.killLocked(family.Freeze(p.everyoneLocked()...)...)
	p.mu.frozen = nil
}

// KillAlone ends the node and leaves its apps running.
func (p *Process) KillAlone() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.killLocked(p.pidLocked())
}

func (p *Process) killLocked(pids ...int) {
	family.Signal(unix.SIGKILL, pids...)
	if p.mu.child != nil {
		<-p.mu.child.Done
		p.mu.child = nil
	}
}

// everyoneLocked lists the node and the apps that it may no longer be a parent of.
func (p *Process) everyoneLocked() []int {
	pids := []int{p.pidLocked()}
	if p.Witness != nil {
		pids = append(pids, p.Witness.PIDs()...)
	}
	return pids
}

// SetPaused freezes or wakes the node and its apps.
func (p *Process) SetPaused(paused bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if paused {
		p.mu.frozen = family.Freeze(p.everyoneLocked()...)
		return
	}
	family.Signal(unix.SIGCONT, p.mu.frozen...)
	p.mu.frozen = nil
}

// SetPartitioned cuts the node off from its site and its radio, or heals it.
func (p *Process) SetPartitioned(partitioned bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.condition.Partitioned = partitioned
	p.check("setting a fault on", faulthost.Set(p.Dir, p.mu.condition))
}

// SetSkew sets the node's clock wrong by some fleet time.
func (p *Process) SetSkew(by time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.condition.Skew = by
	p.check("setting a fault on", faulthost.Set(p.Dir, p.mu.condition))
}

// LimitRate gives the node a network port of so many bytes a second, each way.
// Call it before the start.
func (p *Process) LimitRate(rate int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.OnFaultHost, p.mu.condition.Rate = true, rate
	p.check("setting a fault on", faulthost.Set(p.Dir, p.mu.condition))
}

// SetFull makes every write to a file fail, or lets them succeed again.
func (p *Process) SetFull(full bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.full = full
	p.check("filling the disk of", p.limitLocked())
}

func (p *Process) limitLocked() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	if p.mu.full {
		limit.Cur = 0
	}
	for _, pid := range p.everyoneLocked() {
		// An app that runs as another user may be beyond the lab's reach.
		if err := setFileLimit(pid, limit); err != nil && pid == p.pidLocked() && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

func setFileLimit(pid int, limit unix.Rlimit) error {
	if pid == 0 {
		return nil // to the kernel, 0 is the lab itself
	}
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil)
}
