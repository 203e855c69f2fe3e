package sim

import (
	"encoding/json"
	"fmt"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/scenario"
)

// Replan is a contact plan that an administrator applies. The radio keeps to
// the scenario's, so this one should be a part of that.
type Replan struct {
	At   time.Duration
	Plan *contact.Plan
}

type encodedReplan struct {
	At   time.Duration
	Plan []byte
}

// MarshalJSON gives the plan in its wire form.
func (r Replan) MarshalJSON() ([]byte, error) {
	return json.Marshal(encodedReplan{r.At, r.Plan.Encode()})
}

// UnmarshalJSON reads what MarshalJSON writes.
func (r *Replan) UnmarshalJSON(data []byte) (err error) {
	var encoded encodedReplan
	if err = json.Unmarshal(data, &encoded); err == nil {
		r.At = encoded.At
		r.Plan, err = contact.Decode(encoded.Plan)
	}
	return err
}

func (o Options) installedPlan(s *scenario.Scenario) *contact.Plan {
	if len(o.Plans) == 0 {
		return s.Plan
	}
	return o.Plans[0].Plan
}

// replanner is the administrator who wants the ground to have a plan.
type replanner struct {
	wanted   *contact.Plan
	last     *contact.Plan
	requests int
	unsaved  bool
}

func (r *run) replan(plans []Replan) {
	for _, next := range plans[min(1, len(plans)):] {
		r.plans.last = next.Plan
		r.world.At(next.At, func() { r.applyPlan(next.Plan) })
	}
}

// applyPlan retries until the plan is answered, or a later one is wanted.
func (r *run) applyPlan(plan *contact.Plan) {
	p := &r.plans
	p.wanted, p.unsaved = plan, true
	p.requests++
	request := p.requests
	input := api.NewPlan{Name: "plan.ionrc", File: ionText(plan), Epoch: scenario.Epoch, RequestID: fmt.Sprint("plan-", request)}
	if request%2 == 0 {
		input.Name, input.File = "plan.csv", plan.Schedule().CSV(func(node contact.Node) string {
			member, _ := r.charter.Member(node)
			return member.Name
		}, contact.Copy{})
	}
	var attempt func()
	attempt = func() {
		if !p.unsaved || p.requests != request {
			return
		}
		r.world.After(stride, attempt)
		if n := r.anyReplica(); n != nil {
			n.ground.ApplyPlan(administrator, input, func(_ api.Amendment, err error) {
				r.world.Logger("lab").Info("applying a plan", "request", request, "error", err)
				// One that has no contact left is refused, and the next takes its place.
				// None follows the last, which a ground whose clock runs ahead refuses too.
				if p.requests == request && (err == nil || api.KindOf(err) == api.Invalid && plan != p.last) {
					p.unsaved = false
				}
			})
		}
	}
	attempt()
}

func ionText(plan *contact.Plan) (text []byte) {
	for _, c := range plan.Schedule().Contacts {
		where := fmt.Sprintf("+%.0f +%.0f %d %d", c.Start.Sub(scenario.Epoch).Seconds(), c.End.Sub(scenario.Epoch).Seconds(), c.From, c.To)
		text = fmt.Appendf(text, "a contact %s %d\na range %s %.0f\n", where, c.Rate, where, c.Delay.Seconds())
	}
	return text
}
