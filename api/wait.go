package api

import (
	"context"
	"errors"
	"slices"
	"strings"
)

// Wait returns once every target shows a generation, or a newer one, settled.
// Zero stands for the app's newest, and no target for all of that generation's.
// If it failed anywhere, was taken back before it succeeded, or its wave is halted, the error is of kind
// Failed. The rows are the latest seen, whatever the error.
func (c *Client) Wait(ctx context.Context, query Query, generation uint64) ([]Status, error) {
	wanted, err := c.generation(ctx, query.App, generation)
	if err != nil {
		return nil, err
	}
	rows, err := c.Status(ctx, Query{App: query.App, Targets: query.Targets, NoForecast: true})
	if err != nil {
		return nil, err
	}
	if rows, err = awaited(rows, query, wanted); err != nil {
		return nil, err
	}
	err = c.Watch(ctx, Query{App: query.App, Targets: query.Targets, NoForecast: true}, func(update Update) error {
		replaceRows(rows, update.Rows)
		if update.Whole { // a cluster that is retired, or no longer selected, will never show it
			rows = slices.DeleteFunc(rows, func(r Status) bool { return indexOf(update.Rows, r.Cluster) < 0 })
		}
		if len(rows) == 0 {
			return Errorf(NotFound, "none of the clusters that awaited generation %d of %s is left", wanted.Generation, query.App)
		}
		failed := slices.ContainsFunc(rows, func(r Status) bool { return r.shows(wanted.Generation) && r.Observed.State == StateFailed })
		if slices.ContainsFunc(rows, func(r Status) bool {
			return !r.shows(wanted.Generation) && !r.stranded(wanted.Generation) && (!failed || !r.Halted)
		}) {
			return nil
		}
		return ErrStop
	})
	if errors.Is(err, context.DeadlineExceeded) {
		c.refresh(ctx, query, rows)
	}
	if err == nil {
		wanted, err = c.generation(ctx, query.App, wanted.Generation)
	}
	if err != nil {
		return rows, err
	}
	if err = failures(query.App, wanted, rows); err == nil {
		err = c.takenBack(ctx, query.App, wanted, rows)
	}
	if slices.ContainsFunc(rows, func(r Status) bool { return r.Class().Moving() }) {
		c.refresh(ctx, query, rows)
	}
	return rows, err
}

// takenBack fails a deploy or a removal that a cluster passed over for a generation which
// undoes it, unless it or a later one of its kind may have succeeded there since.
func (c *Client) takenBack(ctx context.Context, app string, wanted Generation, rows []Status) error {
	// undone has each cluster that passed it over, with the generation that took it back, once that is found.
	undone, from := map[string]uint64{}, wanted.Generation
	for _, row := range rows {
		if own, _ := wanted.on(row.Cluster); (wanted.Action == Deploy || wanted.Action == Remove) && own.State == StateSuperseded && row.shows(wanted.Generation) {
			undone[row.Cluster], from = 0, max(from, row.Observed.Generation)
		}
	}
	for from > wanted.Generation && len(undone) > 0 {
		page, err := c.History(ctx, app, Page{From: from})
		if err != nil {
			return err
		}
		from = 0
		for _, later := range page {
			if from = later.Generation - 1; later.Generation > wanted.Generation {
				later.noteUndoing(wanted, undone)
			}
		}
	}
	for _, row := range rows {
		if by := undone[row.Cluster]; by != 0 {
			return Errorf(Failed, "generation %d of %s had not succeeded on %s when generation %d took it back", wanted.Generation, app, row.Cluster, by)
		}
	}
	return nil
}

func (g Generation) noteUndoing(wanted Generation, undone map[string]uint64) {
	for _, outcome := range g.Clusters {
		_, open := undone[outcome.Name]
		switch ran := outcome.tookEffect() || outcome.State == StateUnknown; {
		case !open || !ran:
		case g.Action == wanted.Action, wanted.Action == Deploy && outcome.Restores >= wanted.Generation, wanted.Action == Remove && outcome.State == StateRemoved:
			delete(undone, outcome.Name)
		case g.Action == Deploy: // what followed it took that back, and not the removal
			undone[outcome.Name] = 0
		default:
			undone[outcome.Name] = g.Generation
		}
	}
}

// indexOf finds a cluster among one app's rows, which are in order of cluster, or gives -1.
func indexOf(rows []Status, cluster string) int {
	if at, found := slices.BinarySearchFunc(rows, cluster, func(r Status, name string) int { return strings.Compare(r.Cluster, name) }); found {
		return at
	}
	return -1
}

