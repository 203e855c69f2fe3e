package status

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/wanted"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
)

// mostHastened bounds the releases that one request lists, and mostNamed those that its row in a file names.
const mostHastened, mostNamed = 20, 3

// WantedContacts ranks requests for more contact time, counting only the releases that the caller may see.
func WantedContacts(v View, query api.WantedQuery) (api.WantedContacts, error) {
	site, known := v.Ledger.Fleet().Spec.Nodes()[query.Site]
	if query.Site != "" && (!known || !v.seesSite(query.Site)) {
		return api.WantedContacts{}, api.Errorf(api.NotFound, "there is no site named %q", query.Site)
	}
	if v.Network.Charter().Version < v.Ledger.Fleet().Charter.Version {
		return api.WantedContacts{}, errPlanBehind
	}
	terms := wanted.Terms{Most: cmp.Or(time.Duration(query.MostSeconds)*time.Second, wanted.Usual.Most), Notice: time.Duration(query.NoticeSeconds) * time.Second}
	gains := gainsOf(v, terms, site, query.App)
	for i, g := range gains {
		if known && g.Cluster != site {
			gains[i].Needs = slices.DeleteFunc(g.Needs, func(n wanted.Need) bool { return n.Contact.From != site && n.Contact.To != site })
		}
	}
	requests := wanted.Rank(gains)
	answer := api.WantedContacts{Requests: make([]api.ContactRequest, len(requests))}
	for i, r := range requests {
		answer.Requests[i] = contactRequest(v, r)
	}
	contacts := askedContacts(v.Network.Plan().Planned(), requests)
	if query.Format == "ion" {
		answer.Text = requestsAsION(answer.Requests, contacts)
	} else {
		answer.Text = requestsAsCSV(answer.Requests, contacts, v.name)
	}
	return answer, nil
}

func gainsOf(v View, terms wanted.Terms, site contact.Node, app string) []wanted.Gain {
	return slices.DeleteFunc(v.Gains(terms, site, app), func(g wanted.Gain) bool {
		return cmp.Or(app, g.App) != g.App || !v.sees(g.App, v.name(g.Cluster)) || !wouldBeginSooner(v, g)
	})
}

// missesWindow reports whether a step's bytes come so long after its intent that more contact time might help.
func missesWindow(v View, pair *ledger.Pair, step ledger.Step, forecast planner.Forecast) bool {
	intent, known := v.intentArrival(pair, step)
	return known && forecast.Bytes > 0 && (forecast.Arrives.IsZero() || forecast.Arrives.Sub(intent) >= wanted.LeastGain)
}

// wouldBeginSooner is false for a release that waits for its time, or for someone, even after the planned arrival.
func wouldBeginSooner(v View, g wanted.Gain) bool {
	pair := v.Ledger.Pair(v.name(g.Cluster), g.App)
	if pair == nil {
		return false
	}
	step := pair.Newest()
	waits := step.Paused || !api.Unix(step.NotBefore).Before(g.Arrives.Add(g.Sooner))
	return !waits || len(pair.Needed()) > 1
}

func contactRequest(v View, r wanted.Request) api.ContactRequest {
	c := r.Contact
	request := api.ContactRequest{
		From: v.name(c.From), To: v.name(c.To), Start: c.Start.UTC(), End: c.End.UTC(), Until: c.End.Add(r.Extra).UTC(),
		Priority: r.Priority.String(), SavesSeconds: int64(r.Saves.Seconds()), More: max(0, len(r.For)-mostHastened),
	}
	for _, g := range r.For[:len(r.For)-request.More] {
		request.For = append(request.For, api.Hastened{App: g.App, Cluster: v.name(g.Cluster), Arrives: api.Unix(g.Arrives.Unix()), SoonerSeconds: int64(g.Sooner.Seconds()), Tight: g.Tight})
	}
	return request
}

// askedContacts has each request's. Where two relays want both directions of one window, each is only in its own.
func askedContacts(plan *contact.Plan, requests []wanted.Request) [][]contact.Contact {
	type window struct {
		link  contact.Link
		start time.Time
	}
	own := map[window]bool{}
	for _, r := range requests {
		own[window{r.Contact.Link(), r.Contact.Start}] = true
	}
	contacts := make([][]contact.Contact, len(requests))
	for i, r := range requests {
		contacts[i] = r.Contacts(plan)
		if back := contacts[i][len(contacts[i])-1]; own[window{back.Link(), back.Start}] {
			contacts[i] = contacts[i][:1]
		}
	}
	return contacts
}

func hastenedText(r api.ContactRequest) string {
	var names []string
	for _, h := range r.For[:min(mostNamed, len(r.For))] {
		name := pairName(h.App, h.Cluster)
		if h.Tight {
			name += " (a tight fit)"
		}
		names = append(names, name)
	}
	if rest := len(r.For) + r.More - len(names); rest > 0 {
		names = append(names, fmt.Sprint(rest, " more"))
	}
	return strings.Join(names, " and ")
}

func requestsAsCSV(requests []api.ContactRequest, contacts [][]contact.Contact, name func(contact.Node) string) string {
	var text bytes.Buffer
	out := csv.NewWriter(&text)
	// The mark heads an empty column, as that of a copy does. A buffer cannot fail.
	_ = out.Write(append(contact.Columns(), "rank", "extra minutes", "priority", "minutes saved", "for", contact.AddsMark))
	for i, r := range requests {
		rank, extra := fmt.Sprint(i+1), fmt.Sprintf("%.4g", r.Until.Sub(r.End).Minutes())
		_ = out.Write(append(contacts[i][0].Cells(name), rank, extra, r.Priority, fmt.Sprint(r.SavesSeconds/60), hastenedText(r), ""))
		for _, back := range contacts[i][1:] {
			_ = out.Write(append(back.Cells(name), rank, "", "", "", "the way back", ""))
		}
	}
	out.Flush()
	return text.String()
}

func requestsAsION(requests []api.ContactRequest, contacts [][]contact.Contact) string {
	text := fmt.Appendln(nil, contact.AddsMark)
	for i, r := range requests {
		text = fmt.Appendf(text, "# %d. %s to %s: %.4g extra minutes save %d, for %s (%s)\n", i+1, r.From, r.To, r.Until.Sub(r.End).Minutes(), r.SavesSeconds/60, hastenedText(r), r.Priority)
		text = append(text, contact.Schedule{Contacts: contacts[i]}.Text(contact.Copy{})...)
	}
	return string(text)
}
