//go:build unix

package offheap

import (
	"os"

	"golang.org/x/sys/unix"
)

const atRandom, notNeeded, soonNeeded = unix.MADV_RANDOM, unix.MADV_DONTNEED, unix.MADV_WILLNEED

func advise(mapped []byte, advice int) { _ = unix.Madvise(mapped, advice) }

func mapMemory(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
}

func mapShared(file *os.File, size int) ([]byte, error) {
	return unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func unmap(mapped []byte) error { return unix.Munmap(mapped) }
