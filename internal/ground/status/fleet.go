package status

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Clusters lists those that targets pick, or all.
func (v View) Clusters(targets api.Targets) ([]api.Cluster, error) {
	names, refusal := v.Ledger.Fleet().Select(targets)
	if refusal != nil {
		return nil, refusal
	}
	clusters := []api.Cluster{}
	for _, name := range names {
		if v.sees("", name) {
			clusters = append(clusters, v.cluster(v.Ledger.Site(name)))
		}
	}
	return clusters, nil
}

func (v View) cluster(site *ledger.Site) api.Cluster {
	cluster := v.standing(site)
	cluster.QuotaUsed, cluster.Reach = site.Used(), optional(v.outbound(site.Name, v.now))
	for _, pair := range site.Pairs() {
		if !v.sees(pair.App, site.Name) {
			continue
		}
		if !pair.Newest().Removes() {
			cluster.Apps++
		}
		if pair.Open(pair.Newest()) {
			cluster.Pending++
		}
	}
	return cluster
}

// Standing gives a site as a cluster, or nil if it is none, and the report that its rows of status rest on.
// It leaves out what takes a walk of the site's pairs, or a search of the plan.
func (v View) Standing(name string) (cluster *api.Cluster, report *api.Sighting) {
	site := v.Ledger.Site(name)
	if site == nil {
		return nil, nil
	}
	if !site.RelayOrGround {
		cluster = new(v.standing(site))
	}
	return cluster, v.sightingAt(name, site.Moment)
}

func (v View) standing(site *ledger.Site) api.Cluster {
	limits, _ := v.Ledger.Fleet().Cluster(site.Name)
	report, _ := site.Latest()
	cluster := api.Cluster{
		Name: site.Name, Node: uint32(limits.Node), Labels: map[string]string{}, Quota: int64(limits.Quota),
		Machines: cmp.Or(report.Machines, limits.Machines), Observed: v.sighting(site),
		Problems: v.VeiledProblems(site.Name, report.Problems), Version: report.Version, Hold: report.Hold, Recovering: site.AsksForEpoch(),
	}
	cluster.Level, cluster.Architectures = v.Ledger.Fleet().Level(site.Name).Number(), report.Architectures.Names()
	maps.Copy(cluster.Labels, limits.Labels)
	cluster.Controllers = controllers(report)
	cluster.MachinesDown, cluster.ControllersDown = count(report.Down, cluster.Machines), count(report.ControllersDown, cluster.Controllers)
	for _, doubt := range report.Doubts {
		if v.sees(doubt.App, site.Name) {
			cluster.Doubts = append(cluster.Doubts, api.DataDoubt{App: doubt.App, Replica: doubt.Replica, Machine: doubt.Machine, Kind: doubt.Kind.String()})
		}
	}
	cluster.MachinesRetired = count(report.Retired, cluster.Machines)
	return cluster
}

// controllers counts a cluster's voters and standbys, as far as a report shows them.
func controllers(report message.Report) int {
	if report.Alone {
		return 1 + len(report.Standbys.Members())
	}
	return max(lan.Replicas+len(report.Standbys.Members()), 1+slices.Max(append(report.ControllersDown.Members(), 0)))
}

func count(set message.Bitmap, below int) (members int) {
	for number := range below {
		if set.Has(number) {
			members++
		}
	}
	return members
}

func (v View) sighting(site *ledger.Site) *api.Sighting {
	_, moment := site.Latest()
	return v.sightingAt(site.Name, moment)
}

func (v View) sightingAt(site string, moment *ledger.Moment) *api.Sighting {
	if moment == nil {
		return nil
	}
	return &api.Sighting{Time: taken(*moment), AgeSeconds: v.age(*moment), Overdue: v.isOverdue(site, *moment)}
}

// Machines lists a cluster's controllers, and then its workers.
func (v View) Machines(name string) ([]api.Machine, error) {
	if _, refusal := v.Ledger.Fleet().Select(api.Targets{Clusters: []string{name}}); refusal != nil {
		return nil, refusal
	}
	if !v.sees("", name) {
		return nil, api.Errorf(api.Forbidden, "%s is not a viewer of %s", v.caller.Name, name)
	}
	site := v.Ledger.Site(name)
	limits, _ := v.Ledger.Fleet().Cluster(name)
	report, _ := site.Latest()
	observed := v.sighting(site)
	var machines []api.Machine
	add := func(role string, total, reported int, down message.Bitmap) {
		for index := range total {
			machine := api.Machine{Role: role, Index: index, State: "up", Observed: observed}
			if observed == nil || index >= reported {
				machine.State = "unknown"
			} else if down.Has(index) {
				machine.State = "down"
			}
			machine.Duty = dutyOf(report, role, index)
			if machine.Duty == "retired" {
				machine.State = retiredState(report, index)
			}
			if role == "worker" {
				machine.Data = slices.DeleteFunc(report.DataOn(index), func(app string) bool { return !v.sees(app, name) })
			}
			machines = append(machines, machine)
		}
	}
	add("controller", controllers(report), controllers(report), report.ControllersDown)
	add("worker", max(limits.Machines, report.Machines), report.Machines, report.Down)
	return machines, nil
}

func retiredState(report message.Report, index int) string {
	switch {
	case report.RetiredUp.Has(index):
		return "up"
	case report.RetiredDown.Has(index):
		return "down"
	}
	return "unknown"
}

func dutyOf(report message.Report, role string, index int) string {
	switch worker := role == "worker"; {
	case worker && report.Retired.Has(index):
		return "retired"
	case worker && report.Drained.Has(index):
		return "drained"
	case !worker && report.Standbys.Has(index):
		return "standby"
	}
	return ""
}

// Relays lists them in order of name.
func (v View) Relays() ([]api.Relay, error) {
	relays, uses := []api.Relay{}, map[contact.Node]custody.RelayUse{}
	for _, use := range v.Network.Relays() {
		uses[use.Node] = use
	}
	for _, member := range v.Ledger.Fleet().Spec.Relays {
		relay := api.Relay{Name: member.Name, Node: uint32(member.Node), Storage: int64(member.Storage)}
		_, relay.Silent = v.silentRelays()[member.Node]
		use, known := uses[member.Node]
		if known {
			relay.Custody, relay.Cached, relay.AsOf = use.Custody, use.Cached, optional(use.AsOf, true)
			report, _ := wire.Decode[message.Report](use.Status) // it may have sent none yet
			relay.Reserved, relay.Version, relay.Problem = use.Reserved, report.Version, api.Excerpt(strings.Join(report.Problems, "; "))
		}
		relays = append(relays, relay)
	}
	slices.SortFunc(relays, func(a, b api.Relay) int { return cmp.Compare(a.Name, b.Name) })
	return relays, nil
}
