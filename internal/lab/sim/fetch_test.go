package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

const (
	fetchSize  = 3_000_000
	outOfReach = "out of reach"
)

// dump is a file that is on every machine, and whose bytes stand for gzipped ones.
type dump struct {
	size              int
	content, snapshot []byte
}

func (d *dump) Modified(_, _ string) (int64, error) { return 1, nil }

func (d *dump) describe() message.File {
	return message.File{Size: int64(d.size), Packed: digest.Of(d.snapshot[:64]).Short(), Parts: (d.size-1)/message.PartSize + 1}
}

func (d *dump) Snapshot(uint64, string, string) (message.File, error) {
	if d.snapshot == nil {
		d.snapshot = d.content
	}
	return d.describe(), nil
}

func (d *dump) Part(_ uint64, _ string, index int) (message.File, []byte, error) {
	if d.snapshot == nil {
		return message.File{}, nil, os.ErrNotExist
	}
	return d.describe(), d.snapshot[index*message.PartSize : min(d.size, (index+1)*message.PartSize)], nil
}

func (d *dump) Drop(uint64, string) { d.snapshot = nil }

func (d *dump) rewrite(seed byte) {
	d.content = make([]byte, d.size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(d.content) // it cannot fail
}

// hourly is a contact between two nodes. The ground is 1, the relay 2 and the cluster 3.
type hourly struct{ a, b, start, delay int }

type fetching struct {
	links            []hourly
	faults           string
	skipped, changes bool
	// storage is the relay's, and wipes is when the machine loses its snapshot, if they are set.
	storage string
	wipes   time.Duration
	// ops are further operations, stays is how long the run goes on after the answer,
	// and problem is what that answer is to say in place of a file.
	ops     string
	stays   time.Duration
	problem string
	// full has the ground run out of disk when the file has half come.
	full bool
}

type fetched struct {
	// whole is when the ground had the file, and shown when it showed a deploy made meanwhile.
	whole, shown time.Duration
	// sent is what the cluster put on its link, in sizes of the file.
	sent float64
	// left is how many parts the ground's disks hold at the end.
	left int
}

// play fetches a file through a relay, over links that lose 10% and whose
// contacts, one each hour, carry under a third of it.
func (f fetching) play(t *testing.T) (got fetched) {
	t.Helper()
	var plan string
	if f.links == nil {
		f.links = []hourly{{1, 2, 0, 240}, {2, 1, 0, 240}, {2, 3, 1800, 1}, {3, 2, 1800, 1}}
	}
	for hour := range 48 {
		for _, link := range f.links {
			start := hour*3600 + link.start
			plan += fmt.Sprintf("a contact +%[1]d +%[2]d %[3]d %[4]d 1500\na range +%[1]d +%[2]d %[3]d %[4]d %[5]d\n", start, start+600, link.a, link.b, link.delay)
		}
	}
	dir := t.TempDir()
	for name, text := range map[string]string{
		"fleet.yaml":     "{ground: {node: 1}, relays: [{name: orbiter, node: 2, storage: " + cmp.Or(f.storage, "100MB") + "}], clusters: [{name: mars, node: 3, machines: 2, quota: 100MB}]}",
		"scenario.yaml":  "{name: fetch, seed: 1, duration: 24h, drain: 200h, rough: true, apps: [{name: web, size: 10000, kind: binary, replicas: 2, preinstalled: [mars]}]}",
		"contacts.ionrc": plan, "weather.yaml": `{links: [{from: "*", to: "*", loss: 0.1, burst: 3}], outages: []}`, "faults.jsonl": f.faults,
		"ops.jsonl": `{"at":"50m","operator":"o","op":"deploy","app":"web","version":1,"change":0.1,"clusters":["mars"],"priority":"routine"}` + "\n" + f.ops,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := scenario.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	r, file := newRun(s, Options{Script: Script{Seed: 1}}), &dump{size: fetchSize}
	file.rewrite(1)
	r.files = file
	want := file.content
	r.build()
	if err := r.preinstall(); err != nil {
		t.Fatal(err)
	}
	if f.changes {
		r.world.At(time.Hour, func() { file.rewrite(2) })
	}
	if f.wipes > 0 {
		r.world.At(f.wipes, func() { file.snapshot, want = nil, file.content })
	}
	for index := range lan.Replicas {
		r.world.At(3*time.Hour+30*time.Minute, func() { r.groundReplica(index).depot.Full = f.full })
	}
	var id uint64
	var poll func()
	poll = func() {
		if got.whole == 0 {
			r.world.After(time.Minute, poll)
		}
		ground.Read(r.anyReplica().ground, administrator, func(v status.View) (api.Request, error) { return v.Request(id), nil }, func(request api.Request, err error) {
			if err == nil && f.problem != "" && got.whole == 0 && request.ID == id && strings.Contains(request.Clusters[0].Problem, f.problem) {
				got.whole = r.now()
				r.world.After(12*time.Hour, func() { r.unfinished-- })
			}
		})
		r.anyReplica().ground.Download(administrator, id, "mars", func(download ground.Download, err error) {
			var content bytes.Buffer
			if err != nil || got.whole != 0 {
				return
			}
			if got.whole = r.now(); download(&content) != nil || !bytes.Equal(content.Bytes(), want) {
				t.Error("the file is not the machine's")
			}
			// The cluster must stop sending, too.
			r.world.After(cmp.Or(f.stays, 12*time.Hour), func() { r.unfinished-- })
		})
	}
	if !f.skipped {
		r.unfinished++
		r.world.At(time.Minute, func() {
			r.anyReplica().ground.Ask(administrator, api.OneOff{Action: "fetch", App: "web", Targets: api.Targets{Clusters: []string{"mars"}}, Path: "dump"}, func(request api.Request, err error) {
				if id = request.ID; err != nil {
					t.Error(err)
				}
				poll()
			})
		})
	}
	if err := r.play(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	for index := range lan.Replicas {
		r.groundReplica(index).host.Process().Blobs().Keys(func(string) { got.left++ })
	}
	outcome := r.finish()
	if file.snapshot != nil && f.problem != outOfReach { // Such a machine lets its snapshot expire.
		t.Error("the machine still has its snapshot")
	}
	if outcome.Err() != nil || !f.skipped && got.whole == 0 {
		t.Fatalf("the file was whole at %v\n%s", got.whole, outcome.Report())
	}
	for _, event := range outcome.Events {
		if event.Kind == record.Link && event.From == 3 {
			got.sent = float64(event.Bytes) / fetchSize
		} else if event.Kind == record.Shown && event.State == "running" && event.T > 3600 && got.shown == 0 && event.Generation == 2 {
			got.shown = time.Duration(event.T) * time.Second
		}
	}
	t.Logf("whole at %v, the deploy shown at %v, %.2f times the file sent", got.whole.Round(time.Minute), got.shown, got.sent)
	return got
}

func TestAFileSpansLossyContactsAndDelaysNoReport(t *testing.T) {
	t.Parallel()
	with, without := fetching{}.play(t), fetching{skipped: true}.play(t)
	if with.shown == 0 || with.shown > with.whole || with.shown > without.shown+time.Minute {
		t.Errorf("the deploy was shown at %v, and at %v with no fetch", with.shown, without.shown)
	}
	if with.sent > 1.5 {
		t.Errorf("the cluster sent %.2f times the file", with.sent)
	}
}

func kills(target string, at ...string) (faults string) {
	for _, when := range at {
		faults += fmt.Sprintf(`{"at":%q,"fault":"kill","target":%q,"for":"10m"}`+"\n", when, target)
	}
	return faults
}

func TestAFileIsNotSentAgainForANewGroundLeaderOrARestartedRelay(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"ground/leader", "relay/orbiter"} {
		if got := (fetching{faults: kills(target, "3h5m", "3h35m")}).play(t); got.sent > 1.7 {
			t.Errorf("with %s killed, the cluster sent %.2f times the file", target, got.sent)
		}
	}
}

func TestAClustersNewLeaderGoesOnWithAFile(t *testing.T) {
	t.Parallel()
	calm, got := fetching{}.play(t), fetching{faults: kills("cluster/mars/leader", "3h5m", "3h35m")}.play(t)
	if got.whole > calm.whole+30*time.Minute || got.sent > 1.7 {
		t.Errorf("with two changes of leader, %.2f times the file was sent, and it was whole at %v, not %v", got.sent, got.whole, calm.whole)
	}
}

func TestAFileArrivesAsItsSnapshotWasWhateverBecomesOfIt(t *testing.T) {
	t.Parallel()
	fetching{faults: kills("cluster/mars/leader", "2h35m"), changes: true}.play(t)
}

func TestAMachineThatLostItsSnapshotSendsANewOneUnmixed(t *testing.T) {
	t.Parallel()
	fetching{faults: kills("cluster/mars/leader", "2h20m"), changes: true, wipes: 2*time.Hour + 20*time.Minute}.play(t)
}

func TestAFileGoesThroughARelayThatHasRoomForATenthOfIt(t *testing.T) {
	t.Parallel()
	with, without := fetching{storage: "2MB"}.play(t), fetching{storage: "2MB", skipped: true}.play(t)
	if with.shown == 0 || with.shown > without.shown+time.Minute {
		t.Errorf("the deploy was shown at %v, and at %v with no fetch", with.shown, without.shown)
	}
}

func TestAFileOutlivesTheDisksOfARelayAndOfTheGroundsLeader(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"ground/leader", "relay/orbiter"} {
		fetching{faults: fmt.Sprintf(`{"at":"2h45m","fault":"wipe","target":%q,"for":"5m"}`, target)}.play(t)
	}
}

func TestLostPartsAreSentAgainThoughLeadersKeepChanging(t *testing.T) {
	t.Parallel()
	faults := `{"at":"2h45m","fault":"wipe","target":"relay/orbiter","for":"5m"}` + "\n"
	for at := 3*time.Hour + 5*time.Minute; at < 24*time.Hour; at += time.Hour {
		faults += kills("cluster/mars/leader", at.String())
	}
	if got := (fetching{faults: faults}).play(t); got.whole > 20*time.Hour {
		t.Errorf("the file was whole only at %v", got.whole)
	}
}

// No part has arrived by then, so only the cluster's log says where the snapshot is.
func TestAFileWaitsForItsMachineUnderANewLeader(t *testing.T) {
	t.Parallel()
	down := `{"at":"36m","fault":"kill","target":"cluster/mars/machine/%d","for":"12m"}` + "\n"
	fetching{faults: fmt.Sprintf(down+down, 0, 1) + kills("cluster/mars/leader", "37m")}.play(t)
}

func TestAFileLeavesTheGroundsDisksAfterSevenDaysWhateverIsPurged(t *testing.T) {
	t.Parallel()
	const day, whole = 24 * time.Hour, lan.Replicas * (fetchSize/message.PartSize + 1)
	const purge = `{"at":"12h","operator":"o","op":"remove","app":"web","clusters":["mars"],"purge":true}`
	for name, c := range map[string]struct {
		fetching
		left int
	}{
		"before it expires":  {fetching{stays: 6 * day}, whole},
		"expired":            {fetching{stays: 7*day + time.Hour}, 0},
		"purged":             {fetching{ops: purge, stays: 6 * day}, whole},
		"purged and expired": {fetching{ops: purge, stays: 7*day + time.Hour}, 0},
	} {
		if got := c.play(t); got.left != c.left {
			t.Errorf("%s: the replicas hold %d parts, not %d", name, got.left, c.left)
		}
	}
}

func TestAFetchIsGivenUpOnceItsMachineHasBeenAwayForADay(t *testing.T) {
	t.Parallel()
	faults := `{"at":"1h30m","fault":"kill","target":"cluster/mars/machine/0","for":"40h"}` + "\n" + kills("cluster/mars/leader", "2h")
	if got := (fetching{faults: faults, problem: outOfReach}).play(t); got.whole < 25*time.Hour || got.left != 0 {
		t.Errorf("it was given up at %v, and %d parts are left", got.whole, got.left)
	}
}

func TestAGroundThatIsShortOfDiskEndsAFetchAndFreesItsParts(t *testing.T) {
	t.Parallel()
	if got := (fetching{full: true, problem: "short of disk"}).play(t); got.left != 0 {
		t.Errorf("%d parts are left", got.left)
	}
}

// The ground is heard by the cluster alone, so the relay gets neither signals nor receipts.
func TestAFileGoesThroughARelayThatTheGroundCannotAnswer(t *testing.T) {
	t.Parallel()
	fetching{storage: "4MB", links: []hourly{{1, 3, 0, 240}, {2, 1, 0, 240}, {2, 3, 1800, 1}, {3, 2, 1800, 1}}}.play(t)
}
