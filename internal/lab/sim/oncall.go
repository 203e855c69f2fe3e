package sim

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/usage"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// roundEvery is how often the operator on call looks at the fleet.
const roundEvery = 30 * time.Minute

// onCall is the operator who takes over once the commands and the faults have ended. They lift
// holds, return machines to service, and wait for everything to come to rest. Then they deploy a
// plain version of each app, which must run whatever came before.
type onCall struct {
	// since is when the present wait began, and rounds counts those in a row that found nothing amiss.
	since            time.Duration
	rounds           int
	redeployed, done bool
	unfinished       []score.Finding
}

// watchCommands is called at each stride.
func (c *commander) watchCommands() {
	for _, cluster := range c.scenario.Fleet.Clusters {
		c.look(cluster.Name)
	}
	o := &c.onCall
	quiet := c.now() > max(c.calmAfter, c.planned[len(c.planned)-1].At) && len(c.queue) == 0 && c.restorer.stage == idle
	if !quiet || o.done || c.now()%roundEvery != 0 {
		return
	}
	o.since = cmp.Or(o.since, c.now())
	mended := c.mend()
	o.unfinished = usage.Unfinished(c.soFar())
	if mended || len(o.unfinished) > 0 {
		o.rounds = 0
	} else {
		o.rounds++
	}
	c.readGround()
	switch overdue := c.now() > o.since+(c.scenario.End()-o.since)/2; {
	case o.rounds >= 2 && !o.redeployed:
		o.redeployed, o.rounds = true, 0
		c.redeploy()
	case o.rounds >= 2, overdue && !o.redeployed:
		o.done = true
		c.unfinished--
	}
}

func (c *commander) look(cluster string) {
	looks := c.Looks[cluster]
	if leader, report := c.leading(cluster); leader != nil {
		look := usage.Look{From: c.now(), To: c.now(), Report: report}
		if last := len(looks) - 1; last >= 0 && looks[last].To >= c.now()-stride && looks[last].String() == look.String() {
			looks[last].To = c.now()
		} else {
			for _, machine := range report.Retired.Members() {
				c.witnessRetirement(cluster, machine)
			}
			for machine := range report.Machines {
				if enlisted := last >= 0 && looks[last].Report.Retired.Has(machine) && !report.Retired.Has(machine); enlisted {
					c.retirees[machineOf(cluster, machine)] = c.now()
				}
			}
			looks = append(looks, look)
		}
	}
	c.Looks[cluster] = looks
}

// noteStatus witnesses what the ground has heard.
func (c *commander) noteStatus(row api.Status) {
	if row.Observed == nil {
		return
	}
	asOf := row.Observed.Time.Sub(scenario.Epoch)
	if !slices.ContainsFunc(c.Reports, func(r usage.Report) bool { return r.Cluster == row.Cluster && r.AsOf == asOf }) {
		c.Reports = append(c.Reports, usage.Report{At: c.now(), AsOf: asOf, Cluster: row.Cluster})
	}
	if row.Observed.State == api.StateRunning {
		c.noteSuccess(row)
	}
}

func (c *commander) noteSuccess(row api.Status) {
	same := func(s usage.Success) bool {
		return s.Cluster == row.Cluster && s.App == row.App && s.Generation == row.Observed.Generation
	}
	if !slices.ContainsFunc(c.Successes, same) {
		c.Successes = append(c.Successes, usage.Success{At: c.now(), Cluster: row.Cluster, App: row.App, Generation: row.Observed.Generation})
	}
}

// witnessRetirement tells the check of the rosters that a machine may rightly be no keeper from now on.
func (c *commander) witnessRetirement(cluster string, machine int) {
	c.retirees[machineOf(cluster, machine)] = usage.Never
	same := func(e record.Event) bool {
		return e.Kind == record.Retired && e.Cluster == cluster && e.Machine == machine
	}
	if !slices.ContainsFunc(c.log.Events(), same) {
		c.witness(record.Event{Kind: record.Retired, T: record.Seconds(c.now()), Cluster: cluster, Machine: machine})
	}
}

// mend undoes what holds each cluster back, and reports whether anything did.
func (c *commander) mend() (mended bool) {
	for _, cluster := range c.scenario.Fleet.Clusters {
		for _, command := range c.remedies(cluster.Name) {
			command.At, command.Clusters, mended = c.now(), []string{cluster.Name}, true
			c.give(command)
		}
	}
	return mended
}

func (c *commander) remedies(cluster string) (commands []usage.Command) {
	_, report := c.leading(cluster)
	crew := func(verb usage.Verb, app string, machine int) {
		commands = append(commands, usage.Command{Verb: verb, App: app, Machine: machine, Crew: true})
	}
	for _, freeze := range report.Calendar.Freezes {
		commands = append(commands, usage.Command{Verb: usage.Lift, Lifts: freeze.ID})
	}
	if report.Hold != "" {
		crew(usage.Release, "", 0)
	}
	for _, app := range report.Apps {
		if app.Hold != "" {
			crew(usage.Release, app.App, 0)
		}
		if machine, waits := awaitsAbsentCopy(app.Note); waits && c.mayLackCopy(cluster, report) {
			crew(usage.Discard, app.App, machine)
		}
	}
	commands = append(commands, c.mendModel(cluster, report)...)
	for _, doubt := range report.Doubts {
		if doubt.Kind != message.DataRival {
			crew(usage.Discard, doubt.App, doubt.Machine)
		} else if doubt.Machine == c.lastHome(cluster, doubt, report.Doubts) {
			crew(usage.Adopt, doubt.App, doubt.Machine)
		}
	}
	awaitsWord := func(status message.AppStatus) bool { return strings.Contains(status.Note, "--switched-off") }
	for index, n := range c.machinesOf(cluster) {
		// The ground's request needs no quorum of keepers, which a crew's command does.
		askedOfLate := slices.ContainsFunc(c.Given, func(g *usage.Given) bool {
			return g.Verb == usage.Retire && g.Clusters[0] == cluster && g.Machine == index && g.From >= max(c.onCall.since, c.now()-24*time.Hour)
		})
		switch alive, retired := n.host.Reachable(), report.Retired.Has(index); {
		case alive && (retired || report.Drained.Has(index)):
			crew(usage.Enlist, "", index)
		case !alive && (!retired || slices.ContainsFunc(report.Apps, awaitsWord)) && !askedOfLate:
			commands = append(commands, usage.Command{Verb: usage.Retire, Machine: index, SwitchedOff: true})
		}
	}
	return commands
}

