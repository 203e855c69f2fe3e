package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/cluster"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/message"
)

// commander gives a script's Commands, and keeps the log that package usage judges.
type commander struct {
	*run
	usage.Log
	planned []usage.Command
	// queue has the commands for the ground that have yet to be answered. They go one at a time.
	queue []usage.Command
	// directories counts the data directories made so far.
	directories int
	onCall      onCall
}

func (r *run) playCommands(commands []usage.Command) {
	if len(commands) == 0 {
		return
	}
	c := &commander{run: r, planned: commands}
	c.Looks, c.Unsynced = map[string][]usage.Look{}, map[int]bool{}
	r.commander = c
	r.unfinished++ // until the operator on call is done
	for _, command := range commands {
		r.world.At(command.At, func() { c.give(command) })
	}
}

func (c *commander) give(command usage.Command) {
	if command.Machine < 0 {
		command.Machine = c.chooseMachine(command)
	}
	switch {
	case command.Machine < 0:
	case command.Verb == usage.Strike:
		c.inflict([]scenario.Fault{{At: c.now(), Kind: command.Fault, For: command.For, Target: machineOf(command.Clusters[0], command.Machine)}})
	case command.Verb == usage.LoseDisks:
		c.loseDisks(command)
	case command.Crew:
		c.giveAsCrew(command)
	default:
		c.queue = append(c.queue, command)
		if len(c.queue) == changeLength(c.queue[0]) {
			c.giveNext()
		}
	}
}

func machineOf(cluster string, index int) scenario.Target {
	return scenario.Target{Role: scenario.Machine, Site: cluster, Index: index}
}

// machinesOf includes those that have been added.
func (r *run) machinesOf(cluster string) (machines []*node) {
	for r.nodes[machineOf(cluster, len(machines))] != nil {
		machines = append(machines, r.nodes[machineOf(cluster, len(machines))])
	}
	return machines
}

// chooseMachine resolves usage.Host, usage.Away or usage.Doubted. It gives machine 0 if none is
// so, except that nothing is retired for being away when none is.
func (c *commander) chooseMachine(command usage.Command) int {
	if command.Machine == usage.Doubted {
		_, status := c.leading(command.Clusters[0])
		for _, doubt := range status.Doubts {
			if doubt.App == command.App {
				return doubt.Machine
			}
		}
		return 0
	}
	machines := c.machinesOf(command.Clusters[0])
	if command.Machine == usage.Away {
		return slices.IndexFunc(machines, func(n *node) bool { return !n.host.Reachable() })
	}
	return max(0, slices.IndexFunc(machines, func(n *node) bool {
		return n.host.Reachable() && slices.ContainsFunc(n.runtime.instances, func(in *instance) bool { return in.App == command.App })
	}))
}

func (c *commander) loseDisks(command usage.Command) {
	name := command.Clusters[0]
	victims := slices.DeleteFunc(c.machinesOf(name), func(n *node) bool { return !n.host.Reachable() })
	for index := range c.controllers(name) {
		if n := c.controllerOf(name, index); !slices.Contains(victims, n) {
			victims = append(victims, n)
		}
	}
	for _, n := range victims {
		c.inflict([]scenario.Fault{{At: c.now(), Kind: scenario.Wipe, For: command.For, Target: n.target}})
	}
}

func (c *commander) note(command usage.Command) *usage.Given {
	given := &usage.Given{Command: command, From: c.now(), To: usage.Never}
	c.Given = append(c.Given, given)
	return given
}

// leading is the controller that leads a cluster, and its status. It is nil if none does.
func (r *run) leading(name string) (leader *cluster.Controller, status message.Report) {
	for index := range r.controllers(name) {
		// One that is split from the others may not know yet that it has been replaced.
		if n := r.controllerOf(name, index); n.host.Reachable() && !n.host.Split() && n.controller != nil {
			if report, _, leads, _ := n.controller.Status(); leads && (leader == nil || report.Compare(status) > 0) {
				leader, status = n.controller, report
			}
		}
	}
	return leader, status
}

