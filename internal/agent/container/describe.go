package container

import (
	"cmp"
	"os"
	"path"
	"strconv"
	"strings"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"lodestar/internal/agent/process"
	"lodestar/internal/image"
	"lodestar/internal/spec"
)

const (
	bundleRoot    = "root"
	dataMount     = "/lodestar/data"
	servicesMount = "/lodestar/services"
	defaultPath   = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	// mostProcesses stops a fork bomb short of the machine's own limit.
	mostProcesses = 16384
)

// describe writes runc's configuration for a job.
func describe(job process.Job, config oci.ImageConfig, runAs user) (*specs.Spec, error) {
	args, err := image.Command(config, job.Command())
	if err != nil {
		return nil, err
	}
	defaults := map[string]string{"PATH": defaultPath, "HOME": cmp.Or(runAs.home, dataMount)}
	for _, pair := range config.Env {
		if name, value, _ := strings.Cut(pair, "="); name != "" {
			defaults[name] = value
		}
	}
	inside := job
	inside.Data, inside.Services = dataMount, servicesMount
	return &specs.Spec{
		Version: "1.0.2",
		Root:    &specs.Root{Path: bundleRoot},
		Process: &specs.Process{
			Args: args, Env: append(process.List(inside.Environment(defaults)), process.Marker(job.ID)),
			Cwd:  path.Join("/", config.WorkingDir),
			User: specs.User{UID: runAs.uid, GID: runAs.gid, AdditionalGids: runAs.groups},

			Capabilities: capabilities(runAs), NoNewPrivileges: true,
		},
		Mounts: mounts(job),
		Linux: &specs.Linux{
			// The network is the machine's, so PORT and addresses mean what they do for a process.
			Namespaces: []specs.LinuxNamespace{{Type: specs.PIDNamespace}, {Type: specs.IPCNamespace}, {Type: specs.UTSNamespace}, {Type: specs.MountNamespace}},
			Resources:  resources(job.Spec.Resources),
			Seccomp:    &specs.LinuxSeccomp{DefaultAction: specs.ActAllow, Syscalls: refusedCalls()},
			MaskedPaths: []string{
				"/proc/acpi", "/proc/kcore", "/proc/keys", "/proc/latency_stats", "/proc/timer_list", "/proc/sched_debug", "/proc/scsi",
				"/sys/firmware", "/sys/devices/virtual/powercap",
			},
			ReadonlyPaths: []string{"/proc/bus", "/proc/fs", "/proc/irq", "/proc/sys", "/proc/sysrq-trigger"},
		},
	}, nil
}

// capabilities let anyone bind a low port, and root prepare files and become another user.
func capabilities(runAs user) *specs.LinuxCapabilities {
	set := []string{"CAP_NET_BIND_SERVICE"}
	if runAs.uid != 0 {
		return &specs.LinuxCapabilities{Bounding: set, Effective: set, Permitted: set, Inheritable: set, Ambient: set}
	}
	set = append(set, "CAP_CHOWN", "CAP_DAC_OVERRIDE", "CAP_FOWNER", "CAP_KILL", "CAP_SETGID", "CAP_SETUID")
	return &specs.LinuxCapabilities{Bounding: set, Effective: set, Permitted: set}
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

func mounts(job process.Job) []specs.Mount {
	mount := func(kind, source, destination, options string) specs.Mount {
		return specs.Mount{Type: kind, Source: source, Destination: destination, Options: strings.Split(options, ",")}
	}
	list := []specs.Mount{
		mount("proc", "proc", "/proc", "nosuid,noexec,nodev"),
		mount("tmpfs", "tmpfs", "/dev", "nosuid,mode=755,size=64m"),
		mount("devpts", "devpts", "/dev/pts", "nosuid,noexec,newinstance,ptmxmode=0666,mode=0620"),
		mount("tmpfs", "shm", "/dev/shm", "nosuid,noexec,nodev,mode=1777,size=64m"),
		mount("sysfs", "sysfs", "/sys", "nosuid,noexec,nodev,ro"),
		// Language runtimes size their heaps and pools by what they read here.
		mount("cgroup", "cgroup", "/sys/fs/cgroup", "nosuid,noexec,nodev,ro"),
		mount("bind", job.Data, dataMount, "bind,nosuid,nodev"),
		mount("bind", job.Services, servicesMount, "bind,nosuid,nodev,ro"),
	}
	for _, file := range []string{"/etc/hosts", "/etc/resolv.conf"} {
		if _, err := os.Stat(file); err == nil {
			list = append(list, mount("bind", file, file, "bind,ro"))
		}
	}
	return list
}

func resources(limits spec.Resources) *specs.LinuxResources {
	r := &specs.LinuxResources{
		Devices: []specs.LinuxDeviceCgroup{{Allow: false, Access: "rwm"}}, // runc adds null, zero, random and the like
		Pids:    &specs.LinuxPids{Limit: mostProcesses},
	}
	if limits.Memory != 0 {
		r.Memory = &specs.LinuxMemory{Limit: new(int64(limits.Memory))}
	}
	if limits.CPU != 0 {
		const period = 100_000 // microseconds
		r.CPU = &specs.LinuxCPU{Period: new(uint64(period)), Quota: new(int64(limits.CPU * period))}
	}
	return r
}

// parseSignal reads an image's stop signal. It is 0 for none.
func parseSignal(name string) unix.Signal {
	if number, err := strconv.ParseUint(name, 10, 6); err == nil {
		return unix.Signal(number)
	}
	return unix.SignalNum("SIG" + strings.TrimPrefix(strings.ToUpper(name), "SIG"))
}