func replaceRows(rows, newer []Status) {
	for _, row := range newer {
		if at := indexOf(rows, row.Cluster); at >= 0 {
			rows[at] = row
		}
	}
}

// refresh reads the rows of a wait once more, for their ages and ETAs. If the ground does not answer, they stay as they are.
func (c *Client) refresh(ctx context.Context, query Query, rows []Status) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.patience/10)
	defer cancel()
	newer, _ := c.Status(ctx, query)
	replaceRows(rows, newer)
}

// WaitSaved returns once an app has a generation of that number, or a newer one.
func (c *Client) WaitSaved(ctx context.Context, app string, generation uint64) error {
	newest, err := c.generation(ctx, app, 0)
	if err != nil || newest.Generation >= generation {
		return err
	}
	return c.Watch(ctx, Query{App: app, NoForecast: true}, func(update Update) error {
		if slices.ContainsFunc(update.Rows, func(r Status) bool { return r.Desired.Generation >= generation }) {
			return ErrStop
		}
		return nil
	})
}

func (s Status) shows(generation uint64) bool {
	return s.Observed.Settled() && s.Observed.Generation >= generation
}

// HaltedWave begins the Pending of a row whose wave will not open by itself, because of
// what became of an earlier one.
const HaltedWave = "halted: "

func (s Status) stranded(generation uint64) bool {
	return s.Desired.Generation == generation && s.Halted && strings.HasPrefix(s.Pending, HaltedWave)
}

func (c *Client) generation(ctx context.Context, app string, number uint64) (Generation, error) {
	found, err := c.History(ctx, app, Page{From: number, Limit: 1})
	if err != nil {
		return Generation{}, err
	}
	if len(found) == 0 || (number != 0 && found[0].Generation != number) {
		return Generation{}, Errorf(NotFound, "%s has no generation %d", app, number)
	}
	return found[0], nil
}

func (g Generation) on(cluster string) (Outcome, bool) {
	at := slices.IndexFunc(g.Clusters, func(o Outcome) bool { return o.Name == cluster })
	if at < 0 {
		return Outcome{}, false
	}
	return g.Clusters[at], true
}

// awaited keeps the rows to wait for, and refuses a wait that could never end.
func awaited(rows []Status, query Query, wanted Generation) ([]Status, error) {
	rows = slices.DeleteFunc(rows, func(row Status) bool {
		_, targeted := wanted.on(row.Cluster)
		return row.Desired.Generation < wanted.Generation || (query.Targets.IsZero() && !targeted)
	})
	for _, cluster := range query.Targets.Clusters {
		cluster = strings.TrimSpace(cluster)
		if indexOf(rows, cluster) < 0 {
			return nil, Errorf(NotFound, "neither generation %d of %s nor a newer one was sent to %s", wanted.Generation, query.App, cluster)
		}
	}
	if len(rows) == 0 {
		return nil, Errorf(NotFound, "generation %d of %s was sent to none of those clusters", wanted.Generation, query.App)
	}
	return rows, nil
}

// failures counts a generation that failed, or that gave way to one that did.
func failures(app string, wanted Generation, rows []Status) error {
	var failed []string
	for _, row := range rows {
		own, _ := wanted.on(row.Cluster)
		succeeded := own.tookEffect()
		if !succeeded && row.shows(wanted.Generation) && row.Observed.Generation > row.Desired.Generation {
			return Errorf(Failed, "%s has generation %d of %s, which the ground has lost, and generation %d is not known to have run there; deploy again",
				row.Cluster, row.Observed.Generation, app, wanted.Generation)
		}
		if own.State == StateFailed || (!succeeded && row.shows(wanted.Generation) && row.Observed.State == StateFailed) {
			failed = append(failed, row.Cluster)
		}
	}
	if len(failed) > 0 {
		return Errorf(Failed, "generation %d of %s failed on %s; `lodestar explain %s` has its logs", wanted.Generation, app, Names(failed, ", "), app)
	}
	if at := slices.IndexFunc(rows, func(row Status) bool { return row.stranded(wanted.Generation) }); at >= 0 {
		return Errorf(Failed, "generation %d of %s has not begun on %s, and is %s", wanted.Generation, app, rows[at].Cluster, rows[at].Pending)
	}
	return nil
}
