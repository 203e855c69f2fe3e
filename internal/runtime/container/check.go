package container

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"lodestar/internal/platform/procs"
	"lodestar/internal/runtime/process"
	"lodestar/internal/runtime/shim"
)

// shimDir is where a container with a health command finds the agent's program.
// That command needs a shim inside the container: its orphans would otherwise go
// to the container's process 1, and few programs wait for children that are not theirs.
const shimDir = "/lodestar/shim"

// shimMounts show this program and any libraries that it was linked with. They
// are read-only, or the container's root could write to the machine's programs.
func shimMounts() (list []specs.Mount) {
	self, err := os.Executable()
	if err != nil {
		return nil
	}
	files := map[string]string{shim.Name: self}
	mappings, _ := os.ReadFile("/proc/self/maps") // the agent could not run without it
	for line := range strings.Lines(string(mappings)) {
		if _, file, ok := strings.Cut(strings.TrimSpace(line), " /"); ok && strings.Contains(path.Base(file), ".so") {
			files[path.Base(file)] = "/" + file
		}
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		// It may have been replaced, or be closed to the container's user.
		if info, err := os.Stat(files[name]); err != nil || info.Mode()&0o004 == 0 || name == shim.Name && info.Mode()&0o001 == 0 {
			return nil
		}
		list = append(list, mount("bind", files[name], path.Join(shimDir, name), "bind,nosuid,nodev,ro"))
	}
	return list
}

// shimCommand runs the shim among a container's mounts. It is nil if there is none.
func shimCommand(mounts []specs.Mount) []string {
	var program, loader, libraries []string
	for _, m := range mounts {
		switch dir, name := path.Split(m.Destination); {
		case dir != shimDir+"/":
		case name == shim.Name:
			program = []string{m.Destination}
		case strings.HasPrefix(name, "ld-"):
			loader = []string{m.Destination}
		default:
			libraries = append(libraries, m.Destination)
		}
	}
	if libraries != nil {
		loader = append(loader, "--preload", strings.Join(libraries, " "))
	}
	return append(loader, program...)
}

func (l *launcher) Check(ctx context.Context, launch process.Launch) error {
	var description specs.Spec
	text, err := os.ReadFile(filepath.Join(l.bundle(launch.ID), "config.json"))
	if err == nil {
		err = json.Unmarshal(text, &description)
	}
	if err != nil {
		return err
	}
	command := launch.Expand(launch.Spec.Health.Exec, inside(launch).Environment(map[string]string{}))
	program := shimCommand(description.Mounts)
	if program == nil {
		return l.checkWithoutShim(ctx, launch.ID, command)
	}
	cmd := l.runc(context.Background(), append([]string{"exec", launch.ID}, program...)...)
	return shim.RunCheck(ctx, cmd, (*exec.Cmd).Start, shim.Request{Args: command})
}

// checkWithoutShim is for a container that has none, as one that release 1.0 started.
func (l *launcher) checkWithoutShim(ctx context.Context, id string, command []string) error {
	pidFile := filepath.Join(l.bundle(id), "check.pid")
	defer os.Remove(pidFile)
	cmd := l.runc(ctx, append([]string{"exec", "--pid-file", pidFile, id}, command...)...)
	cmd.Cancel = func() error {
		text, _ := os.ReadFile(pidFile) // without it, the command has not begun
		pid, _ := strconv.Atoi(string(text))
		if check, found := procs.Find(pid); found && check.DescendsFrom(cmd.Process.Pid) && check.Group == pid {
			return check.SignalGroup(unix.SIGKILL)
		}
		return cmd.Process.Kill()
	}
	cmd.WaitDelay = time.Second
	return cmd.Run()
}
