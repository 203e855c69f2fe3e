package server

import (
	"fmt"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/link"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

var (
	admin = api.Administrator("admin")
	moon  = spec.Site{Name: "moon", Node: 2}
)

// rig is a simulated ground, seen from its leader. Its one cluster has no contact for a week.
type rig struct {
	hosts [lan.Replicas]*world.Host
	t     *testing.T
	world *world.World
	app   string
	moon  *keys.Ring
	member
}

type member struct {
	process *world.Process
	depot   *simdepot.Depot
	node    *custody.Node
	ground  *ground.Ground
}

func newRig(t *testing.T) *rig { return newRigOf(t, 0) }

// newRigOf takes ground.Config.Wide.
func newRigOf(t *testing.T, wide int) *rig {
	smoke, err := scenario.Load("smoke")
	if err != nil {
		t.Fatal(err)
	}
	week := world.Epoch.AddDate(0, 0, 7)
	plan, err := contact.NewPlan(contact.Schedule{Contacts: []contact.Contact{{From: 1, To: moon.Node, Start: week, End: week.Add(time.Hour), Rate: 100_000}}})
	if err != nil {
		t.Fatal(err)
	}
	fleet := spec.Fleet{Ground: spec.Site{Name: spec.GroundName, Node: 1}, Clusters: []spec.Cluster{{Site: moon, Machines: 1, Quota: 1 << 30}}}
	authority := keys.SeededAuthority(1)
	charter := authority.Charter(fleet, plan.Encode())
	r := &rig{t: t, world: world.New(1), app: smoke.Apps[0].Name, moon: keys.NewRing(authority.Private(moon), charter)}
	site, depots, radio := r.world.NewSite(spec.GroundName), simdepot.NewCatalog(smoke).NewSite(0), emulator.NewRadio(r.world, plan, emulator.Weather{})
	var members [lan.Replicas]member
	for index := range members {
		peer := lan.Peer{Index: index}
		r.hosts[index] = site.AddNamed(fmt.Sprint("ground-", index), peer, func(p *world.Process) {
			replica.Init(p.KV())
			m, ring := member{process: p, depot: depots.Open(p, peer)}, keys.NewRing(authority.Private(fleet.Ground), charter)
			m.node = custody.New(custody.Config{
				Self: 1, Charter: charter, Trust: ring, Loop: p, KV: p.KV(), LAN: p.Net(), Patches: m.depot,
				Links: radio.Attach(p, link.Config{Self: 1, Ground: 1, Plan: plan}),
			})
			m.ground, err = ground.New(ground.Config{Loop: p, KV: p.KV(), Net: p.Net(), Index: index, Depot: m.depot, Files: p.Blobs(), Node: m.node, Keys: ring, Fleet: fleet, Wide: wide})
			if members[index] = m; err != nil {
				t.Fatal(err)
			}
		})
		r.hosts[index].Start()
	}
	r.world.Run(time.Minute)
	r.member = members[members[0].ground.Replica().Leader]
	return r
}

// prompt is a loop that plays a minute after all that is posted, so that loop.Ask has its answer.
type prompt struct {
	loop.Loop
	world *world.World
}

func (p prompt) Post(f func()) {
	p.Loop.Post(f)
	p.world.Run(time.Minute)
}

func (r *rig) loop() loop.Loop { return prompt{r.process, r.world} }

func await[T any](r *rig, start func(done func(T, error))) (value T) {
	r.t.Helper()
	err := loop.ErrUnanswered
	r.loop().Post(func() { start(func(v T, e error) { value, err = v, e }) })
	if err != nil {
		r.t.Fatal(err)
	}
	return value
}

func (r *rig) submit(submission api.Submission) {
	r.t.Helper()
	submission.App, submission.Targets.Clusters, submission.RequestID = r.app, []string{moon.Name}, r.world.Now().String()
	await(r, func(done func(api.Saved, error)) { r.ground.Submit(admin, submission, done) })
}

// upload gives the deploy of a version.
func (r *rig) upload(version int) api.Submission {
	r.t.Helper()
	submission := api.Submission{Action: api.Deploy, Release: r.depot.Release(r.app, version), Spec: spec.DefaultApp()}
	submission.Spec.Command = []string{"serve"}
	await(r, func(done func(nothing, error)) {
		r.depot.Upload(submission.Release, func(err error) { done(nothing{}, err) })
	})
	return submission
}

// deploy names the same release each time.
func (r *rig) deploy(priority message.Priority) digest.Sum {
	r.t.Helper()
	submission := r.upload(0)
	submission.Priority = &priority
	r.submit(submission)
	return submission.Release
}

func (r *rig) export(journey time.Duration) ground.Cargo {
	r.t.Helper()
	return await(r, func(done func(ground.Cargo, error)) { r.ground.Export(admin, moon.Name, journey, done) })
}

// hear gives the ground the cluster's first report.
func (r *rig) hear(report message.Report) {
	r.t.Helper()
	report.Epoch, report.Index = 1, 1
	notice := message.Notice{Slot: message.Slot{Kind: message.KindReport, From: moon.Node, To: 1}, Stamp: message.Stamp{Epoch: 1, Term: 1}, Body: wire.Encode(report)}
	await(r, func(done func(nothing, error)) { done(nothing{}, r.node.Inject(message.Sign(notice, r.moon))) })
}

// sendsRelease reports whether the planner has bytes for the links.
func (r *rig) sendsRelease() bool {
	r.t.Helper()
	return await(r, func(done func(bool, error)) {
		ground.Read(r.ground, admin, func(v status.View) (bool, error) { return v.Planner.Forecast(moon.Node, r.app).Bytes > 0, nil }, done)
	})
}
