package site

import (
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/place"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// NameOf is how a problem names a node.
func NameOf(peer lan.Peer) string {
	if peer.Machine {
		return fmt.Sprint("machine ", peer.Index)
	}
	return fmt.Sprint("controller ", peer.Index)
}

// Problems says what keeps the whole cluster from working.
func (o *Office) Problems() (problems []string) {
	if why := o.outOfStep(); why != "" {
		return []string{why}
	}
	var all []lan.Peer
	for _, roster := range o.keeper.Site().Rosters {
		all = append(all, roster.Members()...)
	}
	var silent, empty []string
	for _, peer := range slices.Compact(rosterOf(all).Members()) {
		switch node, ok := o.keeper.Node(peer); {
		case !ok:
			silent = append(silent, NameOf(peer))
		case node.Stalled:
			problems = append(problems, NameOf(peer)+" cannot take the record; its disk may be full")
		case node.Trust == known.Empty:
			empty = append(empty, NameOf(peer))
		}
	}
	for place, voter := range o.keeper.Seats().All() {
		if trouble := o.group.TroubleOf(place); trouble != replica.Sound && trouble.Votes() {
			problems = append(problems, fmt.Sprintf("%s is impaired: %v", NameOf(lan.Replica(voter)), trouble))
		}
	}
	for _, peer := range keeper.TooManyOlder(o.keeper) {
		problems = append(problems, NameOf(peer)+" runs an older package, so too few keepers can record a deploy until it has been upgraded")
	}
	if doubt := o.keeper.Site().Doubt; doubt.Open() && doubt.WentBack {
		problems = append(problems, "no hook runs until the ground has said what the site may have forgotten")
	} else if doubt.Open() {
		problems = append(problems, "no hook runs until the ground has answered the crew's override")
	}
	if o.CanRecord() && o.BarsStarts() {
		return append([]string{o.whyBarred()}, problems...)
	} else if o.CanRecord() {
		return problems
	}
	wait := "nothing may start, since too few keepers can rule out a newer generation"
	if read, _ := o.keeper.Quorums(); read {
		wait = "nothing new may begin, since too few keepers can record it"
	}
	if len(all) == 0 && !o.alone() {
		silent = o.unaccounted()
		silent = silent[:min(len(silent), lan.MostControllers+MostMachineKeepers)]
	}
	if len(silent) > 0 {
		wait += "; silent: " + strings.Join(silent, ", ")
	}
	if len(empty) > 0 {
		wait += "; with an empty disk: " + strings.Join(empty, ", ")
	}
	return append([]string{wait}, problems...)
}

// keepers is the roster as the ground is told it.
func (o *Office) keepers() (told message.Keepers) {
	rosters := o.keeper.Site().Rosters
	if len(rosters) == 0 || !rosters[0].Done {
		return told
	}
	told.Number = rosters[0].Number
	for _, index := range rosters[0].Controllers {
		told.Controllers.Add(index)
	}
	for _, index := range rosters[0].Machines {
		told.Machines.Add(index)
	}
	return told
}

// noteAbsences follows each change in who is in reach, and calls for a report once a controller has been away for too long.
func (o *Office) noteAbsences() {
	for number := range o.controllers() {
		since, seen := o.left[number]
		if o.reaches(number) {
			o.left[number] = inReach
		} else if seen && since == inReach {
			o.left[number] = o.loop.Elapsed()
			o.loop.After(o.wall(place.Hiccup), func() {
				if !o.restarting(number) {
					o.config.OnNews()
				}
			})
		}
	}
}

// reaches reports whether another controller is heard, and in its place if it holds one.
func (o *Office) reaches(number int) bool {
	if place := o.keeper.Seats().Place(number); place >= 0 {
		return o.peers[place] != nil
	}
	_, answers := o.keeper.Node(lan.Replica(number))
	return answers
}

// restarting reports whether a controller has been away for no longer than its upgrade takes. One
// that was never in reach is down, or a new leader would end the alert for it, and raise it again.
func (o *Office) restarting(number int) bool {
	since, seen := o.left[number]
	return seen && (since == inReach || o.loop.Elapsed() < since+o.wall(place.Hiccup))
}

// Describe fills in what a report says of the keepers and the controllers.
func (o *Office) Describe(report *message.Report) {
	voters := o.keeper.Seats().All()
	report.Keys, report.Keepers, report.Losses = o.FewestKeys(), o.keepers(), o.keeper.Site().Losses.Untold()
	report.Alone = o.alone()
	for place, peer := range o.peers {
		if peer == nil && place != o.place() && !o.restarting(voters[place]) {
			report.ControllersDown.Add(voters[place])
		}
	}
	for _, number := range o.standbys() {
		report.Standbys.Add(number)
		if !o.reaches(number) && !o.restarting(number) {
			report.ControllersDown.Add(number)
			if !o.alone() {
				report.Problems = append(report.Problems, fmt.Sprintf("controller %d is out of reach, and cannot stand by; the voters are %d, %d and %d",
					number, voters[0], voters[1], voters[2]))
			}
		}
	}
}