// giveAsCrew tries once, since a later try could overtake the crew's next command.
func (c *commander) giveAsCrew(command usage.Command) {
	leader, _ := c.leading(command.Clusters[0])
	if leader == nil {
		return
	}
	given := c.note(command)
	decisive := command.Verb == usage.Revert || command.Verb == usage.Adopt || command.Verb == usage.Discard
	done := func(err error) {
		if err == nil {
			given.To = c.now()
			if command.Verb == usage.Retire { // it may be enlisted again before the next look
				c.witnessRetirement(command.Clusters[0], command.Machine)
			}
		} else if decisive && !errors.Is(err, cluster.ErrNotLeader) && !strings.Contains(err.Error(), "ask again") {
			given.To, given.Refusal = c.now(), err.Error()
		} // any other may have been recorded by some keepers, and take effect yet
	}
	switch command.Verb {
	case usage.Hold:
		cluster.CrewOf(leader, 0).Hold(command.App, "docking", done)
	case usage.Release:
		cluster.CrewOf(leader, 0).Hold(command.App, "", done)
	case usage.Revert:
		cluster.CrewOf(leader, 0).Revert(command.App, 0, "it is slow", done)
	case usage.Adopt, usage.Discard:
		cluster.CrewOf(leader, 0).Decide(message.Request{Action: actions[command.Verb], App: command.App, Machine: command.Machine}, done)
	case usage.Retire:
		cluster.CrewOf(leader, 0).Retire(command.Machine, done)
	default:
		cluster.CrewOf(leader, 0).Assign(command.Machine, actions[command.Verb], done)
	}
}

var actions = map[usage.Verb]message.Action{
	usage.Drain: message.Drain, usage.Retire: message.Retire, usage.Enlist: message.Enlist, usage.Adopt: message.Adopt, usage.Discard: message.Discard,
}

// giveNext repeats the first command of the queue until the ground answers it.
func (c *commander) giveNext() {
	given := c.note(c.queue[0])
	attempt := c.attemptOf(given, fmt.Sprint("command-", len(c.Given)))
	if given.Leads {
		attempt = c.attemptTogether(given, c.note(c.queue[1]))
	} else if given.Applied {
		attempt = attemptApplied(c, given, fmt.Sprint("change-", len(c.Given)))
	}
	c.insist(c.now(), func(answered func()) {
		c.history.submissions++
		n := c.lastingReplica()
		if n == nil {
			return
		}
		attempt(n, func(saved api.Saved, request uint64, err error) {
			c.history.submissions++
			if given.To != usage.Never || err != nil && !isRefusal(err) {
				return
			}
			given.To = c.now()
			if err != nil {
				given.Refusal = err.Error()
			} else {
				given.Generation, given.Targets, given.Request = saved.Generation, saved.Clusters, request
			}
			if saved.Hotfix != nil {
				first := *given
				first.First, first.Required, first.Generation, first.Targets = true, false, saved.Hotfix.Generation, saved.Hotfix.Clusters
				c.Given = slices.Insert(c.Given, slices.Index(c.Given, given), &first)
			}
			answered()
		})
	}, func() {
		c.queue = c.queue[changeLength(given.Command):]
		if len(c.queue) > 0 {
			c.giveNext()
		}
	})
}

func isRefusal(err error) bool {
	return api.Refused(err) || api.KindOf(err) == api.Invalid || api.KindOf(err) == api.NotFound
}

// attempt puts a command to one ground replica.
type attempt func(n *node, done func(saved api.Saved, request uint64, err error))

