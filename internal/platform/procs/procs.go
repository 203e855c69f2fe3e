// Package procs reads the machine's processes from /proc.
package procs

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const tick = 10 * time.Millisecond // on every architecture that Linux now has

// Process is one as it was when it was read.
type Process struct {
	PID, Parent, Group, Session int
	// Zombie is true once it has exited, until its parent has waited for it.
	Zombie bool
	// Start is in clock ticks since the boot.
	Start int64
	// Resident is in bytes, and counts pages that it shares with others.
	Resident int64
	// CPU is its processor time, with that of the children which it has waited for.
	CPU time.Duration
}

// Find reads one process. It is false if there is none.
func Find(pid int) (Process, bool) {
	// Positions among the fields after the name, which may hold anything.
	const state, parent, group, session, times, threads, start, resident = 0, 1, 2, 3, 11, 17, 19, 21
	stat := read(pid, "stat")
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= resident {
		return Process{}, false
	}
	number := func(at int) int64 {
		n, _ := strconv.ParseInt(fields[at], 10, 64) // the kernel wrote it
		return n
	}
	return Process{
		PID: pid, Parent: int(number(parent)), Group: int(number(group)), Session: int(number(session)),
		// A first thread that has ended shows as a zombie while the others run on.
		Zombie: fields[state] == "Z" && number(threads) <= 1,
		Start:  number(start), Resident: number(resident) * int64(os.Getpagesize()),
		CPU: time.Duration(number(times)+number(times+1)+number(times+2)+number(times+3)) * tick,
	}, true
}

// read gives nothing for a process that has ended, or that is not ours to read.
func read(pid int, file string) []byte {
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	return data
}

// Arguments include the program's name.
func (p Process) Arguments() []string { return p.list("cmdline") }

// Environment is what it started with, unless it has written over that.
func (p Process) Environment() []string { return p.list("environ") }

func (p Process) list(file string) []string {
	return strings.Split(strings.TrimSuffix(string(read(p.PID, file)), "\x00"), "\x00")
}

// User is the real user id, or -1.
func (p Process) User() int {
	if uid, ok := p.field("status", "Uid:"); ok {
		return int(uid)
	}
	return -1
}

// LockLimit is the soft limit on its file locks, or 0 if it has none.
func (p Process) LockLimit() int64 {
	limit, _ := p.field("limits", "Max file locks")
	return limit
}

// InUse is the memory that the kernel could not take back by dropping a cache.
// Pages that processes share are divided among them.
func (p Process) InUse() int64 {
	anonymous, ok := p.field("smaps_rollup", "Pss_Anon:")
	shared, _ := p.field("smaps_rollup", "Pss_Shmem:")
	if !ok { // a process can bar others from its mappings
		anonymous, _ = p.field("status", "RssAnon:")
	}
	return (anonymous + shared) << 10
}

func (p Process) field(file, name string) (value int64, ok bool) {
	_, rest, _ := bytes.Cut(read(p.PID, file), []byte("\n"+name))
	_, err := fmt.Sscan(string(rest), &value)
	return value, err == nil
}

// Table is many processes.
type Table []Process

// List reads every process.
func List() (all Table) {
	entries, _ := os.ReadDir("/proc") // without it, there is nothing to find
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if p, ok := Find(pid); ok {
				all = append(all, p)
			}
		}
	}
	return all
}

// Descendants reads those of one process. Where the kernel lists each thread's children, it reads no others.
func Descendants(root int) (found Table) {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		return List().Trees(func(p Process) bool { return p.Parent == root })
	}
	for parents := []int{root}; len(parents) > 0; parents = parents[1:] {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", parents[0])) // it may have ended
		for _, thread := range threads {
			for child := range strings.FieldsSeq(string(read(parents[0], "task/"+thread.Name()+"/children"))) {
				pid, _ := strconv.Atoi(child) // the kernel wrote it
				if p, ok := Find(pid); ok {
					found, parents = append(found, p), append(parents, pid)
				}
			}
		}
	}
	return found
}

// Where keeps the processes that match.
func (t Table) Where(matches func(Process) bool) Table {
	return slices.DeleteFunc(slices.Clone(t), func(p Process) bool { return !matches(p) })
}

// Trees keeps the processes that match, and all their descendants.
func (t Table) Trees(matches func(Process) bool) (found Table) {
	children := map[int]Table{}
	for _, p := range t {
		if matches(p) {
			found = append(found, p)
		} else {
			children[p.Parent] = append(children[p.Parent], p)
		}
	}
	for i := 0; i < len(found); i++ {
		// A table is not read in an instant, so one that is older than its parent had another of that number.
		found = append(found, children[found[i].PID].Where(func(child Process) bool { return child.Start >= found[i].Start })...)
	}
	return found
}

// Age is how long ago the process started.
func (p Process) Age() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // it fails only for an unknown clock
	return max(0, time.Duration(now.Nano())-time.Duration(p.Start)*tick)
}
