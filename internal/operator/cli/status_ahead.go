package cli

import (
	"cmp"
	"fmt"

	"lodestar/api"
)

// rowAhead is a row of status in JSON, with what its cluster is being sent ahead.
type rowAhead struct {
	api.Status
	// Ahead is the last of AllAhead.
	Ahead    *api.Ahead  `json:"ahead,omitempty"`
	AllAhead []api.Ahead `json:"allAhead,omitempty"`
}

func withAhead(rows []api.Status, ahead []api.Ahead) []rowAhead {
	byRow, joined := map[[2]string][]api.Ahead{}, make([]rowAhead, len(rows))
	for _, one := range ahead {
		key := [2]string{one.App, one.Cluster}
		byRow[key] = append(byRow[key], one)
	}
	for i, row := range rows {
		all := byRow[[2]string{row.App, row.Cluster}]
		joined[i] = rowAhead{Status: row, AllAhead: all}
		if len(all) > 0 {
			joined[i].Ahead = &all[len(all)-1]
		}
	}
	return joined
}

func printAhead(term *terminal, ahead []api.Ahead) {
	if len(ahead) == 0 {
		return
	}
	fmt.Fprintln(term.out, "\nSent ahead, in idle time:")
	shown, rest := cut(term, ahead, "rows", func(a, b api.Ahead) int { return cmp.Compare(b.Bytes-b.Arrived, a.Bytes-a.Arrived) })
	out := newTable(term.out, "APP", "CLUSTER", "RELEASE", "ARRIVED")
	for _, one := range shown {
		arrived := size(one.Arrived) + " of " + size(one.Bytes)
		if one.Why != "" {
			arrived = "none: " + one.Why
		} else if one.Stopped {
			arrived += ", stopped"
		}
		if one.Follows != "" {
			arrived += ", to follow " + versioned(one.Follows, "")
		}
		out.row(one.App, one.Cluster, versioned(one.Release, one.Version), arrived)
	}
	out.end()
	rest()
}