var absentCopy = regexp.MustCompile(`machine (\d+)\D*a computer that may have the newest file of \S+ is out of reach`)

// awaitsAbsentCopy gives the machine whose restore waits for another computer, if an app's note names one.
func awaitsAbsentCopy(note string) (machine int, waits bool) {
	found := absentCopy.FindStringSubmatch(note)
	if found == nil {
		return 0, false
	}
	machine, err := strconv.Atoi(found[1])
	return machine, err == nil
}

// mayLackCopy reports whether such a wait has a cause: one of three controllers is dead, and the others have
// begun a new epoch, or a controller's disk was harmed. Any other wait is left for the checks to find.
func (c *commander) mayLackCopy(cluster string, report message.Report) bool {
	dead, harmed := false, false
	for index := range c.controllers(cluster) {
		n := c.controllerOf(cluster, index)
		dead = dead || !n.host.Reachable()
		harmed = harmed || slices.ContainsFunc(c.played, func(f scenario.Fault) bool {
			return c.nodes[f.Target] == n && slices.Contains([]scenario.FaultKind{scenario.Wipe, scenario.StaleDisk, scenario.CorruptDisk}, f.Kind)
		})
	}
	return c.controllers(cluster) >= lan.Replicas && dead && (harmed || report.Epoch > replica.FirstEpoch)
}

// lastHome is the machine, of those in doubt, on which a replica last ran.
func (c *commander) lastHome(cluster string, doubt message.DataDoubt, doubts []message.DataDoubt) int {
	for _, p := range slices.Backward(c.Processes) {
		rival := message.DataDoubt{App: p.App, Replica: doubt.Replica, Machine: p.Machine, Kind: doubt.Kind}
		if p.Cluster == cluster && p.App == doubt.App && p.Replica == strconv.Itoa(doubt.Replica) && slices.Contains(doubts, rival) {
			return p.Machine
		}
	}
	return doubt.Machine
}

func (c *commander) redeploy() {
	var clusters []string
	for _, cluster := range c.scenario.Fleet.Clusters {
		clusters = append(clusters, cluster.Name)
	}
	for _, app := range []string{usage.DB, usage.Web} {
		if last := lastDeploy(c.planned, app); last.Version > 0 {
			c.give(usage.Command{
				At: c.now(), Verb: usage.Deploy, App: app, Clusters: clusters, Abandon: true, Priority: message.Routine,
				Version: last.Version + 1, Settings: usage.Settings{Replicas: 2, Stateful: last.Settings.Stateful},
			})
		}
	}
}

func lastDeploy(commands []usage.Command, app string) (last usage.Command) {
	for _, command := range commands {
		if command.App == app && command.Verb == usage.Deploy {
			last = command
		}
	}
	return last
}

// readGround asks for all that the rules compare with what was witnessed.
func (c *commander) readGround() {
	n := c.anyReplica()
	if n == nil {
		return
	}
	ground.Read(n.ground, administrator, func(view status.View) (seen usage.Ground, err error) {
		seen = usage.Ground{History: map[string][]api.Generation{}, Requests: map[uint64]api.Request{}}
		for _, app := range []string{usage.Web, usage.DB, usage.Model} {
			seen.History[app], _ = view.History(app, api.Page{}) // it may never have been deployed
		}
		for _, given := range c.Given {
			if given.Request != 0 {
				seen.Requests[given.Request] = view.Request(given.Request)
			}
		}
		if seen.Alerts, err = view.EachAlert(); err != nil {
			return seen, err
		}
		seen.Rows, err = view.Status(api.Query{NoForecast: true})
		return seen, err
	}, func(seen usage.Ground, err error) {
		if err == nil {
			c.Ground = seen
		}
	})
}

// soFar completes the log with what the rest of the simulator knows.
func (c *commander) soFar() *usage.Log {
	c.Now, c.Faults, c.Near, c.Upgraded = c.now(), c.scenario.Felt(c.played), c.near, len(c.upgrades.planned) > 0
	c.AloneUntil = c.aloneUntil()
	c.Backup, c.Restored, c.Doubted = c.restorer.taken, c.restorer.lost, c.doubted
	c.Overrides = map[string][]time.Duration{}
	for _, e := range c.log.Events() {
		if e.Kind == record.Override {
			c.Overrides[e.Cluster] = append(c.Overrides[e.Cluster], time.Duration(e.T*float64(time.Second)))
		}
	}
	return &c.Log
}

func (c *commander) verdict() []score.Finding {
	findings := append(usage.Check(c.soFar()), c.onCall.unfinished...)
	if len(findings) == 0 && c.onCall.rounds < 2 {
		return []score.Finding{{Promise: score.NeverDropped, Text: "the commands were never all answered and carried out"}}
	}
	return findings
}
