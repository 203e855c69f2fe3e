package sim

import "golang.org/x/sys/unix"

func adviseHugePages(bytes int) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) == nil {
		half := system.Totalram * uint64(system.Unit) / 2
		_ = unix.Madvise(make([]byte, min(uint64(bytes), half)), unix.MADV_HUGEPAGE) // only advice
	}
}
