package sim

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	goruntime "runtime"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/scenario"
)

// pile is a kind of generation that adds up for the cluster pole.
type pile struct {
	// fields are those of each deploy. The plan has both clusters away, or the weather cuts pole off.
	fields    string
	away, cut bool
}

const pileGap = 30 * time.Second

func (p pile) scenario(t *testing.T, deploys int) *scenario.Scenario {
	const end = 60 * 24 * 3600
	var plan, ops strings.Builder
	for i, link := range []string{"1 2", "2 1", "2 3", "3 2", "2 4", "4 2"} {
		// When it is cut off, no measurement falls in one of its windows.
		first, gap, length := 0, end, end
		if i >= 2 && p.away {
			first = end / 2
		} else if i/2 == 1 && p.cut {
			first, gap, length = 24*3600, 24*3600, 60
		}
		for opens := first; opens < end; opens += gap {
			fmt.Fprintf(&plan, "a contact +%[1]d +%[2]d %[3]s 1000000\na range +%[1]d +%[2]d %[3]s 3\n", opens, opens+length, link)
		}
	}
	for version := 1; version <= deploys; version++ {
		fmt.Fprintf(&ops, `{at: %v, operator: a, op: deploy, app: web, version: %d, change: 0.01, priority: routine, %s}`+"\n", time.Duration(version)*pileGap, version, p.fields)
	}
	var outages string
	if p.cut {
		outages = "{from: 2, to: 3, start: 0s, end: 999h}, {from: 3, to: 2, start: 0s, end: 999h}"
	}
	dir := t.TempDir()
	for name, text := range map[string]string{
		"fleet.yaml":     "ground: {node: 1}\nrelays: [{name: orbiter, node: 2, storage: 1GB}]\nclusters: [{name: pole, node: 3, machines: 1, quota: 10GB}, {name: camp, node: 4, machines: 1, quota: 10GB}]\n",
		"scenario.yaml":  "{name: pile, seed: 1, duration: 100h, drain: 1h, apps: [{name: web, size: 200000, kind: binary, replicas: 1, preinstalled: [pole, camp]}]}",
		"contacts.ionrc": plan.String(), "weather.yaml": "{links: [], outages: [" + outages + "]}", "faults.jsonl": "", "ops.jsonl": ops.String(),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := scenario.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// measure counts what the whole fleet allocates for a deploy, once each of some counts
// wait. Whatever is read, encoded, planned or booked allocates, and unlike time the
// count is the same on a busy machine.
func (p pile) measure(t *testing.T, waiting ...int) (allocations []int) {
	s := p.scenario(t, waiting[len(waiting)-1]*3/2)
	r := newRun(s, Options{Script: Script{Seed: 1}})
	r.build()
	if err := r.preinstall(); err != nil {
		t.Fatal(err)
	}
	saved := 0
	deployUpTo := func(count int) {
		for next := saved; next < count; next++ {
			// The command line asks first, so as not to upload what would be refused.
			op, first := &s.Ops[next], r.groundReplica(0)
			trial := api.Trial{Submission: appProgram.Submission(s.App(op.App), op, r.catalog.Release(op.App, op.Version)), Size: 1, Missing: 1}
			first.host.Process().Post(func() {
				first.ground.Try(administrator, trial, func(_ api.Saved, err error) {
					if err != nil {
						t.Error(err)
					}
				})
			})
			r.submit(op, func(answer play.Answer) {
				if answer.Generation != 0 {
					saved++
				}
			})
			r.world.Run(pileGap)
		}
		if saved != count {
			t.Fatalf("%d of %d deploys were saved", saved, count)
		}
	}
	allocated := func(during func()) int {
		var before, after goruntime.MemStats
		goruntime.ReadMemStats(&before)
		during()
		goruntime.ReadMemStats(&after)
		return int(after.Mallocs - before.Mallocs)
	}
	for _, count := range waiting {
		// A higher pile is planned less often, and each measurement must span as many turns.
		deploys := count / 2
		lasts := time.Duration(deploys) * pileGap
		deployUpTo(count)
		r.world.Run(lasts)
		busy := allocated(func() {
			deployUpTo(count + deploys)
			r.world.Run(lasts) // for what was put off
		})
		// An open link is booked again now and then, with or without deploys.
		idle := allocated(func() { r.world.Run(2 * lasts) })
		allocations = append(allocations, (busy-idle)/deploys)
	}
	return allocations
}

// alone runs a subtest in a process of its own, since allocations are counted for the whole process.
func alone(t *testing.T, test func()) {
	const marker = "LODESTAR_TEST_ALONE"
	if os.Getenv(marker) != "" {
		test()
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	child.Env = append(os.Environ(), marker+"=1")
	output, err := child.CombinedOutput()
	if t.Logf("%s", output); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()+" ") {
		t.Errorf("it did not pass: %v", err)
	}
}

func TestWorkPerDeployDoesNotGrowWithWhatWaits(t *testing.T) {
	t.Parallel()
	const pole, both = "clusters: [pole]", "clusters: [pole, camp]"
	for name, p := range map[string]pile{
		"required":               {fields: pole + ", required: true", away: true},
		"required, in an outage": {fields: pole + ", required: true", cut: true},
		"staged, in an outage":   {fields: pole + ", staged: 900h", cut: true},
		"held":                   {fields: both + ", waves: [[pole]]", away: true},
	} {
		t.Run(name, func(t *testing.T) {
			alone(t, func() {
				if counts := p.measure(t, 80, 320); counts[1] > counts[0]*5/4 {
					t.Errorf("a deploy took %d allocations with 80 waiting, and %d with 320", counts[0], counts[1])
				} else {
					t.Log(counts)
				}
			})
		})
	}
}

func TestOtherWorkWaitsForOneReadAtMostHoweverManyAreWaiting(t *testing.T) {
	t.Parallel()
	r := newRun(pile{fields: "clusters: [pole]"}.scenario(t, 1), Options{Script: Script{Seed: 1}})
	r.build()
	if err := r.preinstall(); err != nil {
		t.Fatal(err)
	}
	const readers = 300
	n, answered, most := r.groundReplica(0), 0, 0
	n.host.Process().Post(func() {
		for range readers {
			ground.Read(n.ground, administrator, status.View.Apps, func(_ []string, err error) {
				if answered++; err != nil {
					t.Error(err)
				}
				before := answered
				n.host.Process().Post(func() { most = max(most, answered-before) })
			})
		}
	})
	if r.world.Run(time.Second); answered != readers || most > 1 {
		t.Fatalf("%d reads were answered, and other work waited for %d of them", answered, most)
	}
}
