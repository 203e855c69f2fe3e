package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lodestar/internal/platform/tooltest"
)

func TestNothingIsWrittenOutsideADelegatedSubtree(t *testing.T) {
	const unit = "/system.slice/lodestar-apps.service"
	groups := []string{"/", ownParent, "/system.slice", unit}
	for delegated, want := range map[string][]string{unit: {unit}, "": {"/", ownParent}, "/not-started.service": {"/", ownParent}} {
		root := t.TempDir()
		control := func(group string) string { return filepath.Join(root, group, "cgroup.subtree_control") }
		for _, group := range groups {
			if err := errors.Join(os.MkdirAll(filepath.Join(root, group), 0o755), os.WriteFile(control(group), nil, 0o644)); err != nil {
				t.Fatal(err)
			}
		}
		t.Setenv(Variable, delegated)
		err := Dir(filepath.Join(root, parentIn(root))).divide(root, "memory")
		written := slices.DeleteFunc(slices.Clone(groups), func(group string) bool {
			text, _ := os.ReadFile(control(group))
			return len(text) == 0
		})
		if err != nil || !slices.Equal(written, want) {
			t.Errorf("with %q, it wrote in %v: %v", delegated, written, err)
		}
	}
}

func TestSwapAddsNothingToAGroupsMemory(t *testing.T) {
	if os.Geteuid() != 0 || !CountsSwap() {
		tooltest.Lacks(t, "root, on a kernel that counts swap")
	}
	group, file, want := Of(fmt.Sprint("swap-test-", os.Getpid())), "memory.memsw.limit_in_bytes", "33554432\n"
	if Unified() {
		file, want = "memory.swap.max", "0\n"
	}
	if err := group.Create(32 << 20); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(filepath.Join(string(group), file))
	if err := errors.Join(err, group.Remove()); err != nil || string(text) != want {
		t.Errorf("%s has %q: %v", file, text, err)
	}
}
