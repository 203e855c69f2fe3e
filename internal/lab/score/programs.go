package score

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// Programs is what the simulator witnessed of Lodestar's own upgrades. Each list
// but Running is in order of time. Version 0 is the installed program.
type Programs struct {
	// Small is the scenario's.
	Small map[string]int
	// AloneUntil is when each small cluster ceased to have a single voter.
	AloneUntil map[string]time.Duration
	Upgrades   []Upgrade
	Choices    []Choice
	Trials     []Trial
	Outcomes   []Outcome
	// Running has the nodes that are in reach at the End.
	Running []Running
	End     time.Duration
	// The ground has forgotten what it learnt between Backup and Restore.
	Backup, Restore time.Duration
	// Faults are all that were played, and Restarts those of them that trials caused.
	Faults, Restarts []scenario.Fault
}

// Upgrade is a saved generation of the program. A removal has Version 0.
type Upgrade struct {
	Generation        uint64
	Version           int
	Sites             []string
	Saved             time.Duration
	Required, Abandon bool
	// Unsigned is set if a stolen ground saved it, so that no node may try it.
	Unsigned bool
	// Deadline is how long a node may take over it.
	Deadline time.Duration
	// Together is how many agents may try it at once.
	Together int
}

// Choice is a node's decision to stop for a trial.
type Choice struct {
	Node       scenario.Target
	At         time.Duration
	Generation uint64
	Version    int
	// Crowded is set if another of its group was down, or on trial.
	Crowded bool
}

// Trial is one that came to an end. It is Flawed if its program cannot work on that node,
// and neither Proved nor Failed if it was withdrawn or put off.
type Trial struct {
	Node                   scenario.Target
	From, To               time.Duration
	Generation             uint64
	Version                int
	Flawed, Proved, Failed bool
}

// Outcome is the first time that the ground showed a generation settled on a site.
type Outcome struct {
	Site       string
	At         time.Duration
	Generation uint64
	Failed     bool
}

// Running is a node's program.
type Running struct {
	Node    scenario.Target
	Version int
	OnTrial bool
	// Flawed lists the versions that cannot work on it.
	Flawed []int
}

func siteOf(node scenario.Target) string { return cmp.Or(node.Site, spec.GroundName) }

// sent lists a site's upgrades.
func (p Programs) sent(site string) []Upgrade {
	return slices.DeleteFunc(slices.Clone(p.Upgrades), func(u Upgrade) bool { return !slices.Contains(u.Sites, site) })
}

// Last is a site's newest upgrade.
func (p Programs) Last(site string) (last Upgrade, ok bool) {
	if sent := p.sent(site); len(sent) > 0 {
		return sent[len(sent)-1], true
	}
	return last, false
}

// CheckPrograms judges upgrades by the promises that hold for any app.
func CheckPrograms(p Programs) []Finding {
	result := &Result{}
	for i, choice := range p.Choices {
		p.checkChoice(choice, p.Choices[:i], func(promise Promise, format string, args ...any) {
			result.broke(promise, "%v at %.0f s: %s", choice.Node, choice.At.Seconds(), fmt.Sprintf(format, args...))
		})
	}
	for _, t := range p.Trials {
		if t.Failed && !t.Flawed && !p.disturbed(siteOf(t.Node), t.From, t.To) {
			result.broke(Available, "%v at %.0f s: a program that works failed its trial, with no fault near it", t.Node, t.To.Seconds())
		}
	}
	for _, o := range p.Outcomes {
		if problem := p.checkOutcome(o); problem != "" {
			result.broke(Honest, "%s at %.0f s: upgrade %d %s", o.Site, o.At.Seconds(), o.Generation, problem)
		}
	}
	for _, u := range p.Upgrades {
		if u.Abandon && !p.disturbed(u.Sites[0], 0, u.Saved) && !p.disturbed(spec.GroundName, 0, u.Saved) {
			result.broke(NeverDropped, "%s waited for an administrator although nothing was lost", u.Sites[0])
		}
	}
	for _, problem := range p.Unfinished() {
		result.broke(NeverDropped, "%s", problem)
	}
	return result.Broken
}

