package offheap

import "golang.org/x/sys/unix"

func useHugePages(mapped []byte) {
	_ = unix.Madvise(mapped, unix.MADV_HUGEPAGE) // only advice
}
