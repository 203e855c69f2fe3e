// Package seccomp builds filters of system calls, and hears of the calls that one makes wait.
package seccomp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Offsets in struct seccomp_data. Each argument takes eight bytes, the low ones first.
const NumberAt, ArchitectureAt, ArgumentsAt = 0, 4, 16

// x32Bit is all that tells most calls' numbers in x32 programs from amd64's.
const x32Bit = 0x40000000

// Filter is a program, or a part of one.
type Filter = []unix.SockFilter

// Verdict ends a filter.
func Verdict(action uint32) Filter { return Filter{{Code: unix.BPF_RET | unix.BPF_K, K: action}} }

// Load reads some bits of a word of the call.
func Load(offset, mask uint32) Filter {
	return Filter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}, {Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: mask}}
}

// LoadNumber reads which call it is.
func LoadNumber() Filter { return Load(NumberAt, ^uint32(x32Bit)) }

// When runs steps, which must end in a verdict, if the word that was loaded has a value.
func When(value uint32, steps Filter) Filter {
	return append(Filter{{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jf: uint8(len(steps))}}, steps...)
}

// Apply confines this thread, and all that it starts.
func Apply(steps Filter) error {
	_, err := apply(steps, 0)
	return err
}

func apply(steps Filter, flags uintptr) (int, error) {
	program := unix.SockFprog{Len: uint16(len(steps)), Filter: &steps[0]}
	// Without that flag, kernels before 5.16 turn off speculative stores for the process, which slows it.
	result, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}
