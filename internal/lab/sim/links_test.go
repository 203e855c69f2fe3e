package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// deliver plays one deploy of some bytes to node 3, which must run within two days.
func deliver(t *testing.T, size int, plan, weather string) {
	t.Helper()
	dir := t.TempDir()
	for name, text := range map[string]string{
		"fleet.yaml":     "ground: {node: 1}\nrelays: [{name: orbiter, node: 2, storage: 100MB}]\nclusters: [{name: mars, node: 3, machines: 1, quota: 100MB}]\n",
		"scenario.yaml":  fmt.Sprintf("{name: links, seed: 1, duration: 1h, drain: 47h, apps: [{name: web, size: %d, kind: model, replicas: 1}]}", size),
		"contacts.ionrc": plan, "weather.yaml": weather, "faults.jsonl": "",
		"ops.jsonl": `{"at":"1m","operator":"a","op":"deploy","app":"web","version":1,"change":1,"clusters":["mars"],"priority":"routine"}`,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if delays := run(t, dir, 1).Delays; len(delays) != 1 || delays[0].Lateness() > (24*time.Hour).Seconds() {
		t.Fatalf("%+v", delays)
	}
}

// metered is ten minutes in every two hours, for each of some links.
func metered(rate int, links ...string) (plan string) {
	for _, link := range links {
		plan += fmt.Sprintf("#metered %[1]s\na range +0 +200000 %[1]s 3\n", link)
		for start := 3600; start < 2*86400; start += 7200 {
			plan += fmt.Sprintf("a contact +%d +%d %s %d\n", start, start+600, link, rate)
		}
	}
	return plan
}

func TestAMeteredLinkCarriesPiecesThatNoWindowHolds(t *testing.T) {
	t.Parallel()
	const fair = "{links: [], outages: []}"
	deliver(t, 500_000, metered(200, "1 3", "3 1"), fair)
	deliver(t, 500_000, metered(200, "1 2", "2 1")+metered(100_000, "2 3", "3 2"), fair)
}

func TestAOneWayLinkLearnsOfItsLossByAnotherWay(t *testing.T) {
	t.Parallel()
	deliver(t, 10_000_000, metered(250_000, "1 3", "3 2", "2 1"), "{links: [{from: 1, to: 3, loss: 0.4, burst: 3}], outages: []}")
}

func TestAOneWayContactThatNeverEndsLearnsOfItsLoss(t *testing.T) {
	t.Parallel()
	const endless = "#metered 1 3\na range +0 +200000 1 3 3\na contact +0 +200000 1 3 5000\n"
	deliver(t, 10_000_000, endless+metered(250_000, "3 2", "2 1"), "{links: [{from: 1, to: 3, loss: 0.6, burst: 3}], outages: []}")
}

// The ground hears the relay, which never hears it. Each piece needs four windows of the other link.
func TestALinkThatIsDeadOneWayStopsNoThinLinkBesideIt(t *testing.T) {
	t.Parallel()
	const beside = "a range +0 +200000 1 2 1\na range +0 +200000 2 1 1\na contact +0 +200000 1 2 1000\na contact +0 +200000 2 1 1000\n"
	deliver(t, 250_000, metered(150, "1 3", "3 1")+beside, "{links: [], outages: [{from: 1, to: 2, start: 0s, end: 60h}]}")
}
