package footprint

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// Memory is the most bytes that this process could use: the computer's, or the limit of its control group.
func Memory() int64 {
	var computer unix.Sysinfo_t
	_ = unix.Sysinfo(&computer)                   // it fails only for a bad pointer
	groups, _ := os.ReadFile("/proc/self/cgroup") // without it, no limit is known
	return withinGroups(int64(computer.Totalram)*int64(computer.Unit), "/sys/fs/cgroup", string(groups))
}

func withinGroups(memory int64, root, groups string) int64 {
	limitFiles := map[string]string{"": "memory.max", "memory": "memory.limit_in_bytes"} // by controller, on versions 2 and 1
	for line := range strings.Lines(groups) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || limitFiles[fields[1]] == "" {
			continue
		}
		for group, below := fields[2], ""; group != below; group, below = filepath.Dir(group), group {
			var limit int64
			text, _ := os.ReadFile(filepath.Join(root, fields[1], group, limitFiles[fields[1]]))
			if _, err := fmt.Sscan(string(text), &limit); err == nil {
				memory = min(memory, limit)
			}
		}
	}
	return memory
}
