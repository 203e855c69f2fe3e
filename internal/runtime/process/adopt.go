package process

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/procs"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/shim"
)

// findSurvivors opens the recorded instances that still run, and the hooks whose
// outcome nobody has heard. It ends what is left of the rest, so none runs twice.
func (r *Runtime) findSurvivors() (survivors []*instance, err error) {
	entries, err := os.ReadDir(r.Own("instances"))
	if err != nil {
		return nil, err
	}
	var ending sync.WaitGroup
	defer ending.Wait()
	for _, entry := range entries {
		in := &instance{runtime: r, adopted: true}
		in.record, err = readRecord(r.Own("instances", entry.Name()), entry.Name())
		switch {
		case errors.Is(err, errDamaged):
			r.Warn("ending an instance", fmt.Errorf("the record of %s: %w", entry.Name(), err))
			in.Instance.ID = entry.Name()
		case err != nil:
			return nil, err
		case in.Shim == 0 && in.PID == 0: // release 1.0 may have died just after the start
			for _, p := range procs.List().Where(func(p procs.Process) bool { return p.Session == p.PID && in.marks().AreOn(p) }) {
				in.PID, in.Birth = cmp.Or(in.PID, p.PID), cmp.Or(in.Birth, birth(p.PID))
			}
		}
		if in.open() == nil || in.endIsNews() {
			survivors = append(survivors, in)
			continue
		}
		ending.Go(func() {
			in.endStrays(min(in.Instance.Spec.Stop.Period(), spec.DefaultGrace)) // the agent's start waits for it
			if outcome := shim.ReadOutcome(in.outcomePath()); outcome != nil && outcome.Problem != "" && !outcome.Interrupted {
				in.markFailed()
			}
			in.cleanUp()
		})
	}
	return survivors, nil
}

// endIsNews reports whether an instance has ended, in this boot, in a way that its agent must hear of: a
// hook's outcome, or an exit that nobody asked for, which counts against a canary or a probation.
func (in *instance) endIsNews() bool {
	outcome := shim.ReadOutcome(in.outcomePath())
	if outcome == nil || !isOfThisBoot(in.ShimBirth) {
		return false
	}
	return in.Instance.Hook || !outcome.Interrupted
}

// Marker is the variable by which an instance's processes can be found.
func Marker(id string) string { return "LODESTAR_INSTANCE=" + id }

// mark finds those too that write over their environment. It is far above any limit that is meant.
func (in *instance) mark() int64 {
	return 1<<62 | int64(digest.Of([]byte(in.Instance.ID)).Short()>>2)
}

func (in *instance) marks() shim.Marks {
	return shim.Marks{Limit: in.mark(), Variable: Marker(in.Instance.ID)}
}

// strays finds an instance's processes when no shim can be asked to.
func (in *instance) strays() procs.Table {
	// What release 1.0 started has no mark, but most often stays in its
	// session. That number could be another's by now, hence the test of the user.
	session, data := -1, unix.Stat_t{}
	if now := birth(in.PID); in.Shim == 0 && isOfThisBoot(in.Birth) && (now == "" || now == in.Birth) && unix.Stat(in.launch().Data, &data) == nil && data.Uid != 0 {
		session = in.PID
	}
	return procs.List().Trees(func(p procs.Process) bool {
		return p.Session == session && p.User() == int(data.Uid) || in.marks().AreOn(p) || slices.Equal(p.Arguments(), shim.Command(in.Instance.ID).Args)
	}).Where(func(p procs.Process) bool { return !p.Zombie })
}

// endStrays stops them, and waits until they are gone. One that has been killed
// runs no more, so a disk that hangs and keeps it from exiting is not waited for.
func (in *instance) endStrays(grace time.Duration) {
	const poll, patience = 50 * time.Millisecond, 5 * time.Second
	// A search can take seconds on a busy computer, which must not come out of the grace.
	strays := in.strays()
	killAt, signalled := time.Now().Add(grace), map[int]bool{}
	if !in.killAt.IsZero() { // its group has had the signal
		killAt, signalled[in.PID] = in.killAt, true
	}
	for giveUpAt := time.Now().Add(grace + patience); len(strays) > 0; strays = in.strays() {
		for _, p := range strays {
			hasParent := slices.ContainsFunc(strays, func(other procs.Process) bool { return other.PID == p.Parent })
			if time.Now().After(killAt) { // a process may be gone already
				_ = p.Signal(unix.SIGKILL)
			} else if !hasParent && !signalled[p.Group] && p.Group != unix.Getpgrp() {
				signalled[p.Group] = p.SignalGroup(cmp.Or(in.StopSignal, unix.SIGTERM)) == nil
			}
		}
		if time.Now().After(giveUpAt) {
			return
		}
		time.Sleep(poll)
	}
}

// ReapInherited waits for the instances that exited while this process was
// another program, as it is during an upgrade. Call it before New.
func ReapInherited() {
	for _, p := range procs.List() {
		if p.Zombie && p.Parent == os.Getpid() && p.Session == p.PID {
			_, _ = unix.Wait4(p.PID, nil, unix.WNOHANG, nil)
		}
	}
}

// StopAll stops every process and container that an agent has left in its
// directory, each with its signal and grace period. That agent must not be running.
func StopAll(dir string) error {
	var records []string
	for _, own := range []string{".", string(spec.Container)} {
		entries, err := os.ReadDir(filepath.Join(dir, own, "instances"))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			records = append(records, filepath.Join(dir, own, "instances", entry.Name()))
		}
	}
	var stopping sync.WaitGroup
	for _, path := range records {
		r, err := readRecord(path, filepath.Base(path))
		if err != nil || !r.lives() {
			continue
		}
		stopping.Go(func() {
			r.askToStop()
			for end := time.Now().Add(r.Instance.Spec.Stop.Period() + time.Second); r.lives() && time.Now().Before(end); {
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	stopping.Wait()
	return nil
}

// askToStop sends the stop signal, or has the shim send it. The process may be gone already.
func (r *record) askToStop() {
	if r.Shim != 0 {
		r.signal(unix.SIGTERM)
	} else {
		r.signal(cmp.Or(r.StopSignal, unix.SIGTERM))
	}
}

// signal reaches the shim, or with none the main process's group, unless that process has gone.
func (r *record) signal(signal unix.Signal) {
	pid, born := r.watched()
	switch p, found := procs.Find(pid); {
	case !found || identityOf(p) != born:
	case r.Shim != 0:
		_ = p.Signal(signal)
	default:
		_ = p.SignalGroup(signal)
	}
}
