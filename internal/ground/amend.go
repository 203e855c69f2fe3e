package ground

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/amend"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// govern gives the node the ledger's charter. After a vouching, the one that the ledger
// was founded on may be older than this replica's files, and trust a replaced key.
func (g *Ground) govern() {
	if fleet := g.ledger.Fleet(); fleet != nil && fleet != g.governed && (fleet.Chartered || g.ledger.Reformed() == 0) {
		g.governed = fleet
		if fleet.Charter.Version <= g.ledger.Reformed() || !g.behind() {
			g.config.Node.Govern(fleet.Charter)
		}
	}
	if fleet := g.ledger.Fleet(); fleet != nil {
		g.planner.SetBuilders(fleet.Spec.BuilderAddresses())
	}
}

// ApplyPlan changes the contact plan. Each site is then sent what has changed of its share.
func (g *Ground) ApplyPlan(caller api.Caller, input api.NewPlan, done func(api.Amendment, error)) {
	var request ledger.Request
	// Hashing a long file would hold up the loop.
	g.loop.Go(func() { request = ledger.NewRequest(caller, input.RequestID, input) }, func() {
		Read(g, caller, status.View.Awaited, func(awaited map[string]ledger.Awaited, err error) {
			if err != nil {
				done(api.Amendment{}, err)
				return
			}
			g.applyPlan(caller, request, input, awaited, done)
		})
	})
}

func (g *Ground) applyPlan(caller api.Caller, request ledger.Request, input api.NewPlan, awaited map[string]ledger.Awaited, done func(api.Amendment, error)) {
	g.amend(caller, request, input.DryRun, done, func() drafter {
		fleet, now := g.ledger.Fleet(), g.config.Node.Now()
		last := cmp.Or(fleet.PlanEpoch, fleet.Spec.Epoch, g.config.Fleet.Epoch, now)
		adopted, inForce, recovered := g.config.Node.Charter(), g.config.Node.Plan().Planned(), g.config.Node.Recovered()
		var behind []contact.Node
		for _, lag := range g.config.Node.Behind() {
			if lag.Plan {
				behind = append(behind, lag.Node)
			}
		}
		return func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
			var err error
			old := inForce
			if recovered && charter.PlanAsOf() == adopted.PlanAsOf() {
				charter.Plan = contact.Inherit(inForce.Encode(), charter.PlanAsOf())
			} else if !bytes.Equal(charter.Plan, adopted.Plan) {
				if old, err = contact.Decode(charter.Plan); err != nil {
					return amend.Draft{}, err
				}
			}
			plan, epoch, err := amend.ReadPlan(input, fleet, old, last)
			if err != nil {
				return amend.Draft{}, err
			}
			draft, err := amend.Plan(fleet, charter, old, plan, input.Merge, now, behind...)
			draft.Epoch, draft.Awaited = epoch, awaited
			return draft, err
		}
	})
}

// ApplyFleet replaces the sites, their keys, quotas and labels.
func (g *Ground) ApplyFleet(caller api.Caller, input api.NewFleet, done func(api.Amendment, error)) {
	g.amend(caller, ledger.NewRequest(caller, input.RequestID, input), input.DryRun, done, func() drafter {
		now, facts, rival, unconfirmed := g.config.Node.Now(), g.facts(), g.rival(), g.unconfirmed()
		checkReplicas := g.keyCheck()
		return func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
			members, err := wire.Decode[[]message.Member](input.Members)
			switch {
			case err != nil:
				return amend.Draft{}, api.Errorf(api.Invalid, "the fleet's keys cannot be read: %v", err)
			case rival != "" && !input.MoveGround:
				return amend.Draft{}, api.Errorf(api.Conflict, "%s", rival)
			case !input.KeepKeys && !g.config.Keys.Holds(message.Charter{Members: members}.Ground().Keys):
				return amend.Draft{}, api.Errorf(api.Conflict,
					"ground replica %d lacks the ground's key in this charter; install what init wrote on all three replicas and restart them first", g.number())
			}
			draft, err := amend.Fleet(fleet, charter, input, members, facts, now)
			if own := draft.Charter.Ground(); err == nil && own.Keys.Version > charter.Ground().Keys.Version && !slices.Contains(input.RevokeKey, own.Name) {
				err = checkReplicas(own.Keys.Version)
			}
			if err == nil && rival != "" {
				draft.Changes = append(draft.Changes, "this ground takes the fleet over")
				draft.Warnings = append(draft.Warnings, "the ground that was backed up must never run again")
			} else if err == nil && unconfirmed {
				draft.Changes = append(draft.Changes, "confirm the fleet after a vouching")
			}
			return draft, err
		}
	})
}

