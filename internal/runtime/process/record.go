package process

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/procs"
	"lodestar/internal/protocol/wire"
	"lodestar/internal/runtime/cgroup"
)

const recordFormat = 1

// record is what the next agent needs in order to adopt an instance. It is not
// synced, since no process outlives a loss of power.
type record struct {
	Format   uint8          `cbor:"1,keyasint"`
	Instance agent.Instance `cbor:"2,keyasint"`
	Port     int            `cbor:"3,keyasint"`
	// PID is the main process, which the agent of release 1.0 watches. It is 0 until that has started.
	PID   int    `cbor:"4,keyasint,omitempty"`
	Birth string `cbor:"5,keyasint,omitempty"`
	// StopSignal is 0 for SIGTERM.
	StopSignal unix.Signal `cbor:"6,keyasint,omitempty"`
	// OwnCopy and OwnUser are false for what was started when apps shared their
	// releases' files and one user.
	OwnCopy bool `cbor:"7,keyasint,omitempty"`
	OwnUser bool `cbor:"8,keyasint,omitempty"`
	// Lender is the user and group that had the app's data before a hook or a successor of another user.
	Lender *[2]int `cbor:"9,keyasint,omitempty"`
	// Shim is 0 for what release 1.0 started, which prints straight to its log.
	Shim      int        `cbor:"10,keyasint,omitempty"`
	ShimBirth string     `cbor:"11,keyasint,omitempty"`
	Cgroup    cgroup.Dir `cbor:"12,keyasint,omitempty"`
	// AsRoot is set for a container that runs as root.
	AsRoot bool `cbor:"13,keyasint,omitempty"`
	// Forwards has the port that the shim holds for each variable with an address. Its key must be below that of Sum.
	Forwards map[string]string `cbor:"14,keyasint,omitempty"`
	CPUGroup cgroup.Dir        `cbor:"15,keyasint,omitempty"`
	// Beside is the container that still served when this one began, in a surge.
	Beside string `cbor:"16,keyasint,omitempty"`
	// Log is the number of the one that it writes.
	Log int `cbor:"17,keyasint,omitempty"`
	// Sum has the highest key, so it ends the file. It covers all the bytes
	// before it, a later program's fields too. Release 1.0 writes none.
	Sum []byte `cbor:"255,keyasint,omitempty"`
}

const sumSize = 8

func sumOf(data []byte) []byte {
	sum := digest.Of(data[:max(0, len(data)-sumSize)])
	return sum[:sumSize]
}

func (r record) encode() []byte {
	r.Sum = make([]byte, sumSize)
	data := wire.Encode(r)
	copy(data[len(data)-sumSize:], sumOf(data))
	return data
}

func (in *instance) save() error {
	in.Format = recordFormat
	return in.runtime.Replace(in.runtime.Own("instances", in.Instance.ID), in.encode(), 0o600)
}

var errDamaged = errors.New("it is damaged")

// RecordedEnv is the environment in an instance's record, or nil if that is not whole.
func RecordedEnv(path string) map[string]string {
	r, _ := readRecord(path, filepath.Base(path))
	return r.Instance.Env
}

// readRecord believes only a record that is whole. A wrong generation in one
// would outrank every real one, and a wrong process would be killed.
func readRecord(path, id string) (record, error) {
	data, err := os.ReadFile(path)
	if Exhausted(err) { // it says nothing of the record, whose instance may be healthy
		return record{}, err
	} else if err != nil {
		return record{}, errors.Join(errDamaged, err)
	}
	r, err := wire.Decode[record](data)
	summed := bytes.HasSuffix(data, sumOf(data))
	if summed && r.Format > recordFormat {
		return record{}, fmt.Errorf("%s has format %d, and this version reads up to %d", path, r.Format, recordFormat)
	}
	// A record with no sum says the most important things twice.
	in := r.Instance
	agrees := r.Sum == nil && r.Shim == 0 && r.Format == recordFormat &&
		in.Env["LODESTAR_APP"] == in.App && in.Env["LODESTAR_GENERATION"] == strconv.FormatUint(in.Generation, 10)
	if err != nil || in.ID != id || !summed && !agrees {
		return record{}, errDamaged
	}
	return r, nil
}

// watched is the process whose exit is the instance's.
func (r record) watched() (pid int, born string) {
	if r.Shim != 0 {
		return r.Shim, r.ShimBirth
	}
	return r.PID, r.Birth
}

// lives reports whether the watched process still runs.
func (r record) lives() bool {
	pid, born := r.watched()
	return pid > 1 && born != "" && birth(pid) == born
}

// birth tells a living process from any other that has had, or will have, its number.
func birth(pid int) string {
	if p, ok := procs.Find(pid); ok && !p.Zombie {
		return identityOf(p)
	}
	return ""
}

func identityOf(p procs.Process) string { return fmt.Sprint(bootID(), " ", p.Start) }

func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, start times alone tell processes apart
	return string(bytes.TrimSpace(id))
}

func isOfThisBoot(birth string) bool { return strings.HasPrefix(birth, bootID()+" ") }
