package cluster

import (
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/cluster/known"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
)

func nameOf(peer lan.Peer) string {
	if peer.Machine {
		return fmt.Sprint("machine ", peer.Index)
	}
	return fmt.Sprint("controller ", peer.Index)
}

// problems says what keeps the whole cluster from working.
func (c *Controller) problems() (problems []string) {
	problems = c.copyProblems()
	var all []lan.Peer
	for _, roster := range c.keeper.Site().Rosters {
		all = append(all, roster.Members()...)
	}
	var silent, empty []string
	for _, peer := range slices.Compact(rosterOf(all).Members()) {
		switch node, ok := c.keeper.Node(peer); {
		case !ok:
			silent = append(silent, nameOf(peer))
		case node.Stalled:
			problems = append(problems, nameOf(peer)+" cannot take the record; its disk may be full")
		case node.Trust == known.Empty:
			empty = append(empty, nameOf(peer))
		}
	}
	for place := range lan.Replicas {
		if trouble := c.group.TroubleOf(place); trouble != replica.Sound && trouble.Votes() {
			problems = append(problems, fmt.Sprintf("%s is impaired: %v", nameOf(lan.Replica(c.keeper.Site().Voters.Holder(place))), trouble))
		}
	}
	if doubt := c.keeper.Site().Doubt; doubt.Open() && doubt.WentBack {
		problems = append(problems, "no hook runs until the ground has said what the site may have forgotten")
	} else if doubt.Open() {
		problems = append(problems, "no hook runs until the ground has answered the crew's override")
	}
	if c.canRecord() {
		return problems
	}
	wait := "nothing may start, since too few keepers can rule out a newer generation"
	if read, _ := c.keeper.Quorums(); read {
		wait = "nothing new may begin, since too few keepers can record it"
	}
	if len(silent) > 0 {
		wait += "; silent: " + strings.Join(silent, ", ")
	}
	if len(empty) > 0 {
		wait += "; with an empty disk: " + strings.Join(empty, ", ")
	}
	return append([]string{wait}, problems...)
}
