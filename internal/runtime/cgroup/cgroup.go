// Package cgroup gives an instance a control group, on either version.
//
// On version 2 they lie in the subtree that systemd delegates to lodestar-apps.service. They
// cannot lie under the agent's own, since a group that divides its memory can hold no process, and
// systemd would fail to start the agent there again. With no such subtree they lie under
// /lodestar. On version 1 they lie under the agent's.
package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	root = "/sys/fs/cgroup"
	// ownParent is for a machine where nothing is delegated.
	ownParent = "/lodestar"
	// Variable names the delegated group, from the root of the hierarchy.
	Variable = "LODESTAR_CGROUP"
)

// parentIn is the group that holds the instances' groups, in a hierarchy of version 2.
// The delegated one is absent until its unit has been started from the present package.
func parentIn(root string) string {
	delegated := filepath.Join("/", os.Getenv(Variable))
	if _, err := os.Stat(filepath.Join(root, delegated)); err != nil || delegated == "/" {
		return ownParent
	}
	return delegated
}

func isVersion2(dir string) bool {
	var mount unix.Statfs_t
	return unix.Statfs(dir, &mount) == nil && mount.Type == unix.CGROUP2_SUPER_MAGIC
}

// Unified reports whether the machine has version 2 alone.
func Unified() bool { return isVersion2(root) }

// Name is an instance's group, as runc takes it.
func Name(id string) string {
	if Unified() {
		return filepath.Join(parentIn(root), id)
	}
	return "lodestar-" + id
}

// Dir is the directory of a group.
type Dir string

// Of is where the group for an instance's memory is, or would be.
func Of(id string) Dir { return under("memory", id) }

// OfCPU is the same for its processor time. On version 2 they are one group.
func OfCPU(id string) Dir { return under("cpu", id) }

func under(controller, id string) Dir {
	if Unified() {
		return Dir(filepath.Join(root, Name(id)))
	}
	var own string
	groups, _ := os.ReadFile("/proc/self/cgroup") // without it, the group is not found either
	for line := range strings.Lines(string(groups)) {
		if fields := strings.SplitN(strings.TrimSpace(line), ":", 3); len(fields) == 3 && slices.Contains(strings.Split(fields[1], ","), controller) {
			own = filepath.Join(root, controller, fields[2])
		}
	}
	if _, err := os.Stat(own); err != nil { // in a container, the mount is the agent's own group
		own = filepath.Join(root, controller)
	}
	return Dir(filepath.Join(own, Name(id)))
}

// CountsSwap reports whether the kernel can limit a group's swap.
func CountsSwap() bool {
	pattern := "memory/memory.memsw.limit_in_bytes"
	if Unified() {
		pattern = "*/memory.swap.max" // the root has none
	}
	found, _ := filepath.Glob(filepath.Join(root, pattern)) // the pattern is sound
	return len(found) > 0
}

// Create makes the group, with a limit on its memory. Swap adds nothing to that, or an app that leaks would fill it first.
func (d Dir) Create(limit int64) error {
	file, swapFile, swap := "memory.limit_in_bytes", "memory.memsw.limit_in_bytes", limit
	if Unified() {
		file, swapFile, swap = "memory.max", "memory.swap.max", 0
		if err := Dir(filepath.Dir(string(d))).divide(root, "memory"); err != nil {
			return err
		}
	}
	if err := os.Mkdir(string(d), 0o755); err != nil {
		return err
	}
	err := d.write(file, strconv.FormatInt(limit, 10))
	if err == nil && CountsSwap() {
		err = d.write(swapFile, strconv.FormatInt(swap, 10))
	}
	if err != nil {
		return errors.Join(err, d.Remove())
	}
	return nil
}

// LimitCPU gives the group the time of so many cores, and makes it if it is not there.
func (d Dir) LimitCPU(cores float64) error {
	const period = 100_000 // microseconds, which is the kernel's default
	file := "cpu.cfs_quota_us"
	if Unified() {
		file = "cpu.max"
		if err := Dir(filepath.Dir(string(d))).divide(root, "cpu"); err != nil {
			return err
		}
	}
	if err := os.Mkdir(string(d), 0o755); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return d.write(file, strconv.Itoa(int(cores*period)))
}

// divide gives a parent's groups a controller. It writes nothing above a delegated one.
func (d Dir) divide(root, controller string) error {
	if string(d) == filepath.Join(root, ownParent) {
		if err := errors.Join(Dir(root).write("cgroup.subtree_control", "+"+controller), os.MkdirAll(string(d), 0o755)); err != nil {
			return err
		}
	}
	return d.write("cgroup.subtree_control", "+"+controller)
}

func (d Dir) write(name, text string) error {
	file, err := os.OpenFile(filepath.Join(string(d), name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}

// Enter arranges that a child of this thread begins in the group. On version 1
// the thread itself moves there, so it must end once it has forked.
func (d Dir) Enter(child *syscall.SysProcAttr) (err error) {
	if !isVersion2(string(d)) {
		return d.write("tasks", "0")
	}
	child.UseCgroupFD = true
	child.CgroupFD, err = unix.Open(string(d), unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	return err
}

// RanOut reports whether the kernel has killed a process of the group for want of memory.
func (d Dir) RanOut() bool {
	for _, name := range []string{"memory.events", "memory.oom_control"} {
		text, _ := os.ReadFile(filepath.Join(string(d), name)) // each version has one of them
		_, rest, _ := strings.Cut(string(text), "\noom_kill ")
		var kills int
		if _, err := fmt.Sscan(rest, &kills); err == nil {
			return kills > 0
		}
	}
	return false
}

// Remove deletes a group that has no process, if it is there.
func (d Dir) Remove() error {
	if err := unix.Rmdir(string(d)); err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("removing %s: %w", d, err)
	}
	return nil
}
