package ground

import (
	"bytes"
	"cmp"
	"strings"

	"lodestar/internal/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/amend"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/message"
	"lodestar/internal/spec"
	"lodestar/internal/wire"
)

// ApplyPlan replaces the contact plan, and sends it to every node.
func (g *Ground) ApplyPlan(caller api.Caller, wish api.NewPlan, done func(api.Amendment, error)) {
	now := g.config.Node.Now()
	g.amend(caller, ledger.NewRequest(caller, wish.RequestID, wish), wish.DryRun, done, func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
		plan, err := contact.Parse(wish.Name, wish.File, cmp.Or(wish.Epoch, now))
		if err != nil {
			return amend.Draft{}, api.Errorf(api.Invalid, "%v", err)
		}
		return amend.Plan(fleet, charter, plan, now)
	})
}

// ApplyFleet replaces the sites, their keys, quotas and labels.
func (g *Ground) ApplyFleet(caller api.Caller, wish api.NewFleet, done func(api.Amendment, error)) {
	now := g.config.Node.Now()
	g.amend(caller, ledger.NewRequest(caller, wish.RequestID, wish), wish.DryRun, done, func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
		members, err := wire.Decode[[]message.Member](wish.Members)
		if err != nil {
			return amend.Draft{}, api.Errorf(api.Invalid, "the fleet's keys cannot be read: %v", err)
		}
		if !g.config.Keys.Holds(message.Charter{Members: members}.Ground().Keys) {
			return amend.Draft{}, api.Errorf(api.Conflict,
				"ground replica %d lacks the ground's key in this charter; install what init wrote on all three replicas and restart them first", g.config.Index)
		}
		return amend.Fleet(fleet, charter, wish.Fleet, members, now)
	})
}

// amend commits what draft, which runs off the loop, makes of the present fleet.
func (g *Ground) amend(caller api.Caller, request ledger.Request, dryRun bool, done func(api.Amendment, error), draft func(spec.Fleet, message.Charter) (amend.Draft, error)) {
	g.read(func(err error) {
		if refusal := caller.CheckAdmin(); err == nil && refusal != nil {
			err = refusal
		}
		if err != nil {
			done(api.Amendment{}, err)
			return
		}
		fleet, adopted := g.ledger.Fleet(), g.config.Node.Charter()
		present := fleet.Charter
		// After a restore, nodes may hold charters that the ledger has forgotten.
		version := max(present.Version, adopted.Version, g.ledger.Reformed()) + 1
		var next amend.Draft
		g.loop.Go(func() { next, err = draft(fleet.Spec, present) }, func() {
			if earlier, retry := g.ledger.Answered(request); retry {
				if earlier.Amended != nil {
					next.Amendment = *earlier.Amended
				}
				_, err = outcome(earlier)
				next.Applied, dryRun = err == nil, true
			}
			if err != nil || dryRun || len(next.Changes) == 0 {
				done(next.Amendment, err)
				return
			}
			amendment := ledger.Amendment{Revision: fleet.Revision, Fleet: next.Fleet, Summary: summary(next.Changes), Told: next.Amendment}
			if !bytes.Equal(wire.Encode(next.Charter), wire.Encode(present)) {
				next.Charter.Version, amendment.Charter = version, &next.Charter
			}
			g.propose(ledger.Command{Caller: &caller, Request: request, Amend: &amendment}, func(_ uint64, err error) {
				next.Applied = err == nil
				done(next.Amendment, err)
			})
		})
	})
}

func summary(changes []string) string {
	const most = 20
	if len(changes) > most {
		changes = append(changes[:most:most], "...")
	}
	return strings.Join(changes, "; ")
}
