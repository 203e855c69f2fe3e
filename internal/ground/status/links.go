package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/spec"
)

// downFor is how long a link must have gone unanswered to need a person.
const downFor = 2 * time.Minute

// hubWay is one way from a hub to a site. A planned link has only the two ends of its bearer.
type hubWay struct {
	bearer contact.Bearer
	link.Way
	ready bool
}

func (v View) wayOf(b contact.Bearer) hubWay {
	all, ways := v.Network.Plan().Bearers(b.Hub, b.Site), v.Network.Ways().Of[contact.Link{From: b.Hub, To: b.Site}]
	way, _ := fleet.WayOf(ways, b.Name)
	if way.State.Failed() && fleet.PassedOver(b, all, ways) {
		way.State = link.Standby // its silence shows nothing
	}
	return hubWay{b, way, fleet.Ready(b, all, ways)}
}

// hubWays lists the planned links that are known to answer or to have failed, and then every bearer.
func (v View) hubWays() (all []hubWay) {
	ground := v.Ledger.Fleet().Spec.Ground.Node
	for l, ways := range v.Network.Ways().Of {
		if way, _ := fleet.WayOf(ways, ""); way.State != link.Unknown && l.To != ground && v.name(l.To) != "" {
			all = append(all, hubWay{bearer: contact.Bearer{Site: l.To, Hub: l.From}, Way: way})
		}
	}
	slices.SortFunc(all, func(a, b hubWay) int {
		return cmp.Or(cmp.Compare(a.bearer.Site, b.bearer.Site), cmp.Compare(a.bearer.Hub, b.bearer.Hub))
	})
	for _, b := range v.Network.Plan().AllBearers() {
		all = append(all, v.wayOf(b))
	}
	return all
}

// Links lists one site's, or every site's if its name is empty.
func (v View) Links(site string) ([]api.Link, error) {
	if site != "" && (v.Ledger.Fleet().Node(site) == 0 || !v.seesSite(site)) {
		return nil, api.Errorf(api.NotFound, "there is no site named %q", site)
	}
	links, heard := []api.Link{}, v.relaysHeard()
	for _, w := range v.hubWays() {
		b := w.bearer
		row := api.Link{Site: v.name(b.Site), Hub: v.name(b.Hub), Bearer: b.Name, State: w.State.String(), Carries: v.carried(w), Price: b.Cost}
		if !v.seesSite(row.Site) || site != "" && site != row.Site && site != row.Hub {
			continue
		}
		row.Since, row.AsOf = optional(api.Unix(w.Since), w.State != link.Unknown), optional(heard[b.Hub], !heard[b.Hub].IsZero())
		if w.State == link.Up {
			row.Over, row.Rate, row.RoundTripSeconds = "udp", w.Rate, w.RoundTrip.Round(time.Millisecond).Seconds()
			if w.TLS {
				row.Over = "tls"
			}
		}
		if period, used := fleet.Count(b, w.Way, v.now); b.Name != "" {
			row.Used, row.Period, row.Budget, row.Cost = used, b.Budget.Unit(), fleet.WithLoans(b, w.Way, period).Allowance(period), b.Price(used)
		}
		row.Carrier = b.Carrier.Name
		if b.Name == "" {
			row.Carrier = v.Network.Plan().Carriers()[contact.Link{From: b.Hub, To: b.Site}].Name
		}
		links = append(links, row)
	}
	slices.SortStableFunc(links, func(a, b api.Link) int { return cmp.Compare(a.Site, b.Site) })
	return links, nil
}

func (v View) relaysHeard() map[contact.Node]time.Time {
	heard := map[contact.Node]time.Time{}
	for _, use := range v.Network.Relays() {
		heard[use.Node] = use.AsOf
	}
	return heard
}

// carried names the lowest priority that a way takes now.
func (v View) carried(w hubWay) string {
	paid := w.bearer.Paid() || w.bearer.Name == "" && v.Network.Plan().Planned().Metered(w.bearer.Hub, w.bearer.Site)
	switch free := v.Network.Ways().FreeFor[w.bearer.Site]; {
	case w.bearer.Carries != contact.CarriesUnsaid:
		return spec.Carries(w.bearer.Carries).String()
	case paid && free == contact.CarriesAll:
		return spec.Carries(contact.CarriesUrgent).String()
	}
	return spec.Carries(contact.CarriesAll).String()
}

