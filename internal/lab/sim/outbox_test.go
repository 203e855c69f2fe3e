package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/spec"
)

type shipping struct {
	faults string
	// storage is the relay's, if it is set.
	storage string
	boxes   []Outbox
}

type shipped struct {
	// home is when each box's files were, and shown when the ground showed an urgent deploy made meanwhile.
	home  []time.Duration
	shown time.Duration
	// sent is the bytes that the cluster put on its link.
	sent int64
	// reached is when the last copy of the first crate was synced, which is on the ground.
	reached time.Duration
}

// play sends files through a relay, over links that lose 10% and whose contacts, one each hour, carry 1.8 MB.
func (s shipping) play(t *testing.T) (got shipped) {
	t.Helper()
	var plan []byte
	for hour := range 60 {
		for _, link := range []hourly{{1, 2, 0, 240}, {2, 1, 0, 240}, {2, 3, 1800, 1}, {3, 2, 1800, 1}} {
			start := hour*3600 + link.start
			plan = fmt.Appendf(plan, "a contact +%[1]d +%[2]d %[3]d %[4]d 3000\na range +%[1]d +%[2]d %[3]d %[4]d %[5]d\n", start, start+600, link.a, link.b, link.delay)
		}
	}
	played, err := scenario.Files{
		"fleet.yaml":     []byte("{ground: {node: 1}, relays: [{name: orbiter, node: 2, storage: " + cmp.Or(s.storage, "100MB") + "}], clusters: [{name: mars, node: 3, machines: 2, quota: 100MB}]}"),
		"scenario.yaml":  []byte("{name: outbox, seed: 1, duration: 12h, drain: 48h, rough: true, apps: [{name: web, size: 1000000, kind: binary, replicas: 2, preinstalled: [mars]}]}"),
		"contacts.ionrc": plan, "weather.yaml": []byte(`{links: [{from: "*", to: "*", loss: 0.1, burst: 3}], outages: []}`), "faults.jsonl": []byte(s.faults),
		"ops.jsonl": []byte(`{"at":"1h50m","operator":"o","op":"deploy","app":"web","version":1,"change":0.5,"clusters":["mars"],"priority":"urgent"}`),
	}.Parse("outbox")
	if err != nil {
		t.Fatal(err)
	}
	script := Script{Seed: 1, Outboxes: s.boxes}
	r := newRun(played, Options{Script: script})
	r.build()
	if err := r.preinstall(); err != nil {
		t.Fatal(err)
	}
	r.schedule(script)
	if err := r.play(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	outcome := r.finish()
	if outcome.Err() != nil {
		t.Fatal(outcome.Report())
	}
	for _, shipper := range r.shippers["mars"] {
		files := 0
		for _, drop := range shipper.Drops {
			files += drop.Files
		}
		if got.home = append(got.home, shipper.home); shipper.listed != files {
			t.Errorf("the ground lists %d files of %d", shipper.listed, files)
		}
	}
	got.reached = slices.Max(r.catalog.Shelf.Syncs(r.shippers["mars"][0].taken[0].label.Release))
	for _, event := range outcome.Events {
		if event.Kind == record.Link && event.From == 3 {
			got.sent = event.Bytes
		} else if event.Kind == record.Shown && event.State == "running" && got.shown == 0 && event.Generation == 2 {
			got.shown = time.Duration(event.T) * time.Second
		}
	}
	t.Logf("home at %v, with %d bytes sent; the urgent deploy was shown at %v", got.home, got.sent, got.shown)
	return got
}

// readings is 10,000 files of 1,500 bytes, from two machines.
func readings(name string, terms spec.Box) Outbox {
	box := Outbox{Cluster: "mars", Name: name, Terms: terms}
	for i := range 20 {
		box.Drops = append(box.Drops, Drop{At: time.Duration(1+i) * time.Minute, Machine: i % 2, Files: 500, Size: 1500})
	}
	return box
}

func TestTenThousandFilesComeHomeOnce(t *testing.T) {
	t.Parallel()
	const patches = 4_500_000 // the first crate whole, and a quarter of each other
	for name, c := range map[string]struct {
		shipping
		terms    spec.Box
		within   time.Duration
		mostSent float64
	}{
		"with no fault": {within: 6 * time.Hour, mostSent: 1.5},
		"through a wiped relay and a new leader at each end": {shipping: shipping{faults: `{"at":"1h35m","fault":"kill","target":"cluster/mars/leader","for":"20m"}
{"at":"2h10m","fault":"kill","target":"ground/leader","for":"20m"}
{"at":"2h45m","fault":"wipe","target":"relay/orbiter","for":"5m"}`}, within: 10 * time.Hour, mostSent: 2.2},
		"through a small relay": {shipping: shipping{storage: "8MB"}, within: 10 * time.Hour, mostSent: 2.5},
		"from a full box":       {terms: spec.Box{Limit: 4_000_000}, within: 16 * time.Hour, mostSent: 1.5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.boxes = []Outbox{readings("science", c.terms)}
			if got := c.play(t); got.home[0] > c.within || float64(got.sent) > c.mostSent*patches {
				t.Errorf("they were home at %v, for %.2f times their patches", got.home[0], float64(got.sent)/patches)
			}
		})
	}
}

func TestABacklogDelaysNeitherAnUrgentDeployNorARoutineBox(t *testing.T) {
	t.Parallel()
	dump := Outbox{Cluster: "mars", Name: "dumps", Drops: []Drop{{At: 80 * time.Minute, Files: 1, Size: 300_000}}}
	alone := shipping{boxes: []Outbox{dump}}.play(t)
	beside := shipping{boxes: []Outbox{dump, readings("science", spec.Box{Priority: "bulk"})}}.play(t)
	if beside.shown > alone.shown+time.Minute || beside.home[0] > alone.home[0]+5*time.Minute {
		t.Errorf("beside a backlog: %+v; alone: %+v", beside, alone)
	}
}

func TestLostCratesAreSentAgainThoughLeadersKeepChanging(t *testing.T) {
	t.Parallel()
	s := shipping{
		boxes:  []Outbox{{Cluster: "mars", Name: "dumps", Drops: []Drop{{At: time.Minute, Files: 1, Size: 300_000}}}},
		faults: `{"at":"45m","fault":"wipe","target":"relay/orbiter","for":"5m"}`,
	}
	for hour := range 10 {
		s.faults += fmt.Sprintf("\n"+`{"at":"%dh20m","fault":"kill","target":"cluster/mars/leader","for":"5m"}`, hour+1)
	}
	if got := s.play(t); got.reached > 6*time.Hour {
		t.Errorf("the file reached the ground at %v", got.reached)
	}
}

// The second file waits in its folder when the image is taken.
func TestAFileThatIsHandedOverAgainCountsOnceTowardsKeep(t *testing.T) {
	t.Parallel()
	drops := []Drop{{At: 10 * time.Minute, Machine: 1, Files: 1, Size: 100}, {At: time.Hour, Files: 1, Size: 100}}
	shipping{
		boxes: []Outbox{{Cluster: "mars", Name: "dumps", Terms: spec.Box{Keep: 2}, Drops: drops}},
		faults: `{"at":"50m","fault":"partition","target":"cluster/mars/machine/0","for":"2h"}
{"at":"6h","fault":"stale-disk","target":"cluster/mars/machine/0","for":"1m","by":"4h"}`,
	}.play(t)
}
