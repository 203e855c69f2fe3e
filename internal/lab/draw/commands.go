package draw

import (
	"slices"
	"strings"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/usage"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// theme is the few things that happen in one run. A fault that takes five given steps is all but
// never drawn from forty kinds of step, and often from six.
type theme struct {
	// steps are cases of commandDrawer.step, and keys cases of commandDrawer.change.
	steps, keys string
	// afterLoss, if set, are the few steps that end the run, once the first cluster has lost its disks.
	afterLoss string
	// quiet is set if no other faults are drawn, since the steps are faults enough, or test what needs none.
	quiet bool
}

const everyKey = "replicas replicas stateful zone port flaw flaw hook hook onUnknown onFailure maxUnavailable minHealthy kind secret needs discover kubernetes container override furnished"

var themes = []theme{
	{
		steps: "deploy deploy deploy deploy gated required scale reuse rollback cancel remove staged-removal pause resume next-wave reprioritise waive restart logs fetch drain retire enlist hold release revert off",
		keys:  everyKey,
	},
	{steps: "deploy deploy deploy scale reuse rollback rollback cancel revert restart crash", keys: "replicas zone flaw flaw hook onFailure maxUnavailable minHealthy secret override"},
	{steps: "deploy gated gated gated required rollback cancel remove staged-removal pause resume next-wave reprioritise waive", keys: "flaw hook kind needs onFailure"},
	{steps: "deploy deploy scale restart drain retire enlist hold release revert off cut", keys: "replicas stateful stateful zone port flaw hook onFailure kubernetes"},
	{steps: "deploy deploy deploy rollback cancel remove drain off cut hold release logs fetch", keys: "kind kind kind onSilence stateful zone flaw hook needs needs discover port"},
	{steps: "deploy scale remove off off retire enlist wipe adopt discard", keys: "replicas replicas hook zone kind"},
	{steps: "deploy remove remove rollback mute", keys: "flaw", quiet: true},
	{steps: "off off retire retire enlist", afterLoss: "off retire deploy lose-disks", keys: "replicas", quiet: true},
	{steps: "empty-controllers empty-controllers drain hold restart", afterLoss: "hold release drain old-disk old-disk lose-disks", keys: "replicas", quiet: true},
	{steps: "deploy deploy gated rollback staged-removal staged-removal", afterLoss: "deploy rollback cancel logs old-disk lose-disks", keys: "flaw flaw hook kind", quiet: true},
	{steps: "deploy deploy rollback remove restart hold drain images", keys: "replicas stateful flaw hook kind", quiet: true},
	{steps: "deploy hotfix hotfix hotfix gated required rollback hotfix-rollback cancel remove pause resume next-wave hold release revert crash", keys: "replicas flaw onFailure secret override"},
	{steps: "apply apply apply mend mend deploy rollback remove pause resume hold release crash off blackout", keys: "replicas stateful flaw flaw hook kind onFailure"},
	{steps: "deploy deploy restart rollback dead dead retire blackout", keys: "replicas stateful zone hook kind", quiet: true},
	{steps: "deploy deploy deploy gated gated scale reuse rollback cancel restart revert hold release off", keys: "probation probation probation probation late-flaw late-flaw flaw needs onFailure replicas stateful port hook"},
	{steps: "deploy deploy deploy deploy scale rollback cancel remove restart revert hold release drain crash", keys: "maxSurge maxSurge maxSurge maxSurge minHealthy minHealthy flaw flaw replicas stateful port container kind hook onFailure needs probation"},
	{steps: "deploy deploy gated gated gated apply scale pause resume cancel cancel rollback mute hold release off", keys: "probation probation probation replicas replicas zone hook onFailure", quiet: true},
	{steps: "model model model with-model with-model with-model model-back deploy deploy scale rollback rollback cancel restart revert hold release crash off blackout empty-controllers", keys: "replicas replicas stateful probation probation flaw hook minHealthy maxUnavailable container"},
}

// commandDrawer draws a theme's steps, one at each of some times.
type commandDrawer struct {
	*drawer
	theme
	apps     []string
	commands []usage.Command
	// last is each app's latest deploy.
	last map[string]usage.Command
	// now is the time of the step being drawn, and later has those of the steps that follow.
	now   time.Duration
	later []time.Duration
	// lost is when the first cluster last lost its disks.
	lost time.Duration
	dead int
}

// drawTimes sets the duration too. Commands come in bursts, which meet rollouts under way, and far
// enough apart for a report to have come.
func (d *drawer) drawTimes() {
	longest := pick(d, 20*time.Minute, time.Hour)
	if !d.near {
		longest = pick(d, time.Hour, 6*time.Hour)
	}
	at := time.Minute
	for range d.between(5, 20) {
		d.opTimes = append(d.opTimes, at)
		at += pick(d, d.span(time.Second, time.Minute), d.span(time.Minute, longest), d.span(longest/4, longest))
	}
	d.duration = at + time.Hour
}

func (d *drawer) drawCommands(theme theme) []usage.Command {
	c := &commandDrawer{drawer: d, theme: theme, apps: []string{usage.Web}, last: map[string]usage.Command{}}
	if strings.Contains(theme.keys, "needs") || strings.Contains(theme.keys, "port") {
		c.apps = pick(d, c.apps, []string{usage.DB, usage.Web}, []string{usage.DB, usage.Web})
	}
	if strings.Contains(theme.steps, "apply") {
		c.apps = []string{usage.DB, usage.Web}
	}
	loss := len(d.opTimes)
	if theme.afterLoss != "" {
		loss = max(len(c.apps), loss-d.between(1, 7))
	}
	for i, at := range d.opTimes {
		switch c.now, c.later = at, d.opTimes[i+1:]; {
		case i < len(c.apps):
			c.install(c.apps[i])
		case i < loss:
			c.step(pick(d, strings.Fields(theme.steps)...), pick(d, c.apps...))
		case i == loss:
			c.step("lose-disks", usage.Web)
		default:
			c.step(pick(d, strings.Fields(theme.afterLoss)...), pick(d, c.apps...))
		}
	}
	return c.commands
}

func (c *commandDrawer) add(command usage.Command) {
	command.At = c.now
	if command.Verb == usage.Deploy {
		c.last[command.App] = command
	}
	c.commands = append(c.commands, command)
}

// setNeeds changes the deploy that was added last, so that a later one of its version is alike.
func (c *commandDrawer) setNeeds(needs bool) {
	last := &c.commands[len(c.commands)-1]
	last.Settings.Needs = needs
	c.last[last.App] = *last
}

// targets always has the first cluster, where the crew and the faults are, so that steps meet.
func (c *commandDrawer) targets() []string {
	return slices.Compact(append([]string{c.clusters[0].name}, c.someClusters(0.8)...))
}

func (c *commandDrawer) install(app string) {
	settings := usage.Settings{Replicas: c.between(1, 3), Stateful: c.chance(0.3) || strings.Contains(c.steps, "off off")}
	if strings.Contains(c.steps, "hotfix") {
		settings.Hook = pick(c.drawer, "", usage.Quick, usage.Slow)
	}
	settings.Uses = strings.Contains(c.steps, "model")
	if settings.Uses {
		c.add(usage.Command{Verb: usage.Deploy, App: usage.Model, Clusters: c.targets(), Version: 1, Priority: message.Routine})
	}
	c.add(usage.Command{Verb: usage.Deploy, App: app, Clusters: c.targets(), Version: 1, Settings: settings, Priority: message.Routine})
}

func (c *commandDrawer) step(kind, app string) {
	d, home := c.drawer, c.clusters[0]
	command := usage.Command{Verb: usage.Verb(kind), App: app, Clusters: c.targets(), Priority: pick(d, message.Urgent, message.Routine, message.Routine, message.Bulk)}
	local := usage.Command{Verb: usage.Verb(kind), App: app, Clusters: []string{home.name}, Machine: pick(d, usage.Host, usage.Host, d.IntN(home.machines))}
	switch kind {
	case "deploy", "gated", "required", "scale", "reuse":
		c.deploy(kind, command)
	case "mend":
		command.Applied = true
		c.deploy("deploy", command)
		c.setNeeds(app == usage.Web)
	case "apply":
		needed, user := command, command
		needed.App, needed.Leads, user.App = usage.DB, true, usage.Web
		c.deploy(pick(d, "deploy", "deploy", "required"), needed)
		c.deploy(pick(d, "deploy", "deploy", "gated"), user)
		c.setNeeds(true)
	case "model", "with-model", "model-back":
		c.changeModel(kind, command)
	case "hotfix":
		command.Hotfix = true
		c.deploy(pick(d, "deploy", "deploy", "gated", "required"), command)
	case "hotfix-rollback":
		command.Verb, command.Hotfix, command.Back = usage.Rollback, true, pick(d, 0, 0, d.between(1, 4))
		c.add(pick(d, command, command, c.gate(command)))
	case "rollback":
		command.Abandon = d.chance(0.2)
		command.LastGood = d.chance(0.3)
		if !command.LastGood {
			command.Back = pick(d, 0, 0, d.between(1, 4))
		}
		c.add(pick(d, command, command, command, c.gate(command)))
	case "cancel":
		command.Abandon, command.Clusters = d.chance(0.2), pick(d, nil, command.Clusters)
		c.add(command)
	case "remove":
		command.Purge, command.Abandon = d.chance(0.5), d.chance(0.2)
		c.add(command)
	case "staged-removal":
		command.Verb, command.Purge = usage.Remove, d.chance(0.5)
		c.add(c.gate(command))
	case "pause", "resume", "next-wave", "reprioritise", "waive":
		command.Clusters = nil
		c.add(command)
	case "restart", "logs", "fetch":
		command.Clusters = pick(d, local.Clusters, command.Clusters)
		c.add(command)
	case "drain", "retire", "enlist":
		local.Crew = d.chance(0.7)
		local.Machine = map[string]int{"drain": local.Machine, "retire": pick(d, usage.Away, usage.Away, local.Machine), "enlist": d.IntN(home.machines)}[kind]
		c.add(local)
	case "adopt", "discard":
		local.Crew, local.Machine = d.chance(0.5), usage.Doubted
		c.add(local)
	case "hold", "release":
		c.add(usage.Command{Verb: local.Verb, App: pick(d, "", app), Clusters: local.Clusters, Crew: true})
	case "revert":
		c.add(usage.Command{Verb: local.Verb, App: app, Clusters: local.Clusters, Crew: true})
	default:
		c.fault(kind, local)
	}
}

// lasting draws how long a fault lasts: often until just before a later step.
func (c *commandDrawer) lasting() time.Duration {
	if len(c.later) == 0 || c.chance(0.3) {
		return c.span(time.Second, 2*time.Hour)
	}
	return pick(c.drawer, c.later...) - c.now
}

func (c *commandDrawer) fault(kind string, local usage.Command) {
	d, home := c.drawer, c.clusters[0]
	controllers := scenario.Target{Role: scenario.Controller, Site: home.name}
	switch kind {
	case "mute":
		c.mute(c.now, c.now+pick(d, c.lasting(), d.span(4*time.Hour, 12*time.Hour)))
	case "empty-controllers":
		for index := range lan.Replicas {
			d.at(c.now, scenario.Fault{Kind: scenario.Wipe, Target: member(controllers, index), For: d.span(time.Second, 20*time.Second)})
		}
	case "old-disk":
		d.at(c.now, scenario.Fault{Kind: scenario.StaleDisk, Target: member(controllers, d.IntN(lan.Replicas)), For: time.Second, By: c.now - c.lost + time.Second})
	case "images":
		age := c.now - pick(d, c.commands...).At
		for _, f := range d.powerCut(home, lan.Replicas) {
			f.Kind, f.By = scenario.StaleDisk, age
			d.at(c.now, f)
		}
	case "dead":
		c.dead++
		if c.dead < home.machines {
			local.Verb, local.Fault, local.For = usage.Strike, scenario.PowerOff, forGood
			c.add(local)
		}
	case "blackout":
		d.at(c.now, d.powerCut(home, lan.Replicas)...)
	case "lose-disks":
		local.Machine, local.For, c.lost = 0, d.span(time.Second, 2*time.Minute), c.now
		c.add(local)
		if d.chance(0.5) { // the ground has not heard what came before
			c.mute(pick(d, c.commands...).At, c.now+time.Second)
		}
	default:
		kinds := map[string]scenario.FaultKind{"off": scenario.PowerOff, "cut": scenario.Partition, "wipe": scenario.Wipe, "crash": scenario.CrashApps}
		local.Verb, local.Fault = usage.Strike, kinds[kind]
		if kind != "crash" {
			local.For = c.lasting()
		}
		c.add(local)
	}
}

// mute lets the first cluster hear, and not be heard.
func (c *commandDrawer) mute(from, until time.Duration) {
	c.line(scenario.WeatherFile, "  - {from: %d, to: '*', start: %v, end: %v}", c.clusters[0].node, from, until)
}

func (c *commandDrawer) deploy(kind string, command usage.Command) {
	last := c.last[command.App]
	command.Verb, command.Version, command.Settings = usage.Deploy, last.Version, last.Settings
	if kind == "scale" {
		c.change(&command.Settings, pick(c.drawer, "replicas", "replicas", "zone"))
	} else {
		command.Version++
		command.Settings = c.nextSettings(last.Settings)
	}
	command.Settings, command.Abandon = validated(command.Settings), c.chance(0.1)
	switch kind {
	case "gated":
		command = c.gate(command)
	case "required":
		command.Required = true
	case "reuse":
		command.Running = c.chance(0.5)
		if !command.Running {
			command.Back = c.between(1, 3)
		}
	}
	c.add(command)
}

// gate stages a generation, perhaps for after the run, or gives it waves.
func (c *commandDrawer) gate(command usage.Command) usage.Command {
	d, targets := c.drawer, command.Clusters
	if len(targets) < 2 || d.chance(0.5) {
		command.Staged = pick(d, d.span(time.Minute, 5*time.Hour), 1000*time.Hour)
		return command
	}
	for _, index := range d.Perm(len(targets))[:d.between(1, len(targets)-1)] {
		command.Canaries = append(command.Canaries, targets[index])
	}
	command.Manual = d.chance(0.3)
	if !command.Manual {
		command.Tolerate = pick(d, 0, 0, len(command.Canaries)-1)
	}
	return command
}
