package process

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"lodestar/internal/agent"
	"lodestar/internal/wire"
)

const recordFormat = 1

// record is what the next agent needs in order to adopt an instance. It is not
// synced, since no process outlives a loss of power.
type record struct {
	Format   uint8          `cbor:"1,keyasint"`
	Instance agent.Instance `cbor:"2,keyasint"`
	Port     int            `cbor:"3,keyasint"`
	// PID is 0 in the record that is written before the process starts.
	PID   int    `cbor:"4,keyasint,omitempty"`
	Birth string `cbor:"5,keyasint,omitempty"`
	// StopSignal is 0 for SIGTERM.
	StopSignal unix.Signal `cbor:"6,keyasint,omitempty"`
	// OwnCopy and OwnUser are false for what was started when apps shared their
	// releases' files and one user.
	OwnCopy bool `cbor:"7,keyasint,omitempty"`
	OwnUser bool `cbor:"8,keyasint,omitempty"`
	// Lender is the user and group that had the app's data before a hook of another user.
	Lender *[2]int `cbor:"9,keyasint,omitempty"`
}

func (in *instance) save() error {
	in.Format = recordFormat
	return in.runtime.Replace(in.runtime.Own("instances", in.Instance.ID), wire.Encode(in.record), 0o600)
}

// birth tells a process from any other that has had, or will have, its number.
func birth(pid int) string {
	const startTime = 19 // among the fields after the name
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= startTime || string(fields[0]) == "Z" {
		return ""
	}
	return fmt.Sprintf("%s %s", bytes.TrimSpace(boot), fields[startTime])
}

// Marker is the variable by which an instance's first process can be found.
func Marker(id string) string { return "LODESTAR_INSTANCE=" + id }

// findMarked finds the process of an agent that died before it could record it.
func findMarked(id string) (pid int) {
	environments, _ := filepath.Glob("/proc/[0-9]*/environ") // the pattern is well formed
	for _, path := range environments {
		environment, _ := os.ReadFile(path) // others' processes are not ours to read
		pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
		if session, _ := unix.Getsid(pid); session == pid && slices.Contains(strings.Split(string(environment), "\x00"), Marker(id)) {
			return pid
		}
	}
	return 0
}

// findSurvivors opens the recorded instances that still run, and drops the rest.
func (r *Runtime) findSurvivors() ([]*instance, error) {
	entries, err := os.ReadDir(r.Own("instances"))
	if err != nil {
		return nil, err
	}
	var survivors []*instance
	for _, entry := range entries {
		path := r.Own("instances", entry.Name())
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		saved, err := wire.Decode[record](data)
		if err == nil && saved.Format > recordFormat {
			return nil, fmt.Errorf("%s has format %d, and this version reads up to %d", path, saved.Format, recordFormat)
		}
		in, damaged := &instance{record: saved}, err != nil || saved.Instance.ID != entry.Name()
		if in.PID == 0 || damaged {
			in.PID = findMarked(entry.Name())
			in.Birth = birth(in.PID)
		}
		switch {
		case in.PID <= 1 || in.Birth == "" || birth(in.PID) != in.Birth:
		case damaged: // it cannot be adopted, and must not run twice
			in.signal(unix.SIGKILL)
		case in.open() == nil:
			survivors = append(survivors, in)
			continue
		}
		r.cleanUp(entry.Name(), saved)
		r.Warn("cannot drop a record", os.Remove(path))
	}
	return survivors, nil
}
