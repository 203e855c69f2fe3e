package api

import (
	"cmp"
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
	w, err := c.waiterFor(ctx, query, generation)
	if err != nil {
		return nil, err
	}
	err = c.follow(ctx, query, []*waiter{w})
	return w.rows, err
}

// waiter is the wait for one generation.
type waiter struct {
	query  Query
	wanted Generation
	rows   []Status
	// newest is set if no generation was named.
	newest, done bool
	// ofChange is set in the wait for a whole change, which does not answer for what stood Aside.
	ofChange bool
}

func (c *Client) waiterFor(ctx context.Context, query Query, generation uint64) (*waiter, error) {
	wanted, err := c.generation(ctx, query.App, generation)
	if err != nil {
		return nil, err
	}
	rows, err := c.Status(ctx, Query{App: query.App, Targets: query.Targets, NoForecast: true})
	if err != nil {
		return nil, err
	}
	rows, err = awaited(rows, query, wanted)
	return &waiter{query: query, wanted: wanted, rows: rows, newest: generation == 0}, err
}

// follow watches until all of some waiters are done, or one has failed. watched must cover their rows.
func (c *Client) follow(ctx context.Context, watched Query, waiters []*waiter) error {
	var failure error
	err := c.Watch(ctx, Query{App: watched.App, Targets: watched.Targets, NoForecast: true}, func(update Update) error {
		byApp := map[string][]Status{}
		for _, row := range update.Rows {
			app := cmp.Or(watched.App, row.App)
			byApp[app] = append(byApp[app], row)
		}
		for _, w := range waiters {
			if newer := byApp[w.query.App]; !w.done && (update.Whole || len(newer) > 0) {
				failure = cmp.Or(failure, c.update(ctx, w, newer, update.Whole))
			}
		}
		if failure != nil || !slices.ContainsFunc(waiters, func(w *waiter) bool { return !w.done }) {
			return ErrStop
		}
		return nil
	})
	anotherFailed := ctx.Err() != nil && KindOf(context.Cause(ctx)) == Failed
	if err = cmp.Or(failure, err); err != nil && KindOf(err) != Failed && !anotherFailed && !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.patience/10)
	defer cancel()
	for _, w := range waiters {
		if !w.done || slices.ContainsFunc(w.rows, func(r Status) bool { return r.Class().Moving() }) {
			// Once more, for their ages and ETAs. If the ground does not answer, they stay as they are.
			newer, _ := c.Status(ctx, w.query)
			replaceRows(w.rows, newer)
		}
	}
	return err
}

// update takes up newer rows, and gives the wait's failure if it has ended in one. A row that waits for
// a person is given up only if this generation has failed elsewhere, so the wait cannot succeed without it.
func (c *Client) update(ctx context.Context, w *waiter, newer []Status, whole bool) error {
	app, generation := w.query.App, w.wanted.Generation
	replaceRows(w.rows, newer)
	if whole { // a cluster that is retired, or no longer selected, will never show it
		w.rows = slices.DeleteFunc(w.rows, func(r Status) bool { return indexOf(newer, r.Cluster) < 0 })
	}
	if len(w.rows) == 0 {
		return Errorf(NotFound, "none of the clusters that awaited generation %d of %s is left", generation, app)
	}
	shown, troubled := true, false
	for _, row := range w.rows {
		lags := row.Observed != nil && row.Observed.Generation == generation && len(row.Observed.Lagging) > 0
		if lags || !row.shows(generation) && !row.Halted {
			return nil
		}
		shown = shown && row.shows(generation)
		troubled = troubled || row.isHopeless() || row.shows(generation) && row.Observed.State == StateFailed
	}
	if !shown && !troubled {
		return nil
	}
	wanted, err := c.generation(ctx, app, generation)
	if err != nil {
		return err
	}
	rows := slices.DeleteFunc(slices.Clone(w.rows), func(r Status) bool {
		own, _ := wanted.on(r.Cluster)
		return w.ofChange && own.Aside
	})
	later, err := c.successors(ctx, app, wanted, rows)
	if err != nil {
		return err
	}
	// A halted wave ends the wait only once no other row can still come to a result.
	personal := func(r Status) bool { return !r.shows(generation) && !r.stranded(wanted) }
	if err = cmp.Or(failures(app, wanted, rows, later), takenBack(app, wanted, rows, later), w.passedByLost()); err == nil && !slices.ContainsFunc(w.rows, personal) {
		err = unfinished(app, wanted, w.rows)
	}
	w.done = err != nil || shown
	return err
}