func (p Programs) checkChoice(c Choice, before []Choice, broke func(Promise, string, ...any)) {
	site := siteOf(c.Node)
	if c.Crowded {
		broke(Available, "it stopped for a trial while another of its group was away")
	}
	// What the lab has seen outlives the node's disk. An agent that is given no program is told no generation either.
	numbered := c.Node.Role != scenario.Machine || c.Version != 0
	if at := slices.IndexFunc(before, func(b Choice) bool { return b.Node == c.Node && b.Generation > c.Generation }); at >= 0 && numbered {
		broke(Ordered, "it took upgrade %d after %d", c.Generation, before[at].Generation)
	}
	own, waived := -1, false
	for _, u := range slices.Backward(p.sent(site)) {
		if u.Generation == c.Generation {
			own = u.Version
			p.checkTurn(c, u, broke)
		}
		if u.Unsigned && u.Version == c.Version {
			broke(Whole, "it took version %d, which nobody signed", c.Version)
		}
		// A generation is waived from the submission on, which may be long before its answer.
		waived = waived || u.Abandon
		if u.Required && !waived && u.Generation < c.Generation && !p.tried(site, c.At, func(t Trial) bool { return t.Generation == u.Generation }) && !p.troubled(site, u.Saved, c.At) {
			broke(Ordered, "upgrade %d passed required upgrade %d", c.Generation, u.Generation)
		}
	}
	if last, _ := p.Last(site); c.Version == 0 && last.Version != 0 && slices.ContainsFunc(p.Outcomes, func(o Outcome) bool { return o.Site == site && !o.Failed && o.At < c.At && !p.forgotten(o) }) {
		broke(Ordered, "it went back to the installed program, although a later one is good")
	}
	saved := len(p.Upgrades) > 0 && c.Generation <= p.Upgrades[len(p.Upgrades)-1].Generation
	if saved && c.Version != own && c.Version != 0 && !p.tried(site, c.At, func(t Trial) bool { return t.Proved && t.Version == c.Version && t.Generation <= c.Generation }) {
		broke(Whole, "it took version %d under generation %d, which is neither intended nor a good one", c.Version, c.Generation)
	}
}

// checkTurn checks that an upgrade reaches only so many agents at once.
func (p Programs) checkTurn(c Choice, u Upgrade, broke func(Promise, string, ...any)) {
	site, others := siteOf(c.Node), 0
	for _, t := range p.Trials {
		others += count(t.Node != c.Node && t.Node.Role == scenario.Machine && siteOf(t.Node) == site && t.Generation == c.Generation && t.From <= c.At && c.At < t.To)
	}
	if c.Version == u.Version && u.Version != 0 && others >= u.Together && !p.disturbed(site, u.Saved, c.At) {
		broke(Available, "it tried upgrade %d while %d other agents did", c.Generation, others)
	}
}

// tried reports whether a trial of some kind had ended on a site by a time.
func (p Programs) tried(site string, by time.Duration, match func(Trial) bool) bool {
	return slices.ContainsFunc(p.Trials, func(t Trial) bool { return siteOf(t.Node) == site && t.To <= by && match(t) })
}

// troubled reports whether a site lost a node for good, which keeps its others from upgrading.
func (p Programs) troubled(site string, from, to time.Duration) bool {
	return slices.ContainsFunc(p.Faults, func(f scenario.Fault) bool {
		return siteOf(f.Target) == site && f.Target.Role != scenario.Machine && f.At <= to && f.At+f.For > max(from, p.End)
	})
}

// disturbed reports whether any fault but a trial's own restarts touched a site in a time.
func (p Programs) disturbed(site string, from, to time.Duration) bool {
	return disturbed(slices.DeleteFunc(slices.Clone(p.Faults), func(f scenario.Fault) bool { return slices.Contains(p.Restarts, f) }), site, from, to)
}

func disturbed(faults []scenario.Fault, site string, from, to time.Duration) bool {
	const recovering = noticing * time.Second
	return slices.ContainsFunc(faults, func(f scenario.Fault) bool {
		return siteOf(f.Target) == site && f.At <= to && from <= f.At+f.For+recovering
	})
}

