// Package boardtest checks a board against the status itself, which is worked out afresh for each question.
package boardtest

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/board"
	"lodestar/internal/ground/status"
)

// Reader keeps a copy of some rows by a watch, which may move from board to board.
type Reader struct {
	Caller api.Caller
	board.Watch
	// Wholes counts the whole updates that it has had.
	Wholes int
	rows   map[[2]string]api.Status
}

// Readers are an admin of each protocol, a viewer of one app, and a viewer of some clusters.
func Readers(app string, clusters []string) []*Reader {
	viewer := func(grants ...api.Grant) api.Caller { return api.Caller{Name: "viewer", Grants: grants} }
	all, brief := board.Watch{Query: api.Query{NoForecast: true}}, board.Watch{Query: api.Query{NoForecast: true}, Brief: true}
	return []*Reader{
		{Caller: api.Administrator("plain"), Watch: all},
		{Caller: api.Administrator("brief"), Watch: brief},
		{Caller: viewer(api.Grant{Role: api.Deployer, Apps: []string{app}}), Watch: brief},
		{Caller: viewer(api.Grant{Role: api.Viewer, Clusters: clusters[len(clusters)-1:]}, api.Grant{Role: api.Viewer, Apps: []string{app}, Clusters: clusters[:1]}), Watch: brief},
	}
}

// Check fails if the reader's copy, its pages or its summaries say anything but what its status does.
// The board must not be ahead of the view, nor have been read in the view's second with another view.
func (r *Reader) Check(b *board.Board, view status.View) error {
	view = view.For(r.Caller)
	want, err := view.Status(r.Query)
	if err != nil {
		return err
	}
	watched, err := r.follow(b, view)
	if err != nil {
		return err
	}
	search := api.Search{Query: r.Query, Order: api.OrderName, Limit: 3}
	paged, err := all(view, search, b.Rows)
	if err != nil {
		return err
	}
	for what, got := range map[string][]api.Status{"watch": watched, "pages": paged} {
		if len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
			return fmt.Errorf("%s's %s has %s, and its status %s", r.Caller.Name, what, firstOdd(got, want), firstOdd(want, got))
		}
	}
	return checkTallies(b, view, search, want)
}

func firstOdd(rows, others []api.Status) string {
	for i, row := range rows {
		if i >= len(others) || !reflect.DeepEqual(row, others[i]) {
			return asJSON(row)
		}
	}
	return "no more"
}

// follow does what the API's guide tells a client to.
func (r *Reader) follow(b *board.Board, view status.View) (rows []api.Status, err error) {
	update, next, err := b.Changes(view, r.Watch)
	r.Since = board.ParseCursor(next.String())
	if update.Whole {
		r.rows = map[[2]string]api.Status{}
		r.Wholes++
	}
	for _, heard := range update.Heard {
		for key, row := range r.rows {
			if row.Cluster == heard.Cluster {
				r.rows[key] = row.HeardAt(api.Sighting{Time: heard.Time, Overdue: heard.Overdue})
			}
		}
	}
	for _, row := range update.Rows {
		r.rows[[2]string{row.App, row.Cluster}] = row
	}
	for _, row := range slices.SortedFunc(maps.Values(r.rows), api.CompareRows) {
		rows = append(rows, row.Aged(update.Now))
	}
	return rows, err
}

func all[T any](view status.View, search api.Search, read func(status.View, api.Search) (api.Listing[T], error)) (items []T, _ error) {
	for {
		page, err := read(view, search)
		items, search.After = append(items, page.Items...), page.Next
		if err != nil {
			return nil, err
		}
		if page.Next == "" && page.Total != len(items) {
			return nil, fmt.Errorf("the pages have %d items of %d", len(items), page.Total)
		} else if page.Next == "" {
			return items, nil
		}
	}
}

func checkTallies(b *board.Board, view status.View, search api.Search, rows []api.Status) error {
	want, got := map[string]api.Tally{}, map[string]api.Tally{}
	for _, row := range rows {
		for _, name := range []string{"all", "app " + row.App, "cluster " + row.Cluster} {
			tally := want[name]
			tally.Add(row.Class(), 1)
			want[name] = tally
		}
	}
	search.Order = api.OrderNeed
	summary, err := b.Summary(view, search)
	if err != nil {
		return err
	}
	got["all"] = summary.Tally
	apps, err := all(view, search, b.Apps)
	if err != nil {
		return err
	}
	for _, app := range apps {
		got["app "+app.App] = app.Tally
	}
	clusters, err := all(view, search, b.Clusters)
	if err != nil {
		return err
	}
	listed, err := view.Clusters(search.Targets)
	if err != nil {
		return err
	}
	for _, cluster := range clusters {
		got["cluster "+cluster.Name] = cluster.Tally
		if !slices.ContainsFunc(listed, func(c api.Cluster) bool { return c.Name == cluster.Name && asJSON(c) == asJSON(cluster.Cluster) }) {
			return fmt.Errorf("the summary has the cluster %s, and the list %s", asJSON(cluster.Cluster), asJSON(listed))
		}
	}
	maps.DeleteFunc(got, func(_ string, tally api.Tally) bool { return tally.Rows == 0 })
	for _, row := range rows {
		if view.Ledger.Fleet().IsRelayOrGround(row.Cluster) {
			delete(want, "cluster "+row.Cluster)
		}
	}
	if !reflect.DeepEqual(got, want) || len(clusters) != len(listed) || summary.Clusters != len(listed) || summary.Apps != len(apps) {
		return fmt.Errorf("%s's summaries count %s on %d clusters, and its status %s on %d", view.Caller().Name, asJSON(got), summary.Clusters, asJSON(want), len(listed))
	}
	return nil
}

func asJSON(value any) string {
	text, _ := json.Marshal(value) // It is plain data.
	return string(text)
}
