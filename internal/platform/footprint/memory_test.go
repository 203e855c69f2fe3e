package footprint

import (
	"os"
	"testing"
	"testing/fstest"
)

func TestMemoryIsTheLeastLimitAboveTheProcess(t *testing.T) {
	root := t.TempDir()
	limits := fstest.MapFS{"a/memory.max": {Data: []byte("500\n")}, "a/b/memory.max": {Data: []byte("max\n")}, "memory/memory.limit_in_bytes": {Data: []byte("300\n")}}
	if err := os.CopyFS(root, limits); err != nil {
		t.Fatal(err)
	}
	for groups, want := range map[string]int64{"0::/a/b\n": 500, "0::/c\n": 1000, "5:cpu:/a\n4:memory:/docker/1\n": 300, "": 1000} {
		if got := withinGroups(1000, root, groups); got != want {
			t.Errorf("in %q, it has %d and not %d", groups, got, want)
		}
	}
}
