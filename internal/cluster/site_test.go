package cluster

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/site"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

const web = "web"

// rig is a cluster in a virtual world. Whatever the test, it fails if a hook
// runs twice, or anything starts under a generation that has been passed.
type rig struct {
	*world.World
	t           *testing.T
	controllers []*controllerHost
	machines    []*fakeRuntime
	members     []*member
	// dumps is nil unless a test restores.
	dumps *dumpStores
	// listed is how many controllers the nodes' configuration has, from their next start.
	listed int
	// hosted is how many of the first machines say that they run in their controllers, from their next start.
	hosted int
	// olderKeepers is how many of them have a keeper that states no level, likewise.
	olderKeepers int
	// uncounted is how many of the last machines the controllers' configuration leaves out.
	uncounted int

	network *world.Site
	outside outside
	// files serves the agents' fetches, from their next start.
	files agent.DataFiles

	inbox []*inbound
	// success is the latest that any other cluster was told.
	success message.Success
	// prompt is the last report that was not posted lazily.
	prompt message.Report
	// What the ground has heard.
	report       message.Report
	epochRequest message.EpochRequest
	logs         map[string]message.Log
	answers      map[uint64]message.Answer
	outcomes     map[uint64]message.Outcome

	starts, hooks []*program
	// runs are when a scheduled job started.
	runs   []time.Duration
	skewed bool
	// settled is the newest generation of each app that has been reported settled.
	settled map[string]uint64
	// outage is when every request fails, and unmetered is set while no program has metrics.
	outage    [2]time.Duration
	unmetered bool
	// fewest is the least number of healthy instances since it was last set.
	fewest int
	// breach is told of a broken promise. It fails the test, unless a history replaces it.
	breach func(format string, args ...any)
	// observer, if set, sees each start, each order to stop and each report.
	observer interface {
		starting(*program)
		stopping(*program)
		reported(message.Report)
	}
}

type controllerHost struct {
	*member
	*Controller
	node    *fakeNode
	seat    *site.Member
	founded bool
	life    string
	// spareKeys is how many it has beyond the one in use, from its next start.
	spareKeys uint32
	// mostEntries is what its memory bears, from its next start.
	mostEntries int
}

func newSite(t *testing.T, seed uint64, machines int) *rig { return newSiteWith(t, seed, machines, 0) }

// newSiteWith has fewer than three controllers if standbys is negative.
func newSiteWith(t *testing.T, seed uint64, machines, standbys int) *rig {
	s := &rig{
		World: world.New(seed), t: t, breach: t.Errorf, answers: map[uint64]message.Answer{},
		logs: map[string]message.Log{}, outcomes: map[uint64]message.Outcome{}, settled: map[string]uint64{},
	}
	// Prints the nodes' logs. Off for their length; set it to trace a failure. Its gain was not measured, and no
	// journal entry covers it.
	if os.Getenv("LODESTAR_TEST_LOG") != "" {
		s.LogTo(t.Output(), nil)
	}
	network := s.NewSite("site")
	s.network, s.listed = network, lan.Replicas+standbys
	for index := range s.listed {
		s.addController(index < lan.Places(s.listed))
	}
	for index := range machines {
		m := &fakeRuntime{member: s.addMember(), index: index, name: fmt.Sprint("m", index), programs: map[string]*program{}, data: map[string]bool{}, tags: map[string]uint64{}, services: map[string]string{}}
		m.Host = network.Add(lan.Machine(index), func(p *world.Process) { s.bootAgent(m, p) })
		s.machines = append(s.machines, m)
	}
	s.startAll()
	s.Run(10 * time.Second)
	return s
}

func (s *rig) addMember() *member {
	s.members = append(s.members, &member{site: s, whole: map[digest.Sum]bool{}, damaged: map[digest.Sum]bool{}})
	return s.members[len(s.members)-1]
}

func (s *rig) addController(founding bool) {
	c, index := &controllerHost{member: s.addMember(), founded: !founding}, len(s.controllers)
	c.Host = s.network.Add(lan.Replica(index), func(p *world.Process) { s.bootController(c, index, p) })
	s.controllers = append(s.controllers, c)
}

