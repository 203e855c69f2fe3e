package sim

import (
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/wanted"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// An administrator runs `contacts wanted` every askGap. The provider's answer takes answerTime, or a quarter of a shorter notice.
const askGap, answerTime = 5 * time.Minute, 15 * time.Minute

// provider grants all that it is asked for in time, up to its terms' Most for each window of the scenario's plan.
type provider struct {
	run   *run
	terms wanted.Terms
	// granted is the scenario as the grants so far leave it.
	granted *scenario.Scenario
	asked   time.Duration
	// requests are the contacts of the latest file, and answers those that the ground has yet to save, in order.
	requests []contact.Contact
	answers  []answer
	count    int
}

type answer struct {
	due  time.Duration
	plan api.NewPlan
}

// attend is called between strides, when no site is playing and so the radio may be changed. A nil provider does nothing.
func (p *provider) attend() error {
	if p == nil {
		return nil
	}
	if err := p.grant(); err != nil {
		return err
	}
	now := p.run.now()
	answered, asks := len(p.answers) > 0 && p.answers[0].due <= now, now-p.asked >= askGap && !p.run.board.Settled()
	if !answered && !asks {
		return nil
	}
	n := p.run.anyReplica()
	if n != nil && answered {
		p.apply(n.ground, p.answers[0].plan)
	}
	if n != nil && asks {
		p.asked = now
		p.ask(n.ground)
	}
	return nil
}

func (p *provider) ask(g *ground.Ground) {
	query := api.WantedQuery{MostSeconds: int64(p.terms.Most.Seconds()), NoticeSeconds: int64(p.terms.Notice.Seconds())}
	question := func(view status.View) (api.WantedContacts, error) { return status.WantedContacts(view, query) }
	ground.Read(g, administrator, question, func(list api.WantedContacts, err error) {
		if err != nil || len(list.Requests) == 0 {
			return
		}
		p.run.world.Logger("lab").Info("asking for contact time", "file", list.Text)
		file, err := contact.ParseFor(p.run.scenario.Fleet.Nodes(), "wanted.csv", []byte(list.Text), scenario.Epoch)
		if err != nil {
			panic(fmt.Sprintf("the file of wanted contacts: %v", err))
		}
		p.requests = file.Schedule().Contacts
	})
}

// grant lengthens the radio's windows at once, so that no node counts on time which they lack.
func (p *provider) grant() (err error) {
	var events []record.Event
	var contacts []contact.Contact
	var links []contact.Link
	now := p.run.now()
	for _, c := range p.requests {
		first, _ := p.run.scenario.Plan.Next(c.From, c.To, c.Start)
		standing, planned := p.granted.Plan.Next(c.From, c.To, c.Start)
		c.End = slices.MinFunc([]time.Time{c.End, first.End.Add(p.terms.Most)}, time.Time.Compare)
		// The request was made during the last stride.
		inTime := standing.End.Sub(scenario.Epoch) >= max(now, p.asked+p.terms.Notice)
		if !planned || !standing.Start.Equal(c.Start) || !c.End.After(standing.End) || !inTime {
			continue
		}
		contacts, links = append(contacts, c), append(links, c.Link())
		events = append(events, record.Event{
			Kind: record.Granted, T: record.Seconds(now), From: uint64(c.From), To: uint64(c.To),
			Ends: standing.End.Sub(scenario.Epoch).Seconds(), Seconds: c.End.Sub(standing.End).Seconds(),
		})
	}
	p.requests = nil
	if len(events) == 0 {
		return nil
	}
	if p.granted, err = p.granted.WithGrants(events); err != nil {
		return err
	}
	p.run.radio.SetPlan(p.granted.Plan)
	p.run.radio.SetWeather(p.granted.Weather, links)
	for _, e := range events {
		p.run.witness(e)
	}
	p.count++
	file := append([]byte(contact.AddsMark+"\n"), contact.Schedule{Contacts: contacts}.Text(contact.Copy{})...)
	plan := api.NewPlan{Name: "granted.ionrc", File: file, Merge: true, RequestID: fmt.Sprint("grant-", p.count)}
	p.answers = append(p.answers, answer{p.asked + min(answerTime, p.terms.Notice/4), plan})
	return nil
}

// apply is tried again at each stride. A file whose contacts have all ended by then is refused, and given up.
func (p *provider) apply(g *ground.Ground, plan api.NewPlan) {
	g.ApplyPlan(administrator, plan, func(_ api.Amendment, err error) {
		p.run.world.Logger("lab").Info("applying a grant", "request", plan.RequestID, "error", err)
		if err == nil || api.KindOf(err) == api.Invalid {
			p.answers = slices.DeleteFunc(p.answers, func(a answer) bool { return a.plan.RequestID == plan.RequestID })
		}
	})
}
