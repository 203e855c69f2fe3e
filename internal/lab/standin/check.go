package standin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/wait"
)

// checkEveryRow holds the whole status against the truth, once it has settled.
func (r *run) checkEveryRow(ctx context.Context) error {
	if err := r.awaitSettled(ctx); err != nil {
		return err
	}
	began := time.Now()
	rows, err := r.client.Status(ctx, api.Query{})
	if err != nil {
		return err
	}
	r.result.since("the whole status", began)
	rows = slices.DeleteFunc(rows, func(row api.Status) bool { return row.Cluster == outsideSite }) // `wait` has judged it
	if !r.truth.settled(rows, r.inContact) {
		r.truth.find("some rows that had settled are shown to wait again")
	}
	r.result.add("rows checked", count, float64(len(rows)))
	return nil
}

// awaitSettled reads one app at a time, which takes little memory. It says why each row waits that never settles.
func (r *run) awaitSettled(ctx context.Context) error {
	apps, err := r.client.Apps(ctx)
	for end := time.Now().Add(r.Patience); err == nil && len(apps) > 0; {
		var rows []api.Status
		rows, err = r.client.Status(ctx, api.Query{App: apps[0], Targets: openSites, NoForecast: true})
		rows = slices.DeleteFunc(rows, isSettled)
		switch {
		case len(rows) == 0:
			apps = apps[1:]
		case time.Now().After(end):
			for _, row := range rows[:min(len(rows), mostFindings)] {
				r.truth.find("%s on %s never ran generation %d. The ground says %q. %s", row.App, row.Cluster, row.Desired.Generation, row.Pending, r.sites[row.Cluster].account(row.App))
			}
			return errors.New("some sites in contact are still not shown to run what was saved")
		case !wait.For(ctx, quiet):
			return ctx.Err()
		}
	}
	return err
}

func isSettled(row api.Status) bool {
	return row.Observed != nil && row.Observed.Generation == row.Desired.Generation && row.Observed.Settled()
}

// account says what a stand-in has of an app. A real site has none, and gives no account.
func (c *cluster) account(app string) string {
	if c == nil {
		return ""
	}
	var text strings.Builder
	c.loop.Visit(func() {
		if a := c.apps[app]; a != nil {
			fmt.Fprintf(&text, "The site runs generation %d, and wants %d, whose release is %s. ", a.running.Generation, a.wanted.Generation, c.holding(a.wanted.Release.Short()))
		}
		fmt.Fprintf(&text, "Its last report is number %d, and %d is confirmed.", c.index, c.confirmed)
		for _, job := range c.node.Shipment().Jobs {
			for _, p := range job.Patches {
				received, _ := c.node.Received(p.ID)
				fmt.Fprintf(&text, " It has %d of %d bytes of patch %v, to %s", received, p.Size, p.ID.Short(), c.holding(p.Target))
				for _, base := range p.Bases {
					fmt.Fprintf(&text, ", from %s", c.holding(base))
				}
				text.WriteString(".")
			}
		}
	})
	return text.String()
}

func (c *cluster) holding(release digest.Short) string {
	if c.held[release] {
		return fmt.Sprintf("%v (held)", release)
	}
	return fmt.Sprintf("%v (not held)", release)
}
