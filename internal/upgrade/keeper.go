package upgrade

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/release"
	"lodestar/internal/spec"
)

// ErrRestart is given to Stop when the caller must close the node and Restart.
var ErrRestart = errors.New("a trial is due")

// Keeper knows which program a node runs, and changes it. Once its Node is set,
// it is safe for concurrent use.
type Keeper struct {
	Node
	dir string
	log *slog.Logger
	// guard is set in a candidate.
	guard *os.File
	mu    struct {
		sync.Mutex
		state state
	}
}

// Node is what a keeper needs of the running node. Its functions may block.
type Node struct {
	// Install makes dir hold exactly a release's files.
	Install func(release digest.Sum, dir string) error
	Ready   func() bool
	// Stop stops the node, for a reason.
	Stop func(reason error)
	// Speed is how many times faster fleet time runs than the wall clock.
	Speed float64
}

// Want is a program to run. With a zero Release, it is the installed one.
type Want struct {
	Release    digest.Sum
	Generation uint64
	Spec       spec.App
}

// Status is what a node tells its site of its program.
type Status struct {
	Release digest.Sum `json:"release"`
	// Settled is false during a trial, or just before one.
	Settled bool     `json:"settled"`
	Ready   bool     `json:"ready"`
	Failure *Failure `json:"failure,omitempty"`
}

// running is Status without Ready, and so never waits for the node.
func (k *Keeper) running() Status {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.mu.state
	status := Status{Release: s.Current.Release, Settled: s.Trial == nil, Failure: s.Failure}
	if k.guard != nil {
		status.Release = s.Trial.Program.Release
	}
	return status
}

// passed reports whether a later generation has proved itself here. It holds
// even if the node's other state is lost, or old intents are replayed.
func (k *Keeper) passed(generation uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return generation < k.mu.state.Generation
}

// begin stops the node for a trial of another program. A release that can
// never work here is noted as failed. An error is one that may pass. mayStop is
// asked once others can see that a trial is due, so two never go together.
func (k *Keeper) begin(want Want, mayStop func() bool) error {
	if k.guard != nil {
		k.Stop(errors.New("the upgrade was withdrawn during its trial"))
		return nil
	}
	const leastDeadline = 10 * time.Second
	wall := func(d spec.Duration) time.Duration { return time.Duration(float64(d) / k.Speed) }
	t := trial{Program: program{Release: want.Release}, Generation: want.Generation, Deadline: readyWithin}
	if !want.Release.IsZero() {
		t.MinHealthy, t.Deadline = wall(want.Spec.Rollout.MinHealthy), max(leastDeadline, wall(want.Spec.Rollout.Deadline))
		if err := k.Install(want.Release, k.releaseDir(want.Release)); err != nil {
			return err
		}
		if unfit := k.locate(&t.Program, want.Spec.Command); unfit != nil {
			k.mu.Lock()
			defer k.mu.Unlock()
			k.mu.state.Failure = &Failure{Release: want.Release, Generation: want.Generation, Problem: unfit.Error()}
			return k.saveLocked()
		}
	}

	k.mu.Lock()
	k.mu.state.Trial = &t
	k.mu.Unlock()
	allowed := mayStop()
	k.mu.Lock()
	defer k.mu.Unlock()
	if !allowed {
		k.mu.state.Trial = nil
		return nil
	}
	if err := k.saveLocked(); err != nil {
		k.mu.state.Trial = nil
		return err
	}
	k.Stop(ErrRestart)
	return nil
}

// always is mayStop for a node that has no group to think of.
func always() bool { return true }

// locate finds this architecture's program in an installed release.
func (k *Keeper) locate(p *program, command []string) (err error) {
	if len(command) != 1 {
		return errors.New("the command must be one word: the new program's path in the release")
	}
	if p.File = strings.ReplaceAll(command[0], "$ARCH", runtime.GOARCH); !filepath.IsLocal(p.File) {
		return fmt.Errorf("%s is outside the release", p.File)
	}
	if p.Sum, err = syncAndHash(k.path(*p)); err != nil {
		return fmt.Errorf("the release has no program %s: %w", p.File, errors.Unwrap(err))
	}
	return nil
}

// sweep deletes the files of programs that are of no more use, but for some.
func (k *Keeper) sweep(keep ...digest.Sum) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.mu.state.Trial != nil {
		return
	}
	entries, _ := os.ReadDir(k.dir) // a node that was never upgraded has none
	for _, entry := range entries {
		var id digest.Sum
		if id.UnmarshalText([]byte(entry.Name())) == nil && id != k.mu.state.Current.Release && !slices.Contains(keep, id) {
			if err := release.Remove(k.releaseDir(id)); err != nil {
				k.log.Warn("cannot delete an old program", "error", err)
			}
		}
	}
}

func (k *Keeper) releaseDir(id digest.Sum) string { return filepath.Join(k.dir, id.String()) }

func (k *Keeper) saveLocked() error { return save(filepath.Join(k.dir, stateFile), k.mu.state) }
