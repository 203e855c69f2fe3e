package cluster

import (
	"fmt"
	"slices"

	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/place"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// describeLevel lowers a report's level to what the controllers are sure to have.
func (c *Controller) describeLevel(report *message.Report) {
	if c.heard > replica.FirstEpoch {
		report.Raised = c.level
	}
	for place := range c.keeper.Seats().All() {
		if place != c.place {
			report.Level = min(report.Level, max(c.level, c.holdings.levels[place]))
		}
	}
	// They are about to go back to the installed program, whose level is unknown.
	if a := c.apps[spec.SelfApp]; a != nil && a.Record.Target() == nil && c.mayRunUpgrade() {
		report.Level = min(report.Level, c.level)
	}
}

// mayRunUpgrade reports whether a voter or an agent may be running another program than its installed one.
func (c *Controller) mayRunUpgrade() bool {
	for index, m := range c.machines {
		if (m.Upgraded || !m.Told) && !c.controls.retired(index) {
			return true
		}
	}
	return slices.Contains(c.holdings.upgraded[:], true)
}

// strandedMachine names a machine in reach that is given no app, for its older package, and that has no upgrade to take.
func strandedMachine(c *Controller) string {
	if own := c.apps[spec.SelfApp]; own != nil && own.Record.Target() != nil {
		return ""
	}
	at := slices.IndexFunc(c.machines, func(m place.Machine) bool { return m.Present && m.Told && m.Level < levelOfApps(c) })
	if at < 0 {
		return ""
	}
	return fmt.Sprintf("machine %d runs an older package, and so no app; install this release's there, or deploy an upgrade of Lodestar", at)
}

// levelOfApps is the lowest at which a machine is given any.
func levelOfApps(c *Controller) level.Level {
	return max(c.level, keeper.Level(c.keeper), level.Previous)
}
