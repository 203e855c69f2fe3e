package landlock

import (
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"lodestar/internal/runtime/seccomp"
)

// Before Linux 6.2, Landlock lets a process empty a file that it may not open for writing. A filter
// of system calls closes each way to do that. It cannot see paths, so it holds for the process's own files too.
// What is left is to open a file for writing, which Landlock checks, with O_TRUNC or before ftruncate.

// convention is how one kind of program numbers the calls that can truncate a file by its name.
type convention struct {
	architecture uint32
	truncate     []uint32
	// open are open, openat and open_by_handle_at.
	open []opening
}

// opening is a call that opens a file, and which of its arguments has the flags.
type opening struct{ call, flags uint32 }

// conventions has the machine's own, and that of the 32-bit programs which it can run.
var conventions = map[string][]convention{
	"amd64": {
		{unix.AUDIT_ARCH_X86_64, []uint32{76}, []opening{{2, 1}, {257, 2}, {304, 2}}},
		{unix.AUDIT_ARCH_I386, []uint32{92, 193}, []opening{{5, 1}, {295, 2}, {342, 2}}},
	},
	"arm64": {
		{unix.AUDIT_ARCH_AARCH64, []uint32{45}, []opening{{56, 2}, {265, 2}}},
		{unix.AUDIT_ARCH_ARM, []uint32{92, 193}, []opening{{5, 1}, {322, 2}, {371, 2}}},
	},
}

// opaqueCalls open files with flags that a filter cannot read. They have one number
// everywhere, and programs fall back to other calls where a kernel lacks them.
var opaqueCalls = []uint32{unix.SYS_OPENAT2, unix.SYS_IO_URING_SETUP}

var (
	allow  = seccomp.Verdict(unix.SECCOMP_RET_ALLOW)
	deny   = seccomp.Verdict(unix.SECCOMP_RET_ERRNO | uint32(unix.EACCES))
	absent = seccomp.Verdict(unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS))
)

func (c convention) filter() seccomp.Filter {
	steps := seccomp.LoadNumber()
	for _, call := range c.truncate {
		steps = append(steps, seccomp.When(call, deny)...)
	}
	for _, call := range opaqueCalls {
		steps = append(steps, seccomp.When(call, absent)...)
	}
	for _, open := range c.open {
		flags := seccomp.Load(seccomp.ArgumentsAt+8*open.flags, unix.O_TRUNC|unix.O_ACCMODE)
		// Linux truncates in any mode, even O_ACCMODE, which neither reads nor writes and so needs no right.
		check := slices.Concat(flags, seccomp.When(unix.O_TRUNC|unix.O_RDONLY, deny), seccomp.When(unix.O_TRUNC|unix.O_ACCMODE, deny), allow)
		steps = append(steps, seccomp.When(open.call, check)...)
	}
	return append(steps, allow...)
}

// forbidBlindTruncation confines this thread, and all that it starts.
func forbidBlindTruncation() error {
	steps := seccomp.Load(seccomp.ArchitectureAt, ^uint32(0))
	for _, c := range conventions[runtime.GOARCH] {
		steps = append(steps, seccomp.When(c.architecture, c.filter())...)
	}
	return seccomp.Apply(append(steps, absent...))
}
