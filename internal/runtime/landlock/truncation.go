package landlock

import (
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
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

// Offsets in struct seccomp_data. Each argument takes eight bytes, the low ones first.
const numberAt, architectureAt, argumentsAt = 0, 4, 16

// x32Bit is all that tells those calls' numbers in x32 programs from amd64's.
const x32Bit = 0x40000000

type filter = []unix.SockFilter

var (
	allow  = verdict(unix.SECCOMP_RET_ALLOW)
	deny   = verdict(unix.SECCOMP_RET_ERRNO | uint32(unix.EACCES))
	absent = verdict(unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS))
)

func verdict(action uint32) filter { return filter{{Code: unix.BPF_RET | unix.BPF_K, K: action}} }

// load reads some bits of a word of the call.
func load(offset, mask uint32) filter {
	return filter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}, {Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: mask}}
}

// when runs steps, which must end in a verdict, if the word that was loaded has a value.
func when(value uint32, steps filter) filter {
	return append(filter{{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jf: uint8(len(steps))}}, steps...)
}

func (c convention) filter() filter {
	steps := load(numberAt, ^uint32(x32Bit))
	for _, call := range c.truncate {
		steps = append(steps, when(call, deny)...)
	}
	for _, call := range opaqueCalls {
		steps = append(steps, when(call, absent)...)
	}
	for _, open := range c.open {
		flags := load(argumentsAt+8*open.flags, unix.O_TRUNC|unix.O_ACCMODE)
		// Linux truncates in any mode, even O_ACCMODE, which neither reads nor writes and so needs no right.
		check := slices.Concat(flags, when(unix.O_TRUNC|unix.O_RDONLY, deny), when(unix.O_TRUNC|unix.O_ACCMODE, deny), allow)
		steps = append(steps, when(open.call, check)...)
	}
	return append(steps, allow...)
}

// forbidBlindTruncation confines this thread, and all that it starts.
func forbidBlindTruncation() error {
	steps := load(architectureAt, ^uint32(0))
	for _, c := range conventions[runtime.GOARCH] {
		steps = append(steps, when(c.architecture, c.filter())...)
	}
	steps = append(steps, absent...)
	program := unix.SockFprog{Len: uint16(len(steps)), Filter: &steps[0]}
	// Without that flag, kernels before 5.16 turn off speculative stores for the process, which slows it.
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	return nil
}
