package container

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"lodestar/internal/content/image"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/cgroup"
	"lodestar/internal/runtime/hostpath"
	"lodestar/internal/runtime/process"
)

const (
	bundleRoot    = "root"
	pinsDir       = "pins"
	dataMount     = spec.ContainerData
	servicesMount = "/lodestar/services"
	filesMount    = "/lodestar/files"
	outboxMount   = "/lodestar/outbox"
	usesMount     = "/lodestar/uses"
	restoreMount  = "/lodestar/restore"
	defaultPath   = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	// mostProcesses stops a fork bomb short of the machine's own limit.
	mostProcesses = 16384
)

// inside is a launch as its container sees it.
func inside(launch process.Launch) process.Launch {
	launch.Data, launch.Services, launch.Config, launch.Outbox = dataMount, servicesMount, filesMount, outboxMount
	launch.Used = map[string]string{}
	for _, name := range launch.Spec.Uses {
		launch.Used[name] = path.Join(usesMount, name)
	}
	launch.RestoreFile = restoreMount
	return launch
}

// asGiven is an image's configuration with what the spec adds or replaces.
func asGiven(config oci.ImageConfig, app spec.App) oci.ImageConfig {
	config.WorkingDir, config.Volumes = cmp.Or(app.WorkingDir, config.WorkingDir), maps.Collect(maps.All(config.Volumes))
	for _, target := range spec.OwnVolumes(app) {
		if !declares(config, target) {
			config.Volumes[target] = struct{}{}
		}
	}
	return config
}

func environment(launch process.Launch, config oci.ImageConfig, runAs user) map[string]string {
	host, _ := os.Hostname() // it fails on no running system
	defaults := map[string]string{"PATH": defaultPath, "HOME": cmp.Or(runAs.home, dataMount), "HOSTNAME": host}
	for _, pair := range config.Env {
		if name, value, _ := strings.Cut(pair, "="); name != "" {
			defaults[name] = value
		}
	}
	return inside(launch).Environment(defaults)
}

// describe writes runc's configuration for a launch.
func describe(launch process.Launch, config oci.ImageConfig, runAs user, volumes []imageVolume) (*specs.Spec, error) {
	env := environment(launch, config, runAs)
	if len(launch.Spec.Args) > 0 {
		config.Cmd = launch.Expand(launch.Spec.Args, env)
	}
	args, err := image.Command(config, launch.Expand(launch.Command(), env))
	if err != nil {
		return nil, err
	}
	groups, err := launch.HostGroups()
	if err != nil {
		return nil, err
	}
	devices, err := findDevices(launch.DevicePaths(), runAs)
	if err != nil {
		return nil, err
	}
	return &specs.Spec{
		Version: "1.0.2",
		Root:    &specs.Root{Path: bundleRoot},
		Process: &specs.Process{
			Args: args, Env: append(process.List(env), process.Marker(launch.ID)),
			Cwd:  path.Join("/", config.WorkingDir),
			User: specs.User{UID: runAs.uid, GID: runAs.gid, AdditionalGids: slices.Concat(runAs.groups, groups), Umask: new(launch.Umask())},

			Capabilities: capabilities(runAs, launch.Spec.Capabilities), NoNewPrivileges: true,
		},
		Mounts: mounts(launch, volumes),
		Linux: &specs.Linux{
			Namespaces:  namespaces(),
			CgroupsPath: cgroup.Name(launch.ID),
			Resources:   resources(launch.Spec.Resources, devices),
			Devices:     devices,
			Seccomp:     &specs.LinuxSeccomp{DefaultAction: specs.ActAllow, Architectures: architectures[runtime.GOARCH], Syscalls: refusedCalls()},
			MaskedPaths: []string{
				"/proc/acpi", "/proc/kcore", "/proc/keys", "/proc/latency_stats", "/proc/timer_list", "/proc/sched_debug", "/proc/scsi",
				"/sys/firmware", "/sys/devices/virtual/powercap",
			},
			ReadonlyPaths: []string{"/proc/bus", "/proc/fs", "/proc/irq", "/proc/sys", "/proc/sysrq-trigger"},
		},
	}, nil
}

// namespaces leave out the network, so PORT and addresses mean what they do for a process.
func namespaces() []specs.LinuxNamespace {
	list := []specs.LinuxNamespace{{Type: specs.PIDNamespace}, {Type: specs.IPCNamespace}, {Type: specs.UTSNamespace}, {Type: specs.MountNamespace}}
	if cgroup.Unified() { // or /sys/fs/cgroup would show the machine's limits, and not the container's
		list = append(list, specs.LinuxNamespace{Type: specs.CgroupNamespace})
	}
	return list
}

