package main

import (
	"os"
	"strings"
	"testing"
)

func TestAnAppsFileChoosesHotfixesForUrgentRollbacksAndSettings(t *testing.T) {
	t.Parallel()
	s, dir := newStationOf(t, "1GB"), t.TempDir()
	controllers := s.startCluster("moon")
	file := func(code, mode, choice string) string {
		path := hotfixApp(t, dir, code, mode)
		return write(t, path, strings.Replace(string(must(os.ReadFile(path))), "rollout: {", "rollout: {hotfix: "+choice+", ", 1))
	}
	saves := func(line string, hotfix bool) {
		t.Helper()
		if printed := s.run(line, 0); strings.Contains(printed, "First comes its hotfix") != hotfix {
			t.Errorf("%s printed:\n%s", line, printed)
		}
	}
	s.run("deploy -f "+file("old", "open", "always"), 2, "spec.rollout.hotfix")
	saves("deploy --priority urgent -f "+file("old", "open", "running"), false)
	s.run("wait hello", 0)
	saves("deploy --dry-run --priority urgent -f "+file("old", "shut", "running"), false) // it waits for no bytes

	for _, controller := range controllers {
		controller.kill()
	}
	saves("deploy -f "+file("new", "open", "running"), false)
	saves("rollback hello --cluster moon --dry-run", false) // the old release is there
	saves("deploy --dry-run -f "+file("new", "shut", "running"), false)
	saves("deploy --dry-run --priority urgent -f "+file("new", "shut", "never"), false)
	saves("deploy --dry-run --priority urgent -f "+file("newer", "shut", "running"), false)
	saves("deploy --dry-run --priority urgent -f "+file("new", "shut", "running"), true)
	for range 2 {
		saves("deploy --priority urgent --request-id once -f "+file("new", "shut", "running"), true)
	}
	saves("apply --priority urgent -f "+file("new", "ajar", "running"), true)

	saves("rollback hello --cluster moon --to last-good --dry-run", false) // which would be refused with one
	saves("rollback hello --cluster moon --to 2 --dry-run", false)
	s.run("rollback hello --cluster moon", 0, "hotfix, as generation 7", "Saved generation 8")
}
