package api

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"
)

// Reach says when a generation should run on nearly all its clusters, and on the last. A few that
// are away decide the latter, so in a wide fleet the former says more.
type Reach struct {
	Generation uint64 `json:"generation"`
	// Done counts the clusters where it has succeeded, and Timed those where it has an ETA.
	// Untimed counts the rest, which the times leave out.
	Done    int `json:"done"`
	Timed   int `json:"timed"`
	Untimed int `json:"untimed"`
	// Nearly is when it should run on 99.9% of them. It is null if it does.
	Nearly *time.Time `json:"nearly"`
	// Last is null if none is timed.
	Last *Landing `json:"last"`
}

// Landing is one cluster's ETA.
type Landing struct {
	Cluster string    `json:"cluster"`
	ETA     time.Time `json:"eta"`
}

// ReachOf takes one app's rows, and tells of their newest generation.
func ReachOf(rows []Status) Reach {
	var reach Reach
	for i := range rows {
		reach.Generation = max(reach.Generation, rows[i].Desired.Generation)
	}
	var landings []Landing
	for i := range rows {
		switch row := &rows[i]; {
		case row.Desired.Generation != reach.Generation:
		case row.Class().Done:
			reach.Done++
		case row.ETA == nil:
			reach.Untimed++
		default:
			landings = append(landings, Landing{row.Cluster, *row.ETA})
		}
	}
	slices.SortFunc(landings, func(a, b Landing) int { return cmp.Or(a.ETA.Compare(b.ETA), strings.Compare(b.Cluster, a.Cluster)) })
	reach.Timed = len(landings)
	if reach.Timed > 0 {
		reach.Last = &landings[reach.Timed-1]
	}
	if lacking := NearlyAll(reach.Done+reach.Timed) - reach.Done; lacking > 0 {
		reach.Nearly = &landings[lacking-1].ETA
	}
	return reach
}

// NearlyAll is the fewest that are 99.9% of some count.
func NearlyAll(count int) int { return count - count/1000 }

// Reach tells of the newest generation of a query's app.
func (c *Client) Reach(ctx context.Context, query Query) (Reach, error) {
	return get[Reach](ctx, c, "/v1/summary/reach", query.values())
}
