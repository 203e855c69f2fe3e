package spec

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"lodestar/internal/platform/yamlfile"
)

// Stop says how an instance is ended.
type Stop struct {
	// Signal is empty for the image's, or else SIGTERM.
	Signal string `cbor:"1,keyasint,omitempty" yaml:"signal" json:"signal,omitempty"`
	// Grace is the wall time from that signal until SIGKILL. It is 0 for DefaultGrace.
	Grace Duration `cbor:"2,keyasint,omitempty" yaml:"grace" json:"grace,omitempty"`
}

// DefaultGrace is for a Stop that sets none.
const DefaultGrace = 10 * time.Second

// Period is the grace period in force.
func (s Stop) Period() time.Duration { return cmp.Or(time.Duration(s.Grace), DefaultGrace) }

// linuxSignals are in the order of their numbers. An app runs on Linux, whatever system reads its file.
var linuxSignals = strings.Fields(`HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM STKFLT
	CHLD CONT STOP TSTP TTIN TTOU URG XCPU XFSZ VTALRM PROF WINCH IO PWR SYS`)

// ParseSignal reads a signal as Docker does: SIGINT, int, 2 or SIGRTMIN+3.
func ParseSignal(text string) (syscall.Signal, error) {
	// The C libraries keep the two real-time signals below 34 for themselves.
	const firstRealTime, lastRealTime = 34, 64
	name := strings.TrimPrefix(strings.ToUpper(text), "SIG")
	number, err := strconv.Atoi(name)
	if err != nil {
		number = slices.Index(linuxSignals, name) + 1
	}
	for prefix, base := range map[string]int{"RTMIN": firstRealTime, "RTMAX": lastRealTime} {
		if rest, ok := strings.CutPrefix(name, prefix); ok {
			if offset, err := strconv.Atoi(cmp.Or(rest, "0")); err == nil && base+offset >= firstRealTime {
				number = base + offset
			}
		}
	}
	if number < 1 || number > lastRealTime {
		return 0, fmt.Errorf("expected a signal such as SIGINT, SIGQUIT or SIGRTMIN+3, not %q", text)
	}
	return syscall.Signal(number), nil
}

// ContainerData is where a container finds its app's data directory.
const ContainerData = "/lodestar/data"

// Volume gives an instance a file or directory of its machine. With no Host, it is a directory of the app's own.
type Volume struct {
	Host string `cbor:"1,keyasint,omitempty" yaml:"host" json:"host,omitempty"`
	// Path is where the instance finds it. It is empty for the same as Host.
	Path string `cbor:"2,keyasint,omitempty" yaml:"path"     json:"path,omitempty"`
	// ReadOnly keeps the machine's files from the app's mistakes. It is off, as in Docker and Kubernetes, so that
	// a volume can hold data; set it if the app only reads. Its gain was not measured; see
	// journal/bugs/volumes-give-too-much.md.
	ReadOnly bool `cbor:"3,keyasint,omitempty" yaml:"readOnly" json:"readOnly,omitempty"`
}

// Source is Host, without a last slash.
func (v Volume) Source() string { return path.Clean(v.Host) }

// Target is where the instance finds the volume.
func (v Volume) Target() string { return path.Clean(cmp.Or(v.Path, v.Host)) }

// HasVolumeAt reports whether a path in a container lies in one of the app's HostVolumes.
func (a App) HasVolumeAt(name string) bool {
	return slices.ContainsFunc(HostVolumes(a), func(v Volume) bool { return strings.HasPrefix(path.Join("/", name)+"/", v.Target()+"/") })
}

// capabilities are Linux's, in the order of their numbers.
var capabilities = strings.Fields(`CHOWN DAC_OVERRIDE DAC_READ_SEARCH FOWNER FSETID KILL SETGID SETUID SETPCAP LINUX_IMMUTABLE
	NET_BIND_SERVICE NET_BROADCAST NET_ADMIN NET_RAW IPC_LOCK IPC_OWNER SYS_MODULE SYS_RAWIO SYS_CHROOT SYS_PTRACE SYS_PACCT SYS_ADMIN
	SYS_BOOT SYS_NICE SYS_RESOURCE SYS_TIME SYS_TTY_CONFIG MKNOD LEASE AUDIT_WRITE AUDIT_CONTROL SETFCAP MAC_OVERRIDE MAC_ADMIN SYSLOG
	WAKE_ALARM BLOCK_SUSPEND AUDIT_READ PERFMON BPF CHECKPOINT_RESTORE`)

// Capability is one of Linux's, such as NET_RAW or cap_net_raw.
type Capability string

// CapabilityNumbered is the capability with a number, or "".
func CapabilityNumbered(number int) Capability {
	if number >= len(capabilities) {
		return ""
	}
	return Capability(capabilities[number])
}

// Name is in capitals, with no prefix.
func (c Capability) Name() string { return strings.TrimPrefix(strings.ToUpper(string(c)), "CAP_") }

// Number is the kernel's, or -1.
func (c Capability) Number() int { return slices.Index(capabilities, c.Name()) }

func (a App) checkStop() error {
	const longestGrace = Duration(time.Hour)
	if _, err := ParseSignal(a.Stop.Signal); err != nil && a.Stop.Signal != "" {
		return yamlfile.Field("spec.stop.signal", "%v", err)
	}
	if a.Stop.Grace < 0 || a.Stop.Grace > longestGrace {
		return yamlfile.Field("spec.stop.grace", "expected up to %v, not %v", longestGrace, a.Stop.Grace)
	}
	return nil
}

func (a App) checkHost() error {
	targets := map[string]bool{}
	for i, volume := range a.Volumes {
		field := fmt.Sprintf("spec.volumes[%d]", i)
		_, isFile := a.Files[volume.Target()]
		if err := checkOwnVolume(a, field, volume); err != nil && volume.isOwn() {
			return err
		}
		switch {
		case !volume.isOwn() && volume.Source() != "/" && !isPlainPath(volume.Source()):
			return yamlfile.Field(field+".host", "expected an absolute path on the machine, such as /mnt/archive, not %q", volume.Host)
		case !isPlainPath(volume.Target()) || isLodestars(volume.Target()):
			return yamlfile.Field(field+".path", "expected an absolute path outside /lodestar, such as /archive, not %q", volume.Target())
		case a.Runtime == Process && volume.Target() != volume.Source():
			return yamlfile.Field(field+".path", "a process finds a volume where the machine has it; only a container chooses the path")
		case targets[volume.Target()] || isFile:
			return yamlfile.Field(field, "something else is at %s", volume.Target())
		}
		targets[volume.Target()] = true
	}
	for i, device := range a.Devices {
		if !isPlainPath(device) || !strings.HasPrefix(device, "/dev/") {
			return yamlfile.Field(fmt.Sprintf("spec.devices[%d]", i), "expected a path such as /dev/ttyUSB0, not %q", device)
		}
	}
	for i, capability := range a.Capabilities {
		if err := oneOf(fmt.Sprintf("spec.capabilities[%d]", i), capability.Name(), capabilities...); err != nil {
			return err
		}
	}
	return nil
}