// keyCheck returns a check, for use off the loop, that every replica holds a version of the ground's key.
func (g *Ground) keyCheck() func(version uint32) error {
	var held [lan.Replicas]uint32
	var heard [lan.Replicas]bool
	computers := g.computers()
	for index := range lan.Replicas {
		held[index], heard[index] = g.group.KeysOf(index)
	}
	return func(version uint32) error {
		const orRevoke = ", or give --revoke-key " + spec.GroundName + " if the old key is stolen"
		for index := range lan.Replicas {
			if !heard[index] { // it may only be restarting with the key
				return api.Errorf(api.Unavailable, "ground replica %d is out of reach, and may lack key version %d; start it"+orRevoke, computers.Holder(index), version)
			} else if held[index] <= version {
				return api.Errorf(api.Conflict, "ground replica %d lacks key version %d; install what init wrote on all three replicas and restart them first"+orRevoke, computers.Holder(index), version)
			}
		}
		return nil
	}
}

func (g *Ground) facts() amend.Facts {
	facts := amend.Facts{Keys: map[string]uint32{}, Machines: map[string]int{}, Vouched: g.ledger.Reformed() != 0, Rollouts: map[string][]string{}}
	computers := g.computers()
	facts.HasStandby, facts.Edits = computers.HasStandby(), g.ledger.Fleet().Edits
	facts.Locate = func(charter message.Charter) []string { return listed(computers, charter) }
	if g.unconfirmed() {
		facts.Installed = keyVersions(g.config.Fleet)
	}
	facts.Layouts = g.ledger.Fleet().Layouts
	facts.Root, facts.Former, facts.Ways = g.config.Keys, g.ledger.Fleet().Former, g.config.Node.Ways().Of
	facts.Restored, facts.Uncounted = g.ledger.Suspension().Epoch > g.ledger.Fleet().AppliedIn, g.ledger.Fleet().Uncounted
	for _, site := range g.ledger.Sites() {
		if site.Moment != nil {
			facts.Machines[site.Name] = site.Report.Machines
		}
		if report, heard := site.Latest(); heard != nil {
			facts.Keys[site.Name] = report.Keys
		}
		for _, rollout := range g.ledger.WaitingOn(site.Name) {
			facts.Rollouts[site.Name] = append(facts.Rollouts[site.Name], fmt.Sprintf("generation %d of %s", rollout.Generation, rollout.App))
		}
	}
	for _, use := range g.config.Node.Relays() {
		if report, err := wire.Decode[message.Report](use.Status); err == nil { // it may have sent none yet
			facts.Keys[g.ledger.Fleet().Name(use.Node)] = report.Keys
		}
	}
	return facts
}

// drafter runs off the loop.
type drafter func(spec.Fleet, message.Charter) (amend.Draft, error)

// amend commits what a drafter makes of the present fleet. prepare reads a current ledger.
func (g *Ground) amend(caller api.Caller, request ledger.Request, dryRun bool, done func(api.Amendment, error), prepare func() drafter) {
	redrafting(request, done, func(request ledger.Request, done func(api.Amendment, error)) {
		g.amendOnce(caller, request, dryRun, done, prepare)
	})
}