func (v View) linkAlerts() (alerts []api.Alert) {
	for _, w := range v.hubWays() {
		b, site, hub := w.bearer, v.name(w.bearer.Site), v.name(w.bearer.Hub)
		alert := api.Alert{Subject: site + "/bearer/" + b.Name, Cluster: site, Since: api.Unix(w.Since)}
		if b.Name == "" {
			alert.Subject = site + "/link/" + hub
		}
		if v.isRelay(b.Site) {
			alert.Cluster, alert.Relay = "", site
		}
		// A hub that is silent may have been heard again since, or have lost more.
		if _, stale := v.silentRelays()[b.Hub]; w.State.Failed() && v.now.Sub(alert.Since) >= downFor && !stale {
			failed := alert
			failed.Kind, failed.Message = api.LinkDown, "nothing crosses between it and "+hub
			if w.State == link.OneWay {
				failed.Kind, failed.Message = api.LinkOneWay, hub+" hears it, but is not heard; check its firewall"
			}
			if _, silent := v.silentRelays()[b.Site]; silent {
				failed.Cause = site
			}
			// Of a planned link that is dead both ways, relay-silent has said it all.
			if failed.Cause == "" || b.Name != "" || w.State == link.OneWay {
				alerts = append(alerts, failed)
			}
		}
		alert.Gist, alert.Message = v.budgetTrouble(w)
		if alert.Gist != "" {
			alert.Kind, alert.Since = api.Budget, v.now
			alerts = append(alerts, alert)
		}
	}
	return append(alerts, carrierAlerts(v)...)
}

// budgetTrouble gives the mark that a bearer's count has passed, if any, and says what follows.
func (v View) budgetTrouble(w hubWay) (mark, text string) {
	b := w.bearer
	period, used := fleet.Count(b, w.Way, v.now)
	b = fleet.WithLoans(b, w.Way, period)
	allowance := b.Allowance(period)
	state := fmt.Sprintf("%s of its %s for the %s", units.Size(min(used, allowance)), units.Size(allowance), b.Budget.Unit())
	renewed := b.Budget.Start(period + 1).Format(time.DateOnly)
	switch {
	case allowance == 0:
	case w.State == link.Spent && w.Period == period:
		return "spent", fmt.Sprintf("its %s for the %s is spent, and it carries nothing until %s", units.Size(allowance), b.Budget.Unit(), renewed)
	case b.Left(period, used) == 0:
		return "95%", fmt.Sprintf("it has used %s, and carries only intents and reports until %s", state, renewed)
	case used >= allowance/4*3 && !b.Pooled(): // its carrier has one alert for all
		return "75%", "it has used " + state
	}
	return "", ""
}

// unansweredRelays are those that have stopped answering a short link, and have not been heard of since.
func (v View) unansweredRelays(heard map[contact.Node]time.Time) map[contact.Node]time.Time {
	silent, answers := map[contact.Node]time.Time{}, map[contact.Node]bool{}
	for l, ways := range v.Network.Ways().Of {
		since, unanswered := fleet.Unanswered(ways)
		answers[l.To] = answers[l.To] || !unanswered
		if unanswered && since.After(silent[l.To]) && v.isRelay(l.To) && !heard[l.To].After(since.Add(time.Second)) {
			silent[l.To] = since.UTC()
		}
	}
	for relay, since := range silent {
		if answers[relay] || v.now.Sub(since) < downFor {
			delete(silent, relay)
		}
	}
	return silent
}

// bearersTo lists a cluster's own bearers, or else those of the relays that it transmits to.
func (v View) bearersTo(cluster contact.Node) (ways []hubWay) {
	plan := v.Network.Plan()
	if len(plan.AllBearers()) == 0 {
		return nil
	}
	for _, site := range slices.Concat([]contact.Node{cluster}, plan.Neighbours(cluster)) {
		for _, hub := range plan.Neighbours(site) {
			for _, b := range plan.Bearers(hub, site) {
				if b.Site == site && (site == cluster || v.isRelay(site)) {
					ways = append(ways, v.wayOf(b))
				}
			}
		}
	}
	return ways
}

// offTheAir reports whether every link of a cluster is a bearer that carries nothing now.
func (v View) offTheAir(cluster contact.Node) bool {
	plan := v.Network.Plan()
	hubs := plan.Neighbours(cluster)
	return len(plan.AllBearers()) > 0 && len(hubs) > 0 && !slices.ContainsFunc(hubs, func(hub contact.Node) bool {
		ways := v.Network.Ways().Of[contact.Link{From: hub, To: cluster}]
		return len(plan.Bearers(hub, cluster)) == 0 || len(ways) == 0 ||
			slices.ContainsFunc(ways, func(w link.Way) bool { return !w.State.Failed() && w.State != link.Spent })
	})
}

