package container

import (
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"

	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/process"
)

func mount(kind, source, destination, options string) specs.Mount {
	return specs.Mount{Type: kind, Source: source, Destination: destination, Options: strings.Split(options, ",")}
}

func mounts(launch process.Launch, volumes []imageVolume) []specs.Mount {
	list := []specs.Mount{
		mount("proc", "proc", "/proc", "nosuid,noexec,nodev"),
		mount("tmpfs", "tmpfs", "/dev", "nosuid,mode=755,size=64m"),
		mount("devpts", "devpts", "/dev/pts", "nosuid,noexec,newinstance,ptmxmode=0666,mode=0620"),
		mount("tmpfs", "shm", "/dev/shm", "nosuid,noexec,nodev,mode=1777,size=64m"),
		mount("mqueue", "mqueue", "/dev/mqueue", "nosuid,noexec,nodev"),
		mount("sysfs", "sysfs", "/sys", "nosuid,noexec,nodev,ro"),
		// Language runtimes size their heaps and pools by what they read here.
		mount("cgroup", "cgroup", "/sys/fs/cgroup", "nosuid,noexec,nodev,ro"),
		mount("bind", launch.Data, dataMount, "bind,nosuid,nodev"),
		mount("bind", launch.Services, servicesMount, "bind,nosuid,nodev,ro"),
	}
	for _, file := range []string{"/etc/hosts", "/etc/hostname", "/etc/resolv.conf"} {
		if file == "/etc/hosts" && len(spec.HostNames(launch.Spec)) > 0 {
			list = append(list, mount("bind", hostsFile, file, "bind,ro"))
		} else if _, err := os.Stat(file); err == nil {
			list = append(list, mount("bind", file, file, "bind,ro"))
		}
	}
	if len(launch.Spec.Health.Exec) > 0 && !launch.Hook {
		list = append(list, shimMounts()...)
	}
	return append(list, appMounts(launch, volumes)...)
}

// appMounts are those that the spec and the image ask for, with each directory before what it holds.
func appMounts(launch process.Launch, volumes []imageVolume) (list []specs.Mount) {
	for _, volume := range volumes {
		list = append(list, mount("bind", volume.source(), volume.target, "bind,nosuid,nodev"))
	}
	for i, volume := range spec.HostVolumes(launch.Spec) {
		options := "rbind,nosuid"
		if volume.ReadOnly {
			options += ",ro"
		}
		list = append(list, mount("bind", pin(i), volume.Target(), options))
	}
	if len(launch.Spec.Outbox) > 0 {
		list = append(list, mount("bind", launch.Outbox, outboxMount, "bind,nosuid,nodev"))
	}
	for _, name := range launch.Spec.Uses {
		list = append(list, mount("bind", launch.Used[name], path.Join(usesMount, name), "bind,nosuid,nodev,ro"))
	}
	if launch.Restore {
		list = append(list, mount("bind", launch.RestoreFile, restoreMount, "bind,ro"))
	}
	if len(launch.Spec.Files) > 0 {
		list = append(list, mount("bind", launch.Config, filesMount, "bind,ro"))
	}
	for _, name := range slices.Sorted(maps.Keys(launch.Spec.Files)) {
		if path.IsAbs(name) {
			list = append(list, mount("bind", filepath.Join(launch.Config, name), name, "bind,ro"))
		}
	}
	slices.SortStableFunc(list, func(a, b specs.Mount) int { return strings.Compare(a.Destination, b.Destination) })
	return list
}

// pin is where runc finds a volume, relative to the bundle.
func pin(volume int) string { return filepath.Join(pinsDir, strconv.Itoa(volume)) }

// pinVolumes mounts the spec's volumes in the bundle, since runc would follow any link that an
// app had put in their way by then. The mounts are this thread's own, so whoever deletes the bundle sees none.
func pinVolumes(bundle string, volumes []spec.Volume) error {
	for i, volume := range volumes {
		if err := process.Pin(volume, filepath.Join(bundle, pin(i))); err != nil {
			return process.Unfit(fmt.Errorf("the app needs %s on its machine: %w", volume.Source(), err))
		}
	}
	return nil
}