// passedByLost fails a wait for the newest generation, if a cluster shows a later one than the ground has for it.
func (w *waiter) passedByLost() error {
	for _, row := range w.rows {
		if w.newest && row.shows(row.Desired.Generation+1) && (!row.Desired.Removal || row.Observed.State != StateRemoved) {
			return Errorf(Failed, "%s has generation %d of %s, which the ground has lost, in place of generation %d; deploy again", row.Cluster, row.Observed.Generation, row.App, row.Desired.Generation)
		}
	}
	return nil
}

// successors reads the generations after one, newest first, as far as any row shows them where that one has not taken effect.
func (c *Client) successors(ctx context.Context, app string, wanted Generation, rows []Status) (later []Generation, _ error) {
	from := wanted.Generation
	for _, row := range rows {
		if own, _ := wanted.on(row.Cluster); !own.tookEffect() && own.State != StateFailed && row.shows(wanted.Generation) {
			from = max(from, row.Observed.Generation)
		}
	}
	for from > wanted.Generation {
		page, err := c.History(ctx, app, Page{From: from})
		if err != nil {
			return nil, err
		}
		from = 0
		for _, generation := range page {
			from = generation.Generation - 1
			if generation.Generation > wanted.Generation {
				later = append(later, generation)
			}
		}
	}
	return later, nil
}

// takenBack fails a deploy or a removal that a cluster passed over for a generation which
// undoes it, unless it or a later one of its kind may have succeeded there since.
func takenBack(app string, wanted Generation, rows []Status, later []Generation) error {
	// undone has each cluster that passed it over, with the generation that took it back, once that is found.
	undone := map[string]uint64{}
	for _, row := range rows {
		if own, _ := wanted.on(row.Cluster); (wanted.Action == Deploy || wanted.Action == Remove) && own.State == StateSuperseded && row.shows(wanted.Generation) {
			undone[row.Cluster] = 0
		}
	}
	for _, generation := range later {
		generation.noteUndoing(wanted, undone)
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

// isHopeless reports whether a row's wave is halted, or what it needs has failed.
func (s Status) isHopeless() bool {
	wait := cmp.Or(s.Wait, &Wait{})
	return s.Halted && (wait.WaveIsHalted() || wait.IsForFailure())
}

// stranded reports whether a row is hopeless for a generation, or for the one that has taken its place there.
func (s Status) stranded(wanted Generation) bool {
	own, _ := wanted.on(s.Cluster)
	wait := cmp.Or(own.Wait, &Wait{})
	replaced := wait.IsWithdrawn() || wait.WaveIsHalted()
	return !s.shows(wanted.Generation) && s.isHopeless() && (s.Desired.Generation == wanted.Generation || replaced)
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

// failures counts a generation that failed, or that gave way to one that did before any had succeeded in its place.
func failures(app string, wanted Generation, rows []Status, later []Generation) error {
	var failed []string
	for _, row := range rows {
		own, _ := wanted.on(row.Cluster)
		succeeded := own.tookEffect()
		if !succeeded && row.shows(wanted.Generation) && row.Observed.Generation > row.Desired.Generation {
			return Errorf(Failed, "%s has generation %d of %s, which the ground has lost, and generation %d is not known to have run there; deploy again",
				row.Cluster, row.Observed.Generation, app, wanted.Generation)
		}
		if own.State == StateFailed || (!succeeded && row.shows(wanted.Generation) && row.Observed.State == StateFailed && !wanted.fulfilledOn(row.Cluster, later)) {
			failed = append(failed, row.Cluster)
		}
	}
	if len(failed) > 0 {
		return errFailedOn(app, wanted.Generation, failed)
	}
	return nil
}

func errFailedOn(app string, generation uint64, clusters []string) error {
	return Errorf(Failed, "generation %d of %s failed on %s; `lodestar explain %s` has its logs", generation, app, Names(clusters, ", "), app)
}

// fulfilledOn reports whether one of some later generations has succeeded on a cluster, and did not take this one back.
func (g Generation) fulfilledOn(cluster string, later []Generation) bool {
	return slices.ContainsFunc(later, func(other Generation) bool {
		outcome, _ := other.on(cluster)
		return outcome.tookEffect() && (g.Action != Deploy || other.Action == Deploy || outcome.Restores >= g.Generation)
	})
}

// unfinished fails a generation whose wave is halted, or a purge that has not reached every machine.
func unfinished(app string, wanted Generation, rows []Status) error {
	for _, row := range rows {
		if row.stranded(wanted) {
			return Errorf(Failed, "generation %d of %s has not begun on %s, and is %s%s", wanted.Generation, app, row.Cluster, haltedWave, strings.TrimPrefix(row.Pending, haltedWave))
		} else if wanted.Purge && row.shows(wanted.Generation) && row.Observed.Unpurged {
			return Errorf(Failed, "generation %d of %s has not purged all of %s yet: %s", wanted.Generation, app, row.Cluster, cmp.Or(row.Observed.Reason, "a machine is out of reach"))
		}
	}
	return nil
}
