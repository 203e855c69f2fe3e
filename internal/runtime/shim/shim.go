// Package shim is the small process between an agent and each command that it runs.
//
// A shim is the agent's own program under another name. It outlives the agent,
// and does what only a command's parent can: it inherits every process that the
// command orphans, so none escapes a stop; it sees the exit status; and it reads
// the output from a pipe, so that no state of the disk reaches the command.
//
// It reads one Request on its standard input, and writes News to its standard
// output. Both are gobs, and are only added to. SIGTERM asks it to stop the command.
package shim

import (
	"context"
	"encoding/gob"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"time"

	"lodestar/internal/cluster/agent/mask"
	"lodestar/internal/runtime/cgroup"
	"lodestar/internal/runtime/landlock"
)

// Name is the one by which this program is run as a shim.
const Name = "lodestar-shim"

// Taking over here makes any program that starts shims able to be one. It also spares a shim the
// memory of most other packages' initialisers, while it imports nothing that Go initialises late.
func init() {
	if isShim() && Errand() == "" {
		Serve(nil, nil)
	}
	if len(os.Args) > 0 && os.Args[0] == GuardName {
		guard()
	}
}

// Kind says when a command has ended.
type Kind uint8

const (
	// Task ends with its first process.
	Task Kind = iota
	// Check is a Task that is also stopped when the shim's input is closed.
	Check
	// Service may put itself in the background: if its first process soon exits
	// with status 0, those that it has left take its place.
	Service
	// Container's first process is a runtime, which starts one other and exits.
	// Only that one is sent the stop signal, as under Docker.
	Container
)

// Request is a command to run.
type Request struct {
	Kind Kind
	// Path is empty to look for Args[0] on the shim's own PATH, and pass on its own environment.
	Path      string
	Args, Env []string
	Dir       string
	// Umask is nil for 022.
	Umask *uint32
	// User is nil for the shim's own. Capabilities are those that it keeps.
	User         *User
	Capabilities []uintptr
	Landlock     *landlock.Rules

	// Mark, unless it is 0, becomes its limit on file locks. Linux ignores that limit, and it
	// passes to every descendant, so those can be found if the shim is killed.
	Mark int64

	// Log is the file for its output. Without one, the output is dropped.
	Log  string
	Mask mask.Mask
	// Outcome is a file for the Outcome, in case nobody hears it.
	Outcome string

	// Memory is a limit in bytes. The shim makes Cgroup for it, except for a
	// Container. Where it cannot, it measures the processes itself.
	Memory int64
	Cgroup cgroup.Dir
	// CPUGroup, if the shim can make it, gives the command the time of CPU cores, on any of the agent's.
	CPU      float64
	CPUGroup cgroup.Dir

	// Signal asks the processes to end, and SIGKILL follows after Grace.
	Signal syscall.Signal
	Grace  time.Duration
	// Timeout, unless it is 0, stops the command whether or not any agent is there.
	Timeout time.Duration
	// Expires, unless it is 0, is the Uptime after which the command is not started.
	Expires time.Duration
	// IsWork is set for a hook or a job, whose success says that what it sent has been passed on.
	IsWork bool
	// Guarded, unless it is empty, is a directory. The command is killed once a disk is mounted on, above or below that.
	Guarded string
	// Self is the agent's user, for a shim that was started with FreezeMounts.
	Self *User
	// IsFirst is set for a shim that was started with MakeFirst. The numbers in its News are those of its namespace.
	IsFirst bool
}

// User is who a command runs as.
type User struct {
	UID, GID uint32
	Groups   []uint32
}

// News is one message from a shim.
type News struct {
	// Main is the command's first process, or one that has taken its place.
	// It is 0 once the command has ended, while what it left is being stopped.
	Main int
	// Outcome is in the last, which follows the end of all the command's processes.
	Outcome *Outcome
}

// Outcome is how a command ended.
type Outcome struct {
	// Problem is empty for an exit with status 0.
	Problem string
	// Errno is set if the command could not be started.
	Errno syscall.Errno
	// OutOfMemory is set if it failed after a kill at its limit.
	OutOfMemory bool
	// TimedOut is set if it was stopped at its Timeout.
	TimedOut bool
	// Interrupted is set if the shim was told to stop it before it had ended.
	Interrupted bool
	// Unlogged is the end of its output, if the disk did not take that.
	Unlogged string
}

// endingSuffix names an empty file beside the outcome's, for an agent that has no pipe to the shim.
const endingSuffix = ".ending"

// IsEnding reports whether the command with that outcome file has ended, whatever it has left running.
func IsEnding(outcome string) bool {
	_, err := os.Lstat(outcome + endingSuffix)
	return err == nil
}

// Command makes a shim, which shows the label in its arguments.
func Command(label string) *exec.Cmd {
	return &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{Name, label}, Dir: "/", Env: frugal(),
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
}

// Shim is one that has started. It does nothing until it is sent a Request, and
// exits if its agent goes first. So nothing runs that the agent has not recorded.
type Shim struct {
	PID           int
	input, output *os.File
}

// Start starts a command that runs a shim, by way of start. The caller must wait for its process.
func Start(cmd *exec.Cmd, start func(*exec.Cmd) error) (*Shim, error) {
	theirInput, input, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirInput.Close()
	output, theirOutput, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, input.Close())
	}
	defer theirOutput.Close()
	cmd.Stdin, cmd.Stdout = theirInput, theirOutput
	if err := start(cmd); err != nil {
		return nil, errors.Join(err, input.Close(), output.Close())
	}
	return &Shim{PID: cmd.Process.Pid, input: input, output: output}, nil
}

// Run sends the request, and tells of each main process until the command has
// ended. It returns nil if the shim was killed, or after Close.
func (s *Shim) Run(request Request, started func(pid int)) *Outcome {
	if gob.NewEncoder(s.input).Encode(request) != nil {
		return nil
	}
	for messages := gob.NewDecoder(s.output); ; {
		var news News
		if messages.Decode(&news) != nil || news.Outcome != nil {
			return news.Outcome
		}
		started(news.Main)
	}
}

// Close lets go of the shim.
func (s *Shim) Close() {
	s.input.Close()
	s.output.Close()
}

// RunCheck runs a health command until it or ctx ends, and leaves none of its processes.
func RunCheck(ctx context.Context, cmd *exec.Cmd, start func(*exec.Cmd) error, request Request) error {
	s, err := Start(cmd, start)
	if err != nil {
		return err
	}
	const patience = 5 * time.Second
	stop := context.AfterFunc(ctx, func() {
		s.Close()
		time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }) // it has all but surely been waited for
	})
	request.Kind, request.Signal = Check, syscall.SIGKILL
	outcome := s.Run(request, func(int) {})
	s.Close()
	err = cmd.Wait()
	switch {
	case !stop():
		return errors.New("it took too long")
	case outcome == nil:
		return errors.Join(errors.New("it could not be run"), err)
	case outcome.Problem != "":
		return errors.New(outcome.Problem)
	}
	return nil
}
