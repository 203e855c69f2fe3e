package container

import (
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"

	"lodestar/internal/runtime/process"
)

func mount(kind, source, destination, options string) specs.Mount {
	return specs.Mount{Type: kind, Source: source, Destination: destination, Options: strings.Split(options, ",")}
}

func mounts(launch process.Launch, volumes []imageVolume) ([]specs.Mount, error) {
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
		if _, err := os.Stat(file); err == nil {
			list = append(list, mount("bind", file, file, "bind,ro"))
		}
	}
	if len(launch.Spec.Health.Exec) > 0 && !launch.Hook {
		list = append(list, shimMounts()...)
	}
	asked, err := appMounts(launch, volumes)
	return append(list, asked...), err
}

// appMounts are those that the spec and the image ask for, with each directory before what it holds.
func appMounts(launch process.Launch, volumes []imageVolume) (list []specs.Mount, err error) {
	for _, volume := range volumes {
		list = append(list, mount("bind", volume.dir, volume.target, "bind,nosuid,nodev"))
	}
	for _, volume := range launch.Spec.Volumes {
		options := "rbind,nosuid"
		if volume.ReadOnly {
			options += ",ro"
		}
		list = append(list, mount("bind", volume.Source(), volume.Target(), options))
	}
	if len(launch.Spec.Files) > 0 {
		list = append(list, mount("bind", launch.Config, filesMount, "bind,ro"))
	}
	for _, name := range slices.Sorted(maps.Keys(launch.Spec.Files)) {
		if path.IsAbs(name) {
			list = append(list, mount("bind", filepath.Join(launch.Config, name), name, "bind,ro"))
		}
	}
	disks, err := readOnlyDisks(launch, list)
	list = append(list, disks...)
	slices.SortStableFunc(list, func(a, b specs.Mount) int { return strings.Compare(a.Destination, b.Destination) })
	return list, err
}

// readOnlyDisks are the machine's mounts below read-only volumes, but for those that other mounts cover.
func readOnlyDisks(launch process.Launch, others []specs.Mount) (list []specs.Mount, err error) {
	for _, volume := range launch.Spec.Volumes {
		if !volume.ReadOnly {
			continue
		}
		below, err := process.MountsBelow(volume.Source())
		if err != nil {
			return nil, process.Unfit(err)
		}
		for _, name := range below {
			target := path.Join(volume.Target(), name)
			covers := func(m specs.Mount) bool {
				return len(m.Destination) > len(volume.Target()) && process.Within(target, m.Destination)
			}
			if !slices.ContainsFunc(others, covers) {
				list = append(list, mount("bind", filepath.Join(volume.Source(), name), target, "rbind,nosuid,ro"))
			}
		}
	}
	return list, nil
}