func (p Programs) checkOutcome(o Outcome) (problem string) {
	sent := p.sent(o.Site)
	at := slices.IndexFunc(sent, func(u Upgrade) bool { return u.Generation == o.Generation })
	if at < 0 {
		return "was shown, and never saved for it"
	}
	u := sent[at]
	if o.Failed {
		failed := p.tried(o.Site, o.At, func(t Trial) bool { return t.Version == u.Version && t.Failed })
		if overdue := u.Deadline > 0 && o.At-u.Saved >= u.Deadline; !failed && !overdue && !u.Unsigned {
			return "was shown as failed, although no trial of it had failed, and its deadline had not passed"
		}
		return ""
	}
	if u.Version == 0 { // a node that was never upgraded has nothing to prove
		return ""
	}
	proved := map[scenario.Target]bool{}
	needed := lan.Replicas
	for _, t := range p.Trials {
		if siteOf(t.Node) == o.Site && t.To <= o.At && t.Proved && t.Version == u.Version && t.Node.Role != scenario.Machine {
			proved[t.Node] = true
			if t.Node.Role == scenario.Relay || u.Saved < p.AloneUntil[o.Site] {
				needed = 1
			} else if t.Node.Role == scenario.Controller && p.disturbed(o.Site, u.Saved, o.At) {
				needed = lan.Replicas - 1 // agents do not wait for one that is out of reach
			}
		}
	}
	if len(proved) < needed {
		return fmt.Sprintf("was shown as running when %d of the site's replicas had proved it", len(proved))
	}
	return ""
}

// Unfinished says where the last upgrade has yet to be shown settled, or a node to run what
// that leaves: its program, or after a failure one that is no older than the last good one.
// A group with fewer than three members does not upgrade.
func (p Programs) Unfinished() (problems []string) {
	slices.SortFunc(p.Running, func(a, b Running) int { return cmp.Compare(a.Node.String(), b.Node.String()) })
	bySite, sites := map[string][]Running{}, []string{}
	for _, r := range p.Running {
		bySite[siteOf(r.Node)], sites = append(bySite[siteOf(r.Node)], r), append(sites, siteOf(r.Node))
	}
	for _, site := range slices.Compact(sites) {
		nodes := bySite[site]
		replicas := slices.DeleteFunc(slices.Clone(nodes), func(r Running) bool { return r.Node.Role == scenario.Machine })
		if len(replicas) >= lan.Replicas || nodes[0].Node.Role == scenario.Relay || len(replicas) > 0 && len(replicas) == p.Small[site] {
			if problem := p.unfinishedOn(site, nodes); problem != "" {
				problems = append(problems, problem)
			}
		}
	}
	return problems
}

// forgotten reports whether every copy of an outcome is gone: the ground's with a
// restore, and a relay's own with its disk.
func (p Programs) forgotten(o Outcome) bool {
	return p.Backup <= o.At && o.At <= p.Restore && (o.Site == spec.GroundName || slices.ContainsFunc(p.Faults, func(f scenario.Fault) bool {
		return f.Target.Role == scenario.Relay && f.Target.Site == o.Site && losesDisk(f) && f.At >= p.sent(o.Site)[0].Saved
	}))
}

// good reports whether a version can have settled as running on a site.
func (p Programs) good(site string, version int) bool {
	return p.tried(site, p.End, func(t Trial) bool { return t.Proved && t.Version == version })
}

func (p Programs) unfinishedOn(site string, nodes []Running) (problem string) {
	last, settled, oldest, newest := Upgrade{}, true, 0, 0
	for _, last = range p.sent(site) {
		settled = false
		for _, o := range p.Outcomes {
			if o.Site != site || o.Generation != last.Generation {
				continue
			}
			settled = true
			if !o.Failed && !p.forgotten(o) || last.Version == 0 {
				oldest = last.Version
			} else if !o.Failed {
				newest = last.Version
			}
		}
		// One that was never shown may have proved itself between two reports.
		if !settled || oldest == last.Version {
			newest = last.Version
		}
	}
	if !settled {
		return fmt.Sprintf("%s was never shown to settle upgrade %d", site, last.Generation)
	}
	// One that was away during the rollout may be unable to follow. If that is a replica, others wait for it.
	unable := func(n Running) bool {
		return slices.ContainsFunc(n.Flawed, func(v int) bool { return oldest <= v && v <= newest && p.good(site, v) })
	}
	if slices.ContainsFunc(nodes, func(n Running) bool { return n.Node.Role != scenario.Machine && unable(n) }) {
		return ""
	}
	for _, n := range slices.DeleteFunc(nodes, unable) {
		if n.OnTrial || n.Version < oldest || n.Version > newest || n.Version != nodes[0].Version {
			return fmt.Sprintf("%v ends on version %d (on trial: %v) and %v on %d, where upgrade %d leaves %d to %d",
				n.Node, n.Version, n.OnTrial, nodes[0].Node, nodes[0].Version, last.Generation, oldest, newest)
		}
	}
	return ""
}
