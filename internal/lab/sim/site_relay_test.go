package sim_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestVersionsThatWaitForASitesOwnRelayAreReplacedByOne(t *testing.T) {
	t.Parallel()
	// Each version replaces the whole app, and a window into the site's relay has room for one of them.
	plan := "a range +0 +1100000 1 3 1\na range +0 +1100000 3 4 1\na range +0 +1100000 2 4 1\n"
	for _, link := range []string{"1 3", "3 1", "4 2", "2 4"} {
		plan += "a contact +0 +1100000 " + link + " 1000000\n"
	}
	for _, window := range []string{"+10800 +11100", "+36000 +39600"} {
		plan += "a contact " + window + " 3 4 10000\na contact " + window + " 4 3 10000\n"
	}
	dir := oneSite(t, 2_000_000, plan, deployAt("1m", 1, 1)+deployAt("20m", 2, 1)+deployAt("40m", 3, 1))
	fleet := "ground: {node: 1}\nrelays: [{name: hub, node: 3, storage: 1GB}, {name: own, node: 4, storage: 1GB}]\nclusters: [{name: mars, node: 2, machines: 1, quota: 10GB}]\n"
	if err := os.WriteFile(filepath.Join(dir, "fleet.yaml"), []byte(fleet), 0o600); err != nil {
		t.Fatal(err)
	}
	if last := run(t, dir, 1).Delays[2]; last.Lateness() > 600 {
		t.Errorf("the last version is %.0f s late", last.Lateness())
	}
}
