// Package draw makes small hostile scenarios from seeds, and plays many of them.
//
// An even seed draws ops, whose lateness package score measures. An odd one draws commands, which
// package usage judges. What a seed draws changes with this package, so a test that needs one case saves it.
package draw

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

// drain is long, since a run ends as soon as everything has settled.
const drain = 72 * time.Hour

// Case is one drawn run.
type Case struct {
	Files    scenario.Files
	Scenario *scenario.Scenario
	sim.Script
}

// drawer writes a scenario as text, which then gets a user's checks.
type drawer struct {
	*rand.Rand
	files           scenario.Files
	duration, drain time.Duration
	// near makes every link always open, with a short delay.
	near     bool
	relays   []string
	clusters []cluster
	opTimes  []time.Duration
	faults   []scenario.Fault
	ambushes []sim.Ambush
	lies     []sim.Lie
	flips    []sim.Flip
	// shrinking has the random numbers for small clusters, so that they change nothing in a case that has none.
	shrinking *rand.Rand
	// fixing has those for hotfixes.
	fixing *rand.Rand
}

type cluster struct {
	name     string
	machines int
	node     int
	// small counts its controllers, if there are fewer than three.
	small int
}

// New draws the case of a seed.
func New(seed uint64) (*Case, error) {
	d := &drawer{Rand: rand.New(rand.NewPCG(seed, seed^0x9e3779b97f4a7c15)), files: scenario.Files{}, shrinking: rand.New(rand.NewPCG(seed, 2))}
	d.fixing = rand.New(rand.NewPCG(seed, 290))
	c, err := d.drawOverRadios(seed)
	if err == nil {
		err = d.shrink(c)
	}
	if err != nil {
		return nil, err
	}
	if err := drawNetworks(c); err != nil {
		return nil, err
	}
	if err := drawOffers(c); err != nil {
		return nil, err
	}
	if err := drawHotfixChoices(c); err != nil {
		return nil, err
	}
	if err := drawLargeApp(c); err != nil {
		return nil, err
	}
	drawWorkshop(c)
	drawCheckers(c)
	drawLenders(c)
	drawRush(c)
	drawNeverAhead(c)
	drawCalendars(c)
	drawOutboxes(c)
	drawReservations(c)
	drawRestores(c)
	drawRegions(c)
	drawEdits(c)
	drawRekeyings(c)
	drawGrants(c)
	drawSamples(c)
	drawOwnValues(c)
	drawComposeKeys(c)
	drawErrors(c)
	if err := drawBearers(c); err != nil {
		return nil, err
	}
	return c, drawCarriers(c)
}

func (d *drawer) drawOverRadios(seed uint64) (*Case, error) {
	name := fmt.Sprint("drawn-", seed)
	if seed%2 == 1 {
		return d.drawCommandCase(name, seed)
	}
	d.duration, d.drain = d.span(3*time.Hour, 9*time.Hour), drain
	d.drawFleet(name, seed)
	apps := d.drawApps()
	d.drawOps(apps)
	return d.drawTrouble(name, seed, apps)
}

// drawCommandCase draws a case whose apps are those of package usage.
func (d *drawer) drawCommandCase(name string, seed uint64) (c *Case, err error) {
	theme := pick(d, themes...)
	d.near, d.drain = d.chance(0.6), 2*drain // it comes to rest twice
	d.drawTimes()
	d.drawFleet(name, seed)
	commands := d.drawCommands(theme)
	d.files[scenario.OpsFile] = []byte{}
	if theme.quiet || d.chance(0.4) {
		c = &Case{Files: d.files, Script: sim.Script{Seed: seed, Near: d.near, Restore: pick(d, nil, nil, nil, d.drawRestore(nil))}}
		c.Scenario, err = d.parse(name)
	} else if c, err = d.drawTrouble(name, seed, nil); err != nil {
		return nil, err
	}
	c.Commands, c.Holds, c.Jobs = commands, nil, nil
	if c.Restore != nil && len(c.Upgrades) == 0 {
		c.Restore.Loses = pick(d, 0, 100)
	}
	return c, err
}

// drawTrouble draws the faults, and what administrators do meanwhile.
func (d *drawer) drawTrouble(name string, seed uint64, apps []*app) (*Case, error) {
	d.drawFaults()
	s, err := d.parse(name)
	if err != nil {
		return nil, err
	}
	c := &Case{Files: d.files, Scenario: s, Script: sim.Script{Seed: seed, AsWide: seed%3 == 0, Lies: d.lies, Rotations: d.drawRotations()}}
	d.drawPeople(&c.Script)
	d.drawSlowDisks()
	d.drawCrashes()
	c.Restore = d.drawRestore(c.Rotations)
	if c.Plans, err = d.drawPlans(s.Plan); err != nil {
		return nil, err
	}
	d.drawLoneEpochRequests()
	c.Standbys = d.drawStandbys()
	if d.chance(0.3) {
		d.drawJobs(&c.Script)
	}
	d.drawFetches(&c.Script, apps)
	if d.chance(0.4) {
		d.drawUpgrades(&c.Script)
	}
	d.drawFlipsAndDeaths(&c.Script)
	d.hitAddedMachines(&c.Script)
	if c.Scenario, err = d.parse(name); err == nil && d.drawLostOps(c) {
		c.Scenario, err = d.parse(name)
	}
	c.Ambushes = d.ambushes
	return c, err
}

func (d *drawer) parse(name string) (*scenario.Scenario, error) {
	scenario.SortFaults(d.faults)
	d.files.SetFaults(d.faults)
	return d.files.Parse(name)
}

// Write saves the scenario with the faults and decisions that a run played, so
// that the run's record can be checked against it.
func (c *Case) Write(dir string, played *sim.Outcome) error {
	d := &drawer{files: maps.Clone(c.Files)}
	d.files.SetFaults(slices.DeleteFunc(slices.Clone(played.Faults), func(f scenario.Fault) bool { // the files have no added machine
		return f.Target.Role == scenario.Machine && f.Target.Index >= c.Scenario.Cluster(f.Target.Site).Machines
	}))
	for _, op := range played.Decisions {
		d.line(scenario.OpsFile, `{"at":"%v","operator":%q,"op":%q,"app":%q,"clusters":%s,"priority":"%v","abandon":true}`,
			op.At, op.Operator, op.Kind, op.App, list(op.Clusters), op.Priority)
	}
	return d.files.Write(dir)
}

func (d *drawer) line(file, format string, args ...any) {
	d.files[file] = append(fmt.Appendf(d.files[file], format, args...), '\n')
}

func (d *drawer) chance(p float64) bool { return d.Float64() < p }

// between draws a whole number from low to high.
func (d *drawer) between(low, high int) int { return low + d.IntN(high-low+1) }

// scale draws from low to high, each order of magnitude as likely as any other.
func (d *drawer) scale(low, high float64) float64 { return low * math.Pow(high/low, d.Float64()) }

// span is scale in whole seconds.
func (d *drawer) span(low, high time.Duration) time.Duration {
	return time.Duration(d.scale(float64(low), float64(high))).Round(time.Second)
}

// moment draws a whole second while operators act.
func (d *drawer) moment() time.Duration {
	return time.Duration(d.between(1, int(d.duration.Seconds())-1)) * time.Second
}

func pick[T any](d *drawer, choices ...T) T { return choices[d.IntN(len(choices))] }