func (s *rig) bootController(c *controllerHost, index int, p *world.Process) {
	if !c.founded {
		if c.founded = true; s.listed < lan.Replicas {
			replica.InitAlone(p.KV())
		} else {
			replica.Init(p.KV())
		}
	}
	c.node = &fakeNode{site: s, process: p, handlers: map[message.Kind]func(message.Notice, func()){}}
	restart := func() {
		s.After(0, c.Kill)
		s.After(time.Second, c.Start)
	}
	joined, err := site.Join(site.MemberConfig{Loop: p, KV: p.KV(), Net: p.Net(), Number: index, Count: s.listed, Life: c.life, Keys: 1 + c.spareKeys, MostEntries: c.mostEntries, Restart: restart})
	if err != nil {
		s.t.Fatal(err)
	}
	c.seat = joined
	if _, votes := joined.Place(); !votes {
		c.Controller = &Controller{office: &site.Office{}}
		joined.KeepSpares(c.member, false)
		return
	}
	config := Config{Loop: p, KV: p.KV(), Member: joined, Depot: c.member, Ground: groundNode, Machines: len(s.machines) - s.uncounted, Unseal: unseal}
	config.Crates = s.dumps.open(p, lan.Replica(index))
	if c.Controller, err = start(config, c.node, func(*Controller) arrivals { return c.node }); err != nil {
		s.t.Fatal(err)
	}
	c.group.NoteKeys(1+c.spareKeys, 0)
}

func (s *rig) bootAgent(m *fakeRuntime, p *world.Process) {
	config := agent.Config{
		Loop: p, KV: p.KV(), Known: p.KV(), Tags: m, Freezes: m.Freezes, Net: p.Net(), Depot: m.member, Cluster: "moon", Machine: m.index,
		MostEntries: 1000 * m.index, Machines: len(s.machines), Files: s.files, Alone: s.listed < lan.Replicas,
		Host: func() string { return m.name }, Labels: map[string]string{"odd": fmt.Sprint(m.index%2 == 1)},
		Publish: func(service order.Service) {
			m.services[service.App], m.senders = strings.Join(service.Addresses, " "), strings.Join(service.Senders, " ")
		},
		Runtimes: map[spec.Runtime]agent.Runtime{spec.Process: m, spec.Self: fakeSelf{m}},
	}
	if s.dumps != nil {
		config.Crates, config.Boxes = s.dumps.open(p, lan.Machine(m.index)), s.dumps
	}
	config.AskMachines = func(machines []int, app string, done func([]agent.Account)) {
		var values []agent.Account
		for _, index := range machines {
			if other := s.machines[index]; world.Connected(m.Host, other.Host) {
				values = append(values, other.agent.Known(app))
			}
		}
		p.Post(func() { done(values) })
	}
	config.Copied, config.Claim = m.copied, func() { m.copied = false }
	if m.index < s.olderKeepers {
		config.Net = olderKeeper{config.Net}
	}
	config.Hosted = m.index < s.hosted
	config.Upgraded, config.Offer, config.Hardware = m.upgraded, m.offer, spec.Resources{Memory: 8 << 30, CPU: 4}
	m.equip(&config)
	var err error
	if m.agent, err = agent.New(config); err != nil {
		s.t.Fatal(err)
	}
}

func (s *rig) startAll() {
	for _, m := range s.members {
		m.Start()
	}
}

func (s *rig) powerCut() {
	for _, c := range s.controllers {
		c.PowerOff()
	}
	for _, m := range s.machines {
		m.powerOff()
	}
	s.Run(time.Minute)
}

func (s *rig) leader() *controllerHost {
	s.t.Helper()
	leads := func(c *controllerHost) bool { return c.Reachable() && c.office.Role == order.Leader }
	s.await("a leader", func() bool { return slices.ContainsFunc(s.controllers, leads) })
	return s.controllers[slices.IndexFunc(s.controllers, leads)]
}

func decode[T any](s *rig, body []byte) T {
	value, err := wire.Decode[T](body)
	if err != nil {
		s.t.Fatal(err)
	}
	return value
}

func (s *rig) hear(kind message.Kind, key string, body []byte) {
	switch kind {
	case message.KindWaybill:
	case message.KindEpochRequest:
		s.epochRequest = decode[message.EpochRequest](s, body)
	case message.KindAnswer:
		answer := decode[message.Answer](s, body)
		s.answers[answer.ID] = answer
	case message.KindSuccess:
		s.success = decode[message.Success](s, body)
	case message.KindLog:
		s.logs[key] = decode[message.Log](s, body)
	default:
		report := decode[message.Report](s, body)
		if report.Compare(s.report) < 0 {
			return
		}
		if s.report = report; s.observer != nil {
			s.observer.reported(report)
		}
		for _, app := range report.Apps {
			if app.State.Settled() {
				s.settled[app.App] = max(s.settled[app.App], app.Generation)
			}
		}
		for _, o := range s.status().Outcomes {
			if s.outcomes[o.Generation] = o; o.State != message.Superseded {
				s.settled[web] = max(s.settled[web], o.Generation)
			}
		}
	}
}