func (c *commander) attemptOf(given *usage.Given, id string) attempt {
	targets := api.Targets{Clusters: given.Clusters}
	switch given.Verb {
	case usage.Deploy, usage.Rollback, usage.Cancel, usage.Remove:
		submission := c.submissionOf(given, id)
		return func(n *node, done func(api.Saved, uint64, error)) {
			ground := n.ground
			submit := func(err error) {
				if err == nil {
					ground.Submit(administrator, c.neverAhead.mark(submission), func(saved api.Saved, err error) { done(saved, 0, err) })
				}
			}
			if submission.Release.IsZero() {
				submit(nil)
			} else {
				n.depot.Upload(submission.Release, submit)
			}
		}
	case usage.Freeze, usage.Lift:
		return attemptFreezing(given, id)
	case usage.Pause, usage.Resume, usage.NextWave, usage.Reprioritise, usage.Waive, usage.BreakFreeze:
		steering := api.Steering{Verb: api.Verb(given.Verb), App: given.App, Targets: targets, RequestID: id}
		if given.Verb == usage.Reprioritise {
			steering.Priority = &given.Priority
		}
		return func(n *node, done func(api.Saved, uint64, error)) {
			n.ground.Steer(administrator, steering, func(saved api.Saved, err error) { done(api.Saved{Generation: saved.Generation}, 0, err) })
		}
	}
	oneOff := api.OneOff{Action: string(given.Verb), Targets: targets, App: given.App, RequestID: id, BreakFreeze: given.BreakFreeze, SwitchedOff: given.SwitchedOff}
	switch given.Verb {
	case usage.Logs:
		if given.Searches {
			oneOff.Match, oneOff.SinceSeconds = errorPattern, 3600
		}
	case usage.Fetch:
		oneOff.Path = "50000"
	case usage.Drain, usage.Retire, usage.Enlist:
		oneOff.App, oneOff.Machine = "", &given.Machine
	case usage.Adopt, usage.Discard:
		oneOff.Machine = &given.Machine
	}
	return func(n *node, done func(api.Saved, uint64, error)) {
		n.ground.Ask(administrator, oneOff, func(request api.Request, err error) { done(api.Saved{}, request.ID, err) })
	}
}

func (c *commander) submissionOf(given *usage.Given, id string) api.Submission {
	submission := api.Submission{
		Action: api.Action(given.Verb), App: given.App, Targets: api.Targets{Clusters: given.Clusters}, RequestID: id, Priority: &given.Priority,
		Abandon: given.Abandon, Required: given.Required, Running: given.Running, LastGood: given.LastGood, Purge: given.Purge, BreakFreeze: given.BreakFreeze,
	}
	if given.Hotfix {
		submission.Hotfix = &api.Hotfix{}
	}
	if given.Staged > 0 {
		submission.NotBefore = scenario.Epoch.Add(given.At + given.Staged)
	}
	if len(given.Canaries) > 0 {
		submission.Waves = &api.Waves{Manual: given.Manual, Tolerate: given.Tolerate}
		for _, canary := range given.Canaries {
			submission.Waves.First = append(submission.Waves.First, api.Targets{Clusters: []string{canary}})
		}
	}
	if given.Verb != usage.Deploy {
		submission.To = c.savedDeploy(given.App, given.Back)
		return submission
	}
	if given.Settings.Needs {
		given.Needed = c.savedDeploy(usage.Other(given.App), 1)
	}
	submission.Spec, submission.Secrets = SpecOf(given)
	addOwnValues(&submission, given, c.scenario.Fleet.Clusters)
	submission.ReleaseOf = c.savedDeploy(given.App, given.Back)
	if !submission.Reuses() {
		submission.Release = c.catalog.Release(given.App, given.Version)
	}
	return submission
}

// savedDeploy is the generation of an app's latest deploy if back is 1, and so on. It is 0 if there is none.
func (c *commander) savedDeploy(app string, back int) uint64 {
	for _, given := range slices.Backward(c.Given) {
		if given.App == app && given.Verb == usage.Deploy && given.Generation != 0 && !given.First && given.Again == 0 {
			back--
			if back == 0 {
				return given.Generation
			}
		}
	}
	return 0
}