// capabilities let anyone bind a low port, and root prepare files and become another user.
// Root has Docker's, but for making devices, and for raw sockets on what is here the machine's own network.
func capabilities(runAs user, asked []spec.Capability) *specs.LinuxCapabilities {
	set := []string{"CAP_NET_BIND_SERVICE"}
	for _, capability := range asked {
		set = append(set, "CAP_"+capability.Name())
	}
	if runAs.uid != 0 {
		return &specs.LinuxCapabilities{Bounding: set, Effective: set, Permitted: set, Inheritable: set, Ambient: set}
	}
	set = append(set, "CAP_CHOWN", "CAP_DAC_OVERRIDE", "CAP_FOWNER", "CAP_KILL", "CAP_SETGID", "CAP_SETUID",
		"CAP_FSETID", "CAP_SETPCAP", "CAP_SETFCAP", "CAP_SYS_CHROOT", "CAP_AUDIT_WRITE")
	return &specs.LinuxCapabilities{Bounding: set, Effective: set, Permitted: set}
}

// architectures are the kinds of program that a machine runs. The filter kills one of any kind that it does not list.
var architectures = map[string][]specs.Arch{
	"amd64": {specs.ArchX86_64, specs.ArchX86, specs.ArchX32},
	"arm64": {specs.ArchAARCH64, specs.ArchARM},
}

// refusedCalls are the parts of the kernel that need no capability, and that
// namespaces do not divide or that lead to new capabilities.
func refusedCalls() []specs.LinuxSyscall {
	newUsers := []specs.LinuxSeccompArg{{Index: 0, Value: unix.CLONE_NEWUSER, ValueTwo: unix.CLONE_NEWUSER, Op: specs.OpMaskedEqual}}
	return []specs.LinuxSyscall{
		{Action: specs.ActErrno, Names: []string{"add_key", "keyctl", "request_key", "bpf", "perf_event_open", "userfaultfd", "syslog"}},
		{Action: specs.ActErrno, Names: []string{"clone", "unshare"}, Args: newUsers},
		// Programs fall back to older calls when these seem absent.
		{Action: specs.ActErrno, Names: []string{"clone3", "io_uring_setup"}, ErrnoRet: new(uint(unix.ENOSYS))},
	}
}

// findDevices describes the machine's devices. The container gets nodes of its own, which are its user's.
func findDevices(paths []string, runAs user) (devices []specs.LinuxDevice, err error) {
	for _, path := range paths {
		stat, err := hostpath.Stat(path)
		kind := map[uint32]string{unix.S_IFCHR: "c", unix.S_IFBLK: "b"}[stat.Mode&unix.S_IFMT]
		if err != nil || kind == "" {
			return nil, process.Unfit(fmt.Errorf("%s is not a device on this machine", path))
		}
		devices = append(devices, specs.LinuxDevice{
			Path: path, Type: kind, Major: int64(unix.Major(stat.Rdev)), Minor: int64(unix.Minor(stat.Rdev)),
			FileMode: new(os.FileMode(stat.Mode).Perm() | 0o600), UID: &runAs.uid, GID: &stat.Gid,
		})
	}
	return devices, nil
}

func resources(limits spec.Resources, devices []specs.LinuxDevice) *specs.LinuxResources {
	r := &specs.LinuxResources{
		Devices: []specs.LinuxDeviceCgroup{{Allow: false, Access: "rwm"}}, // runc adds null, zero, random and the like
		Pids:    &specs.LinuxPids{Limit: new(int64(mostProcesses))},
	}
	for _, d := range devices {
		r.Devices = append(r.Devices, specs.LinuxDeviceCgroup{Allow: true, Type: d.Type, Major: &d.Major, Minor: &d.Minor, Access: "rw"})
	}
	if limits.Memory != 0 {
		r.Memory = &specs.LinuxMemory{Limit: new(int64(limits.Memory))}
		if cgroup.CountsSwap() {
			r.Memory.Swap = r.Memory.Limit // that is for both together
		}
	}
	if limits.CPU != 0 {
		const period = 100_000 // microseconds
		r.CPU = &specs.LinuxCPU{Period: new(uint64(period)), Quota: new(int64(limits.CPU * period))}
	}
	return r
}