func (s *rig) started(p *program) {
	if s.observer != nil {
		s.observer.starting(p)
	}
	if p.Generation < s.settled[p.App] {
		s.breach("at %v machine %d started generation %d after %d had settled", s.Now(), p.machine, p.Generation, s.settled[p.App])
	}
	if !p.Hook {
		s.starts = append(s.starts, p)
		return
	}
	if p.Spec.Schedule != "" {
		s.ranOnSchedule(p)
		return
	}
	for _, earlier := range slices.Concat(s.hooks, s.starts) {
		if earlier.App == p.App && (earlier.Generation > p.Generation || earlier.Hook && earlier.Generation == p.Generation) {
			s.breach("at %v the hook of generation %d ran after generation %d had acted", s.Now(), p.Generation, earlier.Generation)
		}
	}
	s.hooks = append(s.hooks, p)
}

func (s *rig) stopped() {
	s.fewest = min(s.fewest, len(slices.DeleteFunc(s.instances(web), func(p *program) bool { return !p.healthy })))
}

func (s *rig) instances(app string) (instances []*program) {
	for _, m := range s.machines {
		for _, id := range slices.Sorted(maps.Keys(m.programs)) {
			if p := m.programs[id]; !p.Hook && p.App == app {
				instances = append(instances, p)
			}
		}
	}
	return instances
}

func (s *rig) statusOf(app string) message.AppStatus {
	for _, status := range s.report.Apps {
		if status.App == app {
			return status
		}
	}
	return message.AppStatus{}
}

func (s *rig) status() message.AppStatus { return s.statusOf(web) }

func releaseOf(name string) digest.Sum { return digest.Of([]byte(name)) }

// intent is a generation of web with three replicas and a hook. Each setting
// is NAME=value in its environment.
func intent(generation uint64, release string, settings ...string) message.Intent {
	app := spec.DefaultApp()
	app.Command, app.Replicas, app.Hooks.BeforeRollout = []string{"./web"}, 3, []string{"./migrate"}
	app.Env = map[string]string{"RELEASE": release}
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		app.Env[name] = value
	}
	return message.Intent{App: web, Generation: generation, Release: releaseOf(release), Spec: app}
}

// send delivers an intent, and build then its release.
func (s *rig) send(intent message.Intent) {
	s.tell(message.KindIntent, intent)
	s.Run(time.Second)
}

func (s *rig) build(release digest.Sum) {
	for _, c := range s.controllers {
		if !release.IsZero() && c.Reachable() {
			c.put(release)
		}
	}
}

func (s *rig) deploy(intent message.Intent) {
	s.send(intent)
	s.build(intent.Release)
}

func (s *rig) install(intent message.Intent) {
	s.t.Helper()
	s.deploy(intent)
	s.expect(intent.Generation, message.Running)
}

func (s *rig) await(what string, done func() bool) {
	s.t.Helper()
	if !s.RunUntil(2*time.Hour, done) {
		s.t.Fatalf("no %s; the status is %+v, running %s", what, s.status(), s.running())
	}
}

// expect waits until the ground is shown a generation in a state.
func (s *rig) expect(generation uint64, state message.State) {
	s.t.Helper()
	s.await(fmt.Sprintf("generation %d %v", generation, state), func() bool {
		return s.status().Generation == generation && s.status().State == state
	})
}

// running names the release of each instance of web, in order.
func (s *rig) running() string {
	var releases []string
	for _, p := range s.instances(web) {
		releases = append(releases, p.Env["RELEASE"])
	}
	slices.Sort(releases)
	return strings.Join(releases, " ")
}

func (s *rig) expectRunning(releases string) {
	s.t.Helper()
	if got := s.running(); got != releases {
		s.t.Fatalf("running %q, not %q", got, releases)
	}
}

// expectWaiting lets an hour pass, after which a generation must still wait.
func (s *rig) expectWaiting(generation uint64, reason message.Reason) {
	s.t.Helper()
	s.Run(time.Hour)
	if !slices.ContainsFunc(s.status().Waiting, func(w message.Waiting) bool { return w.Generation == generation && w.Reason == reason }) {
		s.t.Fatalf("generation %d does not wait because %v: %+v", generation, reason, s.status())
	}
}

func (s *rig) host(replica int) *fakeRuntime { return s.machines[s.instances(web)[replica].machine] }

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func contains(t *testing.T, text, part string) {
	t.Helper()
	if !strings.Contains(text, part) {
		t.Fatalf("%q does not say %q", text, part)
	}
}
