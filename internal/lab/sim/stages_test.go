package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/lab/sim"
)

// oneSite writes a scenario in which the ground reaches one cluster, mars, which has the app web of some size.
func oneSite(t *testing.T, size int, plan, ops string) string {
	t.Helper()
	dir := t.TempDir()
	for name, text := range map[string]string{
		"fleet.yaml":     "ground: {node: 1}\nclusters: [{name: mars, node: 2, machines: 1, quota: 10GB}]\n",
		"scenario.yaml":  fmt.Sprintf("{name: one, seed: 1, duration: 2h, drain: 288h, apps: [{name: web, size: %d, kind: binary, replicas: 1, preinstalled: [mars]}]}", size),
		"contacts.ionrc": "a range +0 +1100000 1 2 1\n" + plan, "weather.yaml": "links: []", "faults.jsonl": "", "ops.jsonl": ops,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func bothWays(start, end, rate int) string {
	return fmt.Sprintf("a contact +%[1]d +%[2]d 1 2 %[3]d\na contact +%[1]d +%[2]d 2 1 %[3]d\n", start, end, rate)
}

func deployAt(at string, version int, change float64) string {
	return fmt.Sprintf(`{"at":%q,"operator":"a","op":"deploy","app":"web","version":%d,"change":%v,"clusters":["mars"],"priority":"routine"}`+"\n", at, version, change)
}

func TestAPreinstalledReleaseStaysOffALinkThatIsOpenAtTheStart(t *testing.T) {
	t.Parallel()
	outcome := run(t, oneSite(t, 20_000_000, bothWays(0, 86400, 10_000_000), deployAt("10m", 1, 0.001)), 1)
	if outcome.LinkBytes > 1_000_000 {
		t.Errorf("the links carried %d bytes for a change of 20 kB", outcome.LinkBytes)
	}
}

func TestDecodingIsNotBlamedOnTheLink(t *testing.T) {
	t.Parallel()
	// The windows are far apart, so the patch is made with the most effort. It crosses in 20 seconds.
	plan := bothWays(6*3600, 6*3600+40, 100_000) + bothWays(20*3600, 20*3600+40, 100_000)
	delay := run(t, oneSite(t, 200_000_000, plan, deployAt("1m", 1, 0.01)), 1).Delays[0]
	if decoding := delay.Stages[sim.InDecoding]; decoding < 1 || delay.Stages[sim.OnLastHop] > 40 || delay.Stages[sim.AtCluster] > decoding {
		t.Errorf("the stages are %v", delay.Stages)
	}
}
