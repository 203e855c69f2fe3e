// Package container runs a release's image under runc.
//
// runc starts a container and exits, which leaves the container to its shim. So
// containers are logged, stopped and adopted as any process is.
//
//	DIR/container/releases/ID   the unpacked image, which instances share
//	DIR/container/bundles/ID    an instance's configuration, and what it writes
//	DIR/container/runc          runc's own state
package container

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent/appdir"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/process"
	"lodestar/internal/runtime/shim"
)

// cleanTimeout bounds `runc delete`, which waits for the container's processes to die.
const cleanTimeout = 30 * time.Second

type launcher struct {
	*appdir.Tree
	config process.Config
	// fallback runs an image that names no user, or root.
	fallback user
	// sync makes a file or a directory durable.
	sync func(path string) error
	// kept counts the installs that need each layer and have no link to it, under sweeping.
	sweeping sync.Mutex
	kept     map[string]int
	hosts    hosts
	owners   owners
}

// New returns the container runtime, beside the process runtime that config
// made. It works without runc: each start then fails, and says why.
func New(config process.Config, processes *process.Runtime) (_ *process.Runtime, err error) {
	l := &launcher{config: config, fallback: user{uid: nobody, gid: nobody}, sync: files.SyncDir, kept: map[string]int{}}
	if uid, gid := processes.User(); uid > 0 {
		l.fallback = user{uid: uint32(uid), gid: uint32(gid)}
	}
	if l.Tree, err = appdir.Open(config.Loop, config.Dir, string(spec.Container), l.install); err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(l.Own(layersDir), 0o700), os.MkdirAll(l.Own(viewDir), 0o700)); err != nil {
		return nil, err
	}
	l.Parts, l.OnDiscard = layersOf, l.sweepLayers
	l.sweepLayers()
	l.Sweep(l.Own("bundles"), l.Clean)
	l.hosts.bundles, l.hosts.addresses, processes.FollowAddresses = l.Own("bundles"), processes.Addresses, l.hosts.follow
	return processes.Sibling(l.Tree, l)
}

// Available reports whether this machine can run containers.
func Available() bool { return checkRunc() == nil }

func checkRunc() error {
	if _, err := exec.LookPath("runc"); err != nil {
		return errors.New("runc is not on the agent's PATH; install it on this machine, as with apt install runc")
	}
	if os.Geteuid() != 0 {
		return errors.New("only an agent that runs as root can run containers")
	}
	return nil
}

func (l *launcher) runc(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "runc", append([]string{"--root", l.Own("runc")}, args...)...)
	cmd.SysProcAttr, cmd.Env = &syscall.SysProcAttr{Setsid: true}, []string{"PATH=" + os.Getenv("PATH")}
	return cmd
}

func (l *launcher) bundle(id string) string { return l.Own("bundles", id) }

func (l *launcher) Plan(launch process.Launch) (process.Plan, error) {
	if err := checkRunc(); err != nil {
		return process.Plan{}, err
	}
	image, err := installed(launch.Files)
	if err != nil {
		return process.Plan{}, err
	}
	image.config = asGiven(image.config, launch.Spec)
	config := image.config
	var runAs user
	var volumes []imageVolume
	view := func(look func(root string) error) error { return l.view(image, look) }
	if err := view(func(root string) (err error) {
		if volumes, err = l.imageVolumes(launch, config, root); err != nil {
			return err
		}
		runAs, err = chooseUser(root, launch.Spec, config.User, l.fallback)
		return err
	}); err != nil {
		return process.Plan{}, err
	}
	if err := launch.ProvideVolumes(int(runAs.uid), int(runAs.gid)); err != nil {
		return process.Plan{}, err
	}
	description, err := describe(launch, config, runAs, volumes)
	if err != nil {
		return process.Plan{}, err
	}
	runc := l.runc(context.Background(), "run", "--detach", "--bundle", l.bundle(launch.ID), launch.ID)
	plan := process.Plan{
		UID: int(runAs.uid), GID: int(runAs.gid),
		Request: shim.Request{Kind: shim.Container, Path: runc.Path, Args: runc.Args, Env: runc.Env, Signal: launch.StopSignal(config.StopSignal)},
	}
	if runAs.uid == 0 { // it reaches any data, and its image may give that to another user
		plan.UID, plan.GID = -1, -1
	}
	plan.Start = func(cmd *exec.Cmd) error {
		err := l.WithRoom(func() error {
			// Any user of the container may read its files, and no other can reach them.
			return errors.Join(l.writeBundle(launch.ID, description), l.hosts.begin(launch), l.noteInUse(launch), launch.WriteConfig(environment(launch, config, runAs), 0o444, -1, -1))
		})
		if err := errors.Join(err, l.seedVolumes(launch, config, view, volumes, runAs), l.tendStubs(launch, volumes)); err != nil {
			return err
		}
		l.noteMounted(launch, volumes)
		return shim.OnDoomedThread(func() error {
			bundle := l.bundle(launch.ID)
			if err := cmp.Or(l.mountRoot(image, bundle, runAs), unix.Chdir(bundle)); err != nil {
				return err
			}
			if err := launch.MountData(); err != nil {
				return err
			}
			for _, volume := range volumes {
				if err := volume.pinInner(bundle); err != nil {
					return err
				}
			}
			if err := pinVolumes(l.bundle(launch.ID), spec.HostVolumes(launch.Spec)); err != nil {
				return err
			}
			return cmd.Start()
		})
	}
	return plan, nil
}

func (l *launcher) writeBundle(id string, description *specs.Spec) error {
	bundle := l.bundle(id)
	for _, name := range []string{"upper", "work", bundleRoot} {
		if err := os.MkdirAll(filepath.Join(bundle, name), 0o755); err != nil {
			return err
		}
	}
	text, err := json.Marshal(description)
	// The top of the upper directory is the container's /.
	return errors.Join(err, os.Chmod(filepath.Join(bundle, "upper"), 0o755), os.WriteFile(filepath.Join(bundle, "config.json"), text, 0o600))
}

func (l *launcher) Clean(id string) error {
	defer l.sweepLayers()
	if _, err := os.Stat(l.Own("runc", id)); err == nil { // runc keeps its state and control groups until then
		ctx, cancel := context.WithTimeout(context.Background(), cleanTimeout)
		defer cancel()
		if output, err := l.runc(ctx, "delete", "--force", id).CombinedOutput(); err != nil {
			return errors.Join(fmt.Errorf("runc delete: %w: %s", err, bytes.TrimSpace(output)), os.RemoveAll(l.bundle(id)))
		}
	}
	return os.RemoveAll(l.bundle(id))
}