func (g *Ground) amendOnce(caller api.Caller, request ledger.Request, dryRun bool, done func(api.Amendment, error), prepare func() drafter) {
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
		passing := g.ledger.Passing()
		reformed := max(g.ledger.Reformed(), passing)
		version := max(present.Version, adopted.Version, reformed) + 1
		var next amend.Draft
		draft, notice := prepare(), g.notice()
		// The newest directory may need a level that the backup lacks. govern keeps such a charter from the sites.
		mayRaise := g.behind() && g.rival() == ""
		g.loop.Go(func() {
			if present.Version < max(reformed, adopted.Version) {
				present.Plan = present.InheritedPlan()
			}
			present = present.WithNewerPlan(adopted)
			next, err = draft(fleet.Spec, present)
		}, func() {
			if mends := next.Whole || next.Recalled || next.Raises && mayRaise; err == nil && !mends && notice != "" {
				err = api.Errorf(api.Conflict, "%s", notice)
			}
			if earlier, retry := g.ledger.Answered(request); retry {
				if earlier.Amended != nil {
					next.Amendment = *earlier.Amended
				}
				_, err = outcome(earlier)
				next.Applied, dryRun = err == nil, true
			} else if g.ledger.ChangedNothing(request) && (err != nil || len(next.Changes) > 0) {
				next.Amendment, err, dryRun = api.Amendment{Changes: []string{}}, nil, true
			}
			switch {
			case err != nil || dryRun:
				done(next.Amendment, err)
				return
			case len(next.Changes) == 0:
				g.keepUnchanged(caller, request, func(err error) { done(next.Amendment, err) })
				return
			}
			amendment := ledger.Amendment{Revision: fleet.Revision, Fleet: next.Fleet, Summary: amend.Summary(next.Changes), Told: next.Amendment, Remarks: fleet.Remarks}
			if next.Former != nil {
				amendment.Former = next.Former
			}
			if next.Uncounted != nil {
				amendment.Uncounted = next.Uncounted
			}
			if next.Edits != nil {
				amendment.Edits = *next.Edits
			}
			if next.Layouts != nil {
				amendment.Layouts = next.Layouts
			}
			amendment.Filing = next.Filing
			amendment.PlanEpoch = cmp.Or(next.Epoch, fleet.PlanEpoch, fleet.Spec.Epoch)
			if next.Whole {
				amendment.Home, amendment.AppliedIn, amendment.Epoch = g.computers().Held(), reformed, passing
			}
			// The nodes may have ignored the charter that this ground last gave.
			if passing != 0 || !bytes.Equal(wire.Encode(next.Charter), wire.Encode(present)) {
				next.Charter.Version, amendment.Charter = version, &next.Charter
			}
			amendment.Listed = fleet.ListedAfter(next.Charter)
			if next.Awaited != nil {
				amendment.Awaited = next.Awaited
			}
			g.propose(ledger.Command{Caller: &caller, Request: request, Amend: &amendment}, func(_ uint64, err error) {
				// Another attempt at this request may have reached the log first.
				if saved, _ := g.ledger.Answered(request); saved.Amended != nil {
					next.Amendment = *saved.Amended
				}
				next.Applied = err == nil
				done(next.Amendment, err)
			})
		})
	})
}

// keepUnchanged records that a request found nothing to change, so that its repeat undoes no later change.
func (g *Ground) keepUnchanged(caller api.Caller, request ledger.Request, done func(error)) {
	if request.Key.IsZero() {
		done(nil)
		return
	}
	g.propose(ledger.Unchanged(caller, request), func(_ uint64, err error) {
		if ledger.Overtaken(err) {
			err = nil
		}
		done(err)
	})
}

// RaiseLevels has some sites sent the newest formats from now on.
func (g *Ground) RaiseLevels(caller api.Caller, input api.Raise, done func(api.Amendment, error)) {
	Read(g, caller, status.View.Levels, func(levels []api.SiteLevel, err error) {
		if err != nil {
			done(api.Amendment{}, err)
			return
		}
		g.amend(caller, ledger.NewRequest(caller, input.RequestID, input), input.DryRun, done, func() drafter {
			return func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
				return amend.Raise(fleet, charter, input, levels)
			}
		})
	})
}

// Behind lists the sites that have yet to confirm the newest change to their share of the plan or the fleet.
func (g *Ground) Behind(caller api.Caller, done func([]api.Lag, error)) {
	g.read(func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		fleet, node := g.ledger.Fleet(), g.config.Node
		if node.Charter().Version < fleet.Charter.Version {
			done(nil, api.Errorf(api.Unavailable, "the newest contact plan has not reached this replica"))
			return
		}
		lags, routes := []api.Lag{}, node.RoutesFromHere()
		for _, lag := range node.Behind() {
			name := fleet.Name(lag.Node)
			if name == "" || !fleet.IsRelayOrGround(name) && !caller.May(api.Viewer, "", name) {
				continue
			}
			row := api.Lag{Site: name, Plan: lag.Plan, Fleet: lag.Members}
			if !lag.Heard.IsZero() {
				row.Heard = new(lag.Heard.UTC())
			}
			if arrives, planned := routes.Arrival(lag.Node); planned {
				row.Next = new(arrives.UTC())
			}
			lags = append(lags, row)
		}
		done(lags, nil)
	})
}
