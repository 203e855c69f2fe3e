package cluster

import (
	"slices"

	"lodestar/internal/platform/replica"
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
