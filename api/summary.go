package api

import (
	"context"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// What a search shows.
const (
	ShowAll       = "all"
	ShowAttention = "attention"
	ShowMoving    = "moving"
)

// The orders of a list.
const (
	// OrderNeed has first what needs a person, then what is under way, and then the rest, each by name.
	OrderNeed = "need"
	// OrderName is the one in which no item moves while the pages are read.
	OrderName = "name"
	// OrderLast is CompareLast's, for one app's rows.
	OrderLast = "last"
)

// Search picks the rows that a summary counts, and a page of a list.
type Search struct {
	Query
	// Apps and Sites are words, of which one must be part of an app's name or team, or of a site's
	// name or label. A word with * or ? is a pattern for the whole, and team=NAME picks one team.
	Apps, Sites string
	Show, Order string
	// After is the Next of the page before. Limit is 50 unless it is set.
	After string
	Limit int
}

// Shows reports whether a list has an item.
func (s Search) Shows(attention, moving bool) bool {
	return (s.Show != ShowAttention || attention) && (s.Show != ShowMoving || moving)
}

func (s Search) values() url.Values {
	values := s.Query.values()
	for key, value := range map[string]string{"apps": s.Apps, "sites": s.Sites, "show": s.Show, "order": s.Order, "after": s.After} {
		if value != "" {
			values.Set(key, value)
		}
	}
	if s.Limit != 0 {
		values.Set("limit", strconv.Itoa(s.Limit))
	}
	return values
}

// Listing is one page of a list.
type Listing[T any] struct {
	// Total counts the items of all pages.
	Total int `json:"total"`
	Items []T `json:"items"`
	// Next is empty on the last page.
	Next string `json:"next,omitempty"`
}

// Summary is the fleet at a glance. Its size does not grow with the fleet's.
type Summary struct {
	Now time.Time `json:"now"`
	Tally
	Apps     int `json:"apps"`
	Clusters int `json:"clusters"`
	// Troubled counts the clusters that report something amiss with themselves. Silent counts those that
	// are overdue or have never reported, and SomeSilent names a few.
	Troubled   int      `json:"troubled"`
	Silent     int      `json:"silent"`
	SomeSilent []string `json:"someSilent,omitempty"`
	// Unfinished counts the generations that have yet to settle somewhere. Rollouts has the first: those
	// that need a person, then the urgent, and then those with the most clusters.
	Unfinished int        `json:"unfinished"`
	Rollouts   []Progress `json:"rollouts"`
	// Landings is left out if over 500 rows are under way.
	Landings *Landings `json:"landings,omitempty"`
}

// Landings sorts the rows that are under way by their ETAs.
type Landings struct {
	// Ahead counts those whose ETA is to come, Due those whose report is on its way, and Untimed those with no ETA.
	Ahead   int `json:"ahead"`
	Due     int `json:"due"`
	Untimed int `json:"untimed"`
	// Next are the soonest of those ahead.
	Next []Status `json:"next"`
}

// AppSummary counts an app's rows.
type AppSummary struct {
	App  string `json:"app"`
	Team string `json:"team,omitempty"`
	// Generation is the newest that any of them desires.
	Generation uint64 `json:"generation"`
	Version    string `json:"version,omitempty"`
	Tally
	// Rollouts are its generations that have yet to settle somewhere, the newest first.
	Rollouts []Progress `json:"rollouts,omitempty"`
}

// ClusterSummary is a cluster, with its rows counted.
type ClusterSummary struct {
	Cluster
	Tally Tally `json:"tally"`
}

// AlertSummary stands for a list of alerts, however long.
type AlertSummary struct {
	Total int         `json:"total"`
	Kinds []KindCount `json:"kinds"`
	// Items has the first of each kind, so that a flood of one hides no other.
	Items []Alert `json:"items"`
}

// KindCount counts the alerts of a kind, and apart from them those that have Down set.
type KindCount struct {
	Kind  AlertKind `json:"kind"`
	Down  bool      `json:"down,omitempty"`
	Count int       `json:"count"`
}

// SumUp keeps about so many alerts, in their order.
func SumUp(alerts []Alert, most int) AlertSummary {
	summary := AlertSummary{Total: len(alerts), Kinds: []KindCount{}, Items: []Alert{}}
	places := make([]int, len(alerts))
	for i, alert := range alerts {
		at := slices.IndexFunc(summary.Kinds, func(k KindCount) bool { return k.Kind == alert.Kind && k.Down == alert.Down })
		if at < 0 {
			at, summary.Kinds = len(summary.Kinds), append(summary.Kinds, KindCount{Kind: alert.Kind, Down: alert.Down})
		}
		places[i] = summary.Kinds[at].Count
		summary.Kinds[at].Count++
	}
	for i, alert := range alerts {
		if len(alerts) <= most || places[i] < max(1, most/len(summary.Kinds)) {
			summary.Items = append(summary.Items, alert)
		}
	}
	return summary
}

// AlertSummary counts the alerts, and gives the first of each kind.
func (c *Client) AlertSummary(ctx context.Context, search Search) (AlertSummary, error) {
	return get[AlertSummary](ctx, c, "/v1/summary/alerts", search.values())
}

// Summary counts what a search finds, and says what is under way.
func (c *Client) Summary(ctx context.Context, search Search) (Summary, error) {
	return get[Summary](ctx, c, "/v1/summary", search.values())
}

// AppSummaries gives a page of the apps.
func (c *Client) AppSummaries(ctx context.Context, search Search) (Listing[AppSummary], error) {
	return get[Listing[AppSummary]](ctx, c, "/v1/summary/apps", search.values())
}

// ClusterSummaries gives a page of the clusters.
func (c *Client) ClusterSummaries(ctx context.Context, search Search) (Listing[ClusterSummary], error) {
	return get[Listing[ClusterSummary]](ctx, c, "/v1/summary/clusters", search.values())
}

// Rows gives a page of status.
func (c *Client) Rows(ctx context.Context, search Search) (Listing[Status], error) {
	return get[Listing[Status]](ctx, c, "/v1/rows", search.values())
}
