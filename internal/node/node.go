// Package node runs one role as a real process: it opens the disks and sockets
// that the role's logic runs on, and serves its metrics and health. It only wires
// parts together: whatever decides for a role belongs where the simulator runs it too.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/node/config"
	"lodestar/internal/node/program"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop/realloop"
	"lodestar/internal/platform/seating"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	agentprocess "lodestar/internal/runtime/process"
	"lodestar/internal/runtime/upgrade"
)

// process is what every role is built from.
type process struct {
	config.Node
	secrets config.Secrets
	ring    *keys.Ring // nil on an agent
	members *membership
	// charters is for a controller's standbys.
	charters charterBoard
	tls      *tls.Config
	host     Host
	// tunnels is nil unless the node takes them.
	tunnels  net.Listener
	upgrader *upgrade.Upgrader
	copies   copies
	log      *slog.Logger
	warnings warnings
	// stopForDisk ends the process, with a disk's error as the cause.
	stopForDisk func(error)
	loop        *realloop.Loop
	// fail stops the node, from any goroutine.
	fail    context.CancelCauseFunc
	closers []io.Closer
	// leave, if set, runs on the loop before an orderly stop.
	leave func(done func())
	// probes fill in a reading. They run on the loop.
	probes []func(*reading)
	// fleetProbe, if set, adds to the metrics what would take too long for a health check.
	fleetProbe func(done func(reading, error))
	// onCharter are told of each charter that is adopted, on the loop.
	onCharter []func(message.Charter)
	// onCopy, if set, hears on the loop of a second computer with a member's identity.
	onCopy func(peer lan.Peer, host string)
	// source is that of the outermost process.
	source sourceAddress
	// added is the standby that was taken from the charter, or zero. It is nil unless node.yaml lists only this controller.
	added *spec.Address
	// voters is nil outside a cluster.
	voters atomic.Pointer[known.Seats]
	// computers is nil outside the ground, and until its disk has been read.
	computers atomic.Pointer[seating.View]
	// within is the controller that runs this agent, if one does.
	within *process
}

// Run runs a node until ctx ends. Its log goes to logs as lines of key=value,
// or as JSON.
func Run(ctx context.Context, node config.Node, host Host, logs io.Writer, asJSON bool) (err error) {
	p := &process{Node: node, host: host}
	now := func() time.Time { return node.Clock.Now().Add(host.ClockError()) }
	logTo := func(w io.Writer) *slog.Logger {
		return newLogger(w, asJSON, node.LogLevel, now).With("node", node.Target())
	}
	queue := newLogQueue(logs, func(w io.Writer, lines int) {
		logTo(w).Warn("the log was not read, and lines were dropped", "lines", lines)
	})
	defer queue.flush(flushPatience)
	p.log = slog.New(warningHandler{logTo(queue).Handler(), &p.warnings})
	p.loop = realloop.New(realloop.Config{Now: now, Speed: node.Clock.Speed, Log: p.log})
	p.warnings.loop = p.loop
	p.stopForDisk = func(cause error) {
		p.log.Error("the disk has failed, or is read-only; see the kernel's log, and repair or replace it", "data", p.Data, "error", cause)
		queue.flush(flushPatience)
		os.Exit(1)
	}
	credentials, err := node.Credentials()
	if err != nil {
		return err
	}
	p.secrets, p.members = credentials.Secrets, newMembership(node, p.loop, credentials)
	if p.tls, err = lanTLS(p); err != nil {
		return err
	}
	if err := p.setForeignDataAside(ctx); err != nil {
		return err
	}
	// Another node's data may hold another program, so this comes before Boot.
	if _, err := p.CheckData(p.secrets.Owner); err != nil {
		return err
	}
	site := upgrade.Site{Relay: p.Role == config.Relay, Level: p.keptLevel(), Alone: p.Alone() && p.Role == config.Controller}
	if p.upgrader, err = upgrade.Boot(ctx, p.programs(), p.log, queue, site); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	p.members.OldPackage = p.upgrader.OldPackage
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go func() {
		if hang := p.upgrader.AwaitHang(watching, p.loop.Post, files.NewWatchdog(string(p.programs())).Probe); hang != nil {
			p.log.Error("the program hangs; starting again", "error", hang)
			queue.flush(flushPatience)
			p.startAgain()
		}
	}()
	switch err = p.run(ctx); {
	case errors.Is(err, upgrade.ErrRestart):
		p.upgrader.Steady()
		return p.upgrader.Restart()
	case ctx.Err() != nil:
		p.upgrader.Steady()
	case stopsAnyProgram(err):
		p.upgrader.Excuse()
	}
	return err
}

// stopsAnyProgram is true where another process has the node's data, address or
// identity, or the computer has no such address yet, has run out of something, or has a failing disk.
func stopsAnyProgram(err error) bool {
	causes := []error{syscall.EADDRINUSE, syscall.EADDRNOTAVAIL, errCopy}
	return agentprocess.Exhausted(err) || slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// mostLeave ends a stop that waits for a loop which hangs.
const mostLeave = 3 * time.Second

func (p *process) run(ctx context.Context) (err error) {
	running, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	p.fail = fail
	end := func() { fail(context.Cause(ctx)) }
	started := context.AfterFunc(ctx, end)
	defer started()
	defer func() {
		fail(nil)
		err = errors.Join(err, p.close())
	}()
	if err := p.start(running); err != nil {
		return err
	}
	p.log.Info("started", "version", program.Version())
	p.upgrader.Started(p.loop)
	if p.leave != nil && started() {
		defer context.AfterFunc(ctx, func() {
			time.AfterFunc(mostLeave, end)
			p.loop.Post(func() { p.leave(end) })
		})()
	}
	p.loop.Run(running)
	if ctx.Err() == nil {
		return context.Cause(running)
	}
	p.log.Info("stopping")
	return nil
}

func (p *process) start(ctx context.Context) error {
	if err := p.lockData(); err != nil {
		return err
	}
	if err := p.keepOutCopy(ctx); err != nil {
		return err
	}
	startRole := map[config.Role]func(context.Context) error{
		config.Ground: p.startGround, config.Relay: p.startRelay, config.Controller: p.startController, config.Agent: p.startAgent,
		config.Builder: p.startBuilder,
	}[p.Role]
	if err := startRole(ctx); err != nil {
		return err
	}
	return p.serveMetrics()
}

func (p *process) closeLater(closer io.Closer) { p.closers = append(p.closers, closer) }

func (p *process) close() (err error) {
	for _, closer := range slices.Backward(p.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// restart follows damage to the stored state, which is set aside as it opens.
func (p *process) restart(damage error) {
	p.log.Error("the stored state is damaged; starting again without it", "error", damage)
	p.startAgain()
}

// startAgain runs this program again in the same process, so that it needs no supervisor.
func (p *process) startAgain() {
	p.log.Error("cannot start again", "error", p.upgrader.Restart())
	os.Exit(1)
}

// newLogger stamps records with fleet time, like every other time shown.
func newLogger(w io.Writer, asJSON bool, level slog.Level, now func() time.Time) *slog.Logger {
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: func(groups []string, attr slog.Attr) slog.Attr {
		if attr.Key == slog.TimeKey && len(groups) == 0 {
			attr.Value = slog.TimeValue(now().UTC())
		} else if err, ok := attr.Value.Any().(error); ok {
			attr.Value = slog.StringValue(err.Error()) // some would print a stack trace
		}
		return attr
	}}
	if asJSON {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}
