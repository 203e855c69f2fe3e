package procs

import (
	"os"
	"strings"
)

// MountTable is the calling thread's.
const MountTable = "/proc/thread-self/mountinfo"

// MountPoints lists where the calling thread has mounts.
func MountPoints() (points []string, _ error) {
	table, err := os.ReadFile(MountTable)
	if err != nil {
		return nil, err
	}
	escapes := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)
	for line := range strings.Lines(string(table)) {
		const pointField = 4
		points = append(points, escapes.Replace(strings.Split(line, " ")[pointField]))
	}
	return points, nil
}
