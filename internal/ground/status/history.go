package status

import (
	"cmp"
	"math"
	"slices"

	"lodestar/internal/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/message"
	"lodestar/internal/yamlfile"
)

// Apps names those that the caller may see.
func (v View) Apps() ([]string, error) {
	names := []string{}
	for _, app := range v.Ledger.Apps() {
		if v.sees(app.Name, "") {
			names = append(names, app.Name)
		}
	}
	return names, nil
}

func (v View) checkApp(app string) error {
	if !v.sees(app, "") {
		return api.Errorf(api.Forbidden, "%s is not a viewer of %s", v.caller.Name, app)
	}
	if v.Ledger.App(app) != nil {
		return nil
	}
	names, _ := v.Apps()
	if nearest, ok := yamlfile.Nearest(app, names); ok {
		return api.Errorf(api.NotFound, "there is no app named %q; did you mean %q?", app, nearest)
	}
	return api.Errorf(api.NotFound, "there is no app named %q", app)
}

func bounds(page api.Page) (from uint64, limit int) {
	return cmp.Or(page.From, math.MaxUint64), min(cmp.Or(max(page.Limit, 0), api.MaxPage), api.MaxPage)
}

// mostOutcomes ends a page early, so that it cannot hold up the replica.
const mostOutcomes = 400

// History lists an app's generations, newest first.
func (v View) History(app string, page api.Page) ([]api.Generation, error) {
	if err := v.checkApp(app); err != nil {
		return nil, err
	}
	from, limit := bounds(page)
	history, read := []api.Generation{}, 0
	for generation := range v.Ledger.History(app, from) {
		entry := api.Generation{
			Generation: generation.Number, Action: generation.Action, By: generation.By, Time: api.Unix(generation.Saved),
			Message: generation.Message, Priority: generation.Priority.String(), Required: generation.Required, Abandon: generation.Abandon,
		}
		read += len(generation.Clusters)
		for _, cluster := range generation.Clusters {
			if v.sees(app, cluster) {
				entry.Clusters = append(entry.Clusters, v.outcome(app, cluster, generation))
			}
		}
		if len(entry.Clusters) == 0 {
			continue
		}
		entry.Release = common(entry.Clusters, func(o api.Outcome) string { return o.Release })
		if history = append(history, entry); len(history) == limit || read >= mostOutcomes {
			break
		}
	}
	return history, nil
}

func (v View) outcome(app, cluster string, generation ledger.Generation) api.Outcome {
	step, _ := v.Ledger.Step(cluster, app, generation.Number)
	outcome := api.Outcome{Name: cluster, State: api.StatePending, Release: releaseName(step.Release), Wave: generation.Waves.Of(cluster)}
	if step.Origin != step.Generation {
		outcome.Restores = step.Origin
	}
	switch pair := v.Ledger.Pair(cluster, app); {
	case step.Settled():
		outcome.State, outcome.Reason, outcome.Time = step.Outcome.State.String(), step.Outcome.Note, new(api.Unix(step.Outcome.Time))
	case pair == nil:
		outcome.Reason = "the cluster was retired"
	case pair.Begun(step):
		outcome.State, outcome.Reason = api.StateRollingOut, pair.Reported().Note
	case step.Abandoned:
		outcome.Reason = "waived"
	default:
		outcome.Reason, _ = v.pending(pair, step)
	}
	if step.Outcome.State == message.Failed || outcome.State == api.StateRollingOut {
		for log := range v.Ledger.Logs(cluster, app, step.Generation) {
			outcome.Logs = append(outcome.Logs, logOf(log))
		}
	}
	return outcome
}

// Explain says where the newest generation is, for each matching cluster.
func (v View) Explain(query api.Query) ([]api.Journey, error) {
	if err := v.checkApp(query.App); err != nil {
		return nil, err
	}
	rows, err := v.Status(query)
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, api.Errorf(api.NotFound, "%s was never deployed to those clusters", query.App)
	}
	journeys := make([]api.Journey, len(rows))
	for i, row := range rows {
		pair := v.Ledger.Pair(row.Cluster, row.App)
		step := pair.Newest()
		generation, _ := v.Ledger.Generation(row.App, step.Generation)
		journey := api.Journey{
			Status: row, Saved: api.Unix(step.Saved), By: generation.By, IntentArrived: pair.Confirmed(step),
			Outcome: v.outcome(row.App, row.Cluster, generation),
		}
		if !journey.IntentArrived {
			journey.IntentDue = optional(v.intentArrival(pair, step))
		}
		if required, ok := v.Ledger.Step(row.Cluster, row.App, step.After); ok && !required.Settled() {
			journey.After = step.After
		}
		forecast := v.forecast(pair)
		journey.Forecast = v.describe(row.Cluster, row.ETA, forecast)
		for _, place := range forecast.Places {
			journey.Places = append(journey.Places, api.Place{
				Name: v.name(place.Node), Held: place.Held, Sending: place.Sending, AsOf: optional(place.AsOf, !place.AsOf.IsZero()),
			})
		}
		journeys[i] = journey
	}
	return journeys, nil
}

// mostSearched bounds the audit entries read for one answer, so that a rare
// filter cannot hold up the replica.
const mostSearched = 1000

// Audit lists what operators did, newest first. Only an admin sees the entries
// that concern no app.
func (v View) Audit(app, by string, page api.Page) (api.AuditPage, error) {
	from, limit := bounds(page)
	found, searched := api.AuditPage{Entries: []api.AuditEntry{}}, 0
	for entry := range v.Ledger.Audit(app, from) {
		if searched++; searched > mostSearched || len(found.Entries) == limit {
			found.Next = entry.Number
			break
		}
		visible := v.caller.CheckAdmin() == nil ||
			(entry.App != "" && v.sees(entry.App, "") && !slices.ContainsFunc(entry.Clusters, func(c string) bool { return !v.sees(entry.App, c) }))
		if visible && (by == "" || entry.By == by) {
			entry.Time = entry.Time.UTC()
			found.Entries = append(found.Entries, entry)
		}
	}
	return found, nil
}

// SignOn is the settings of single sign-on, for an admin.
func (v View) SignOn() (api.SignOn, error) {
	if refusal := v.caller.CheckAdmin(); refusal != nil {
		return api.SignOn{}, refusal
	}
	return v.Ledger.SignOn(), nil
}

// Tokens lists the operators' tokens, for an admin.
func (v View) Tokens() ([]api.Token, error) {
	if refusal := v.caller.CheckAdmin(); refusal != nil {
		return nil, refusal
	}
	var tokens []api.Token
	for _, token := range v.Ledger.Tokens() {
		tokens = append(tokens, api.Token{
			Name: token.Name, Grants: token.Grants, Created: api.Unix(token.Created), Expires: optional(api.Unix(token.Expires), token.Expires != 0),
		})
	}
	return tokens, nil
}