func (v View) workOf(pair *ledger.Pair, step ledger.Step, forecast planner.Forecast) fleet.Work {
	free := v.Network.Ways().FreeFor[v.Ledger.Fleet().Node(pair.Cluster)]
	return fleet.Work{App: pair.App, Priority: step.Priority, Bytes: forecast.Bytes, Free: fleet.Carries(free, step.Priority)}
}

// priceOf is what a step's bytes should cost on the bearers of its route.
func (v View) priceOf(pair *ledger.Pair, step ledger.Step, forecast planner.Forecast) (cost float64, over []string) {
	work := v.workOf(pair, step, forecast)
	for _, hop := range forecast.Route {
		for _, b := range v.Network.Plan().Bearers(hop.From, hop.To) {
			if w := v.wayOf(b); w.ready && fleet.Refuses(b, w.Way, work, v.now) == fleet.Taken {
				if b.Paid() {
					cost, over = cost+b.Price(work.OnLink()), append(over, b.Name)
				}
				break
			}
		}
	}
	return cost, over
}

// bearerWait says what a step waits for, if no bearer takes it now.
func (v View) bearerWait(pair *ledger.Pair, step ledger.Step, foresee func() planner.Forecast) string {
	node := v.Ledger.Fleet().Node(pair.Cluster)
	ways := v.bearersTo(node)
	// A forecast is dear, and most steps would fit even if they travelled whole.
	holding, _ := pair.Holding(step.Release)
	whole := v.workOf(pair, step, planner.Forecast{Bytes: holding.Added})
	if len(ways) == 0 || slices.ContainsFunc(ways, func(w hubWay) bool {
		return w.State == link.Up && fleet.Refuses(w.bearer, w.Way, whole, v.now) == fleet.Taken && whole.Bytes > 0
	}) {
		return ""
	}
	forecast := foresee()
	if !v.offTheAir(node) && (forecast.Bytes == 0 || !forecast.Arrives.IsZero()) {
		return ""
	}
	work := v.workOf(pair, step, forecast)
	var awaited, sentences []string
	for _, w := range ways {
		b, refusal := w.bearer, fleet.Refuses(w.bearer, w.Way, work, v.now)
		period, used := fleet.Count(b, w.Way, v.now)
		b = fleet.WithLoans(b, w.Way, period).WithLoan(period+1, b.Carrier.Common())
		switch {
		case w.Crossed && b.Budget.Bytes > 0:
			sentences = append(sentences, fmt.Sprintf("a node there runs release 2.0, whose upgrade must fit three times in the %s that %s has left", units.Size(b.Left(period, used)), b.Name))
		case w.State == link.Spent, refusal == fleet.OverBudget && work.OnLink() <= b.Left(period+1, 0):
			sentences = append(sentences, fmt.Sprintf("%s has %s left for releases until %s", b.Name, units.Size(b.Left(period, used)), b.Budget.Start(period+1).Format(time.DateOnly)))
		case refusal == fleet.Taken || work.Bytes == 0:
			awaited = append(awaited, b.Name)
		case refusal == fleet.OverBudget:
			sentences = append(sentences, fmt.Sprintf("%s would not fit in a whole budget of %s", units.Size(work.OnLink()), b.Name))
		case b.Paid():
			sentences = append(sentences, fmt.Sprintf("over %s, %s would cost %s", b.Name, units.Size(work.Bytes), units.Money(b.Price(work.OnLink()))))
		default:
			sentences = append(sentences, fmt.Sprintf("%s carries no %s work", b.Name, step.Priority))
		}
	}
	if last := len(awaited) - 1; last > 0 {
		awaited = []string{strings.Join(awaited[:last], ", ") + " or " + awaited[last]}
	}
	if len(awaited) == 0 {
		awaited = []string{"a bearer that may take it"}
	}
	return strings.Join(slices.Insert(sentences, 0, "it waits for "+awaited[0]), "; ")
}

// foreseer gives bearerWait a row's forecast. Sites that are off the air may be many, and need none.
func (v View) foreseer(pair *ledger.Pair) func() planner.Forecast {
	return func() planner.Forecast {
		if v.offTheAir(v.Ledger.Fleet().Node(pair.Cluster)) {
			return planner.Forecast{}
		}
		return v.forecast(pair)
	}
}
