package status

import (
	"cmp"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Levels lists the sites that the caller may see, the ground first.
func (v View) Levels() ([]api.SiteLevel, error) {
	relays := map[contact.Node]level.Level{}
	for _, use := range v.Network.Relays() {
		report, _ := wire.Decode[message.Report](use.Status)
		relays[use.Node] = report.Level
	}
	levels := []api.SiteLevel{}
	for _, member := range v.Ledger.Fleet().Charter.Members {
		programs, heard := relays[member.Node]
		switch member.Role {
		case message.Ground:
			programs, heard = level.Top, true
		case message.Cluster:
			site := v.Ledger.Site(member.Name)
			if site == nil || !v.sees("", member.Name) {
				continue
			}
			report, moment := site.Latest()
			programs, heard = report.Level, moment != nil
		}
		row := api.SiteLevel{Site: member.Name, Role: member.Role.String(), Level: member.Level.Number()}
		if heard {
			row.Programs = programs.Number()
		}
		switch {
		case member.Level == level.Top:
		case !heard:
			row.Obstacle = "it has not reported yet"
		case programs <= member.Level:
			row.Obstacle = "at its last report, not all of its nodes were known to run this version"
		case v.Ledger.ChangingProgram(member.Name):
			row.Obstacle = "its newest generation of lodestar has not settled"
		}
		switch {
		case heard && programs < member.Level:
			row.Note = "a node is out of reach, or runs an older program and takes only the upgrade"
		case v.Ledger.LostRaise(member.Name):
			row.Note = "it was raised, and the ground has lost that; " + cmp.Or(row.Obstacle, "ready to be raised")
		case member.Level < level.Top:
			row.Note = cmp.Or(row.Obstacle, "ready to be raised")
		}
		levels = append(levels, row)
	}
	return levels, nil
}
