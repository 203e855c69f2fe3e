package status

import (
	"fmt"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// offered is what a cluster last reported of a resource. It is false if that sets no bound, as when a machine had not answered.
func (v View) offered(site *ledger.Site, resource spec.Resource) (message.Offered, bool) {
	equipment, answered := site.Report.Equipment, 0
	for _, group := range equipment.Groups {
		answered += group.Count
	}
	offered, bounded := equipment.Offers.Of(resource, answered)
	return offered, bounded && site.Moment != nil && answered >= max(1, v.inService(site))
}

// tooLarge says so if no machine could hold one instance of an app, even with no other app there.
func (v View) tooLarge(site *ledger.Site, app spec.App) string {
	for resource, amount := range app.Resources.All() {
		if offered, bounded := v.offered(site, resource); bounded && amount > offered.Largest {
			return fmt.Sprintf("it fits no machine, as of %s: none offers %s", taken(*site.Moment).Format(time.RFC3339), resource.Text(amount))
		}
	}
	return ""
}

// roomFor compares an app's replicas with what the cluster's other services leave in all, and warns if fewer fit. It cannot tell which machines those are on.
func (v View) roomFor(pair *ledger.Pair, app spec.App, replicas int) (int, []api.Warning) {
	if app.Replicas == spec.All { // it takes the machines that have room
		replicas = 1
	}
	for resource, amount := range app.Resources.All() {
		offered, bounded := v.offered(pair.Site(), resource)
		if !bounded || v.keepsRoom(pair, resource, amount, replicas) {
			continue
		}
		free, proviso := offered.Total, ""
		for _, other := range pair.Site().Pairs() {
			if other.App != pair.App {
				theirs, instances, expected := v.reserver(other)
				reserved := theirs.Of(resource) * int64(min(instances, offered.Machines))
				free = max(0, free-reserved)
				if expected && reserved > 0 {
					proviso = ", if their unfinished deploys all find room"
				}
			}
		}
		if room := min(int(free/amount), offered.Machines); room < replicas {
			return room, warning(api.WarnFewMachines, "only %d of its %d replicas can run, since each needs %s on a machine of its own, and other apps leave %s%s",
				room, replicas, resource.Text(amount), resource.Text(free), proviso)
		}
	}
	return replicas, nil
}

// crowdedOut reports whether other services leave room for none of an app's replicas.
func (v View) crowdedOut(pair *ledger.Pair, app spec.App) bool {
	room, _ := v.roomFor(pair, app, 1)
	return room == 0
}

// keepsRoom reports whether so many instances of an app run, each with some amount or more. Nothing can take that from their successors.
func (v View) keepsRoom(pair *ledger.Pair, resource spec.Resource, amount int64, replicas int) bool {
	reported := pair.Reported()
	return reported.Healthy+reported.Old >= replicas && v.servingSpec(pair).Resources.Of(resource) >= amount
}

// reserver is what each of an app's instances reserves, and how many it has, or is expected to have. A replica that waits for room has none.
func (v View) reserver(pair *ledger.Pair) (each spec.Resources, instances int, expected bool) {
	wanted, reported := v.wantedSpec(pair), pair.Reported()
	switch {
	case wanted.Job:
		return each, 0, false
	case pair.Begun(pair.Newest()) && (reported.Stuck || reported.State.Settled()):
		return v.servingSpec(pair).Resources, reported.Healthy + reported.Old, false
	case wanted.Replicas == spec.All: // only a report tells how many machines have room for it
		return wanted.Resources, min(max(1, reported.Healthy+reported.Old), v.placeable(pair, wanted)), true
	}
	return wanted.Resources, v.placeable(pair, wanted), true
}
