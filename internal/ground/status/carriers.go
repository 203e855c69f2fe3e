package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/platform/units"
)

// carriage is a carrier with what its hub has told of it.
type carriage struct {
	contact.Carrier
	sites map[contact.Node]bool
	// used is the sum of its bearers' counts. lendable is the least that any was told, which is the latest but for loans taken back.
	used, lendable int64
	// unlisted is the part of used that none of them has.
	unlisted int64
}

func carriages(v View) []*carriage {
	plan, all := v.Network.Plan(), map[string]*carriage{}
	if !plan.HasCarriers() {
		return nil
	}
	add := func(c contact.Carrier, site contact.Node) *carriage {
		if all[c.Name] == nil {
			all[c.Name] = &carriage{Carrier: c, sites: map[contact.Node]bool{}, lendable: c.Budget.Bytes}
		}
		all[c.Name].sites[site] = true
		return all[c.Name]
	}
	for l, c := range plan.Carriers() {
		add(c, l.To)
	}
	for _, b := range plan.AllBearers() {
		if b.Carrier.Name == "" {
			continue
		}
		c, way := add(b.Carrier, b.Site), v.wayOf(b).Way
		period, used := fleet.Count(b, way, v.now)
		c.used += used
		if b.Pooled() && way.Period == period {
			more := max(way.Unlisted-c.unlisted, 0)
			c.lendable, c.unlisted, c.used = min(c.lendable, way.Lendable), c.unlisted+more, c.used+more
		}
	}
	return slices.SortedFunc(maps.Values(all), func(a, b *carriage) int { return cmp.Compare(a.Name, b.Name) })
}

// Carriers lists those of which the asker may see every site.
func Carriers(v View) []api.Carrier {
	rows := []api.Carrier{}
	for _, c := range carriages(v) {
		row := api.Carrier{Name: c.Name, Hub: v.name(c.Hub), Sites: len(c.sites), Rate: c.Rate}
		if c.Budget.Bytes > 0 {
			row.Used, row.Budget, row.Period = c.used, c.Budget.Bytes, c.Budget.Unit()
		}
		if !slices.ContainsFunc(slices.Collect(maps.Keys(c.sites)), func(site contact.Node) bool { return !v.seesSite(v.name(site)) }) {
			rows = append(rows, row)
		}
	}
	return rows
}

func carrierAlerts(v View) (alerts []api.Alert) {
	for _, c := range carriages(v) {
		alert := api.Alert{Kind: api.Budget, Subject: "carrier/" + c.Name, Since: v.now}
		state := fmt.Sprintf("%s of its %s for the %s", units.Size(c.used), units.Size(c.Budget.Bytes), c.Budget.Unit())
		switch {
		case c.Budget.Bytes == 0:
		case c.lendable <= c.Reserve():
			renewed := c.Budget.Start(c.Budget.Period(v.now) + 1).Format(time.DateOnly)
			alert.Gist, alert.Message = "95%", fmt.Sprintf("it has used %s, and each site has little more than its own part until %s", state, renewed)
		case c.lendable < c.Budget.Bytes/4:
			alert.Gist, alert.Message = "75%", "it has used "+state+", and has under a quarter left to lend"
		}
		if alert.Gist != "" {
			alerts = append(alerts, alert)
		}
	}
	return alerts
}
