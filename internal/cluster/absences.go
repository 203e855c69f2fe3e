package cluster

import (
	"time"

	"lodestar/internal/logbook"
	"lodestar/internal/platform/lan"
)

// unnoticed is more wall time than a session outlasts its cable.
const unnoticed = 10 * time.Second

// absences lists the machines in service that are out of this leader's reach, and so keep their events.
func (c *Controller) absences() (away []logbook.Absence) {
	for index, m := range c.machines[:c.size] {
		if m.Present || c.controls.retired(index) {
			continue
		}
		absence := logbook.Absence{Source: lan.Machine(index).String()}
		if m.Since != 0 {
			absence.Since = c.timeOf(m.Since) - int64(c.wall(unnoticed)/time.Second)
		}
		away = append(away, absence)
	}
	return away
}
