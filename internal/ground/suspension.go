package ground

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/spec"
)

// A restored ground may have lost the revocation of a site or a signer. So it seals no secret, and takes no
// build on a signature but the root's, until every site has said what it knows, or an admin has answered for them.

// witnessesWithin is the wall time in which sites that are in contact will have answered.
const witnessesWithin = 15 * time.Second

const resumeText = "to go on sooner, repeat with authority.key any revocation that came after the backup, and run `lodestar keys resume`; then repeat this under a new request id"

// checkKeys refuses what relies on a key that may have been revoked.
func (g *Ground) checkKeys() *api.Error {
	if !g.ledger.Suspension().Holds() {
		return nil
	}
	kind := api.Conflict
	if g.justSuspended() {
		kind = api.Unavailable
	}
	return api.Errorf(kind, "secrets and signers are suspended until every site has told the restored ground what was revoked; "+resumeText)
}

func (g *Ground) justSuspended() bool {
	since := g.ledger.Suspension().Since
	return since == 0 || g.config.Node.Now().Sub(time.Unix(since, 0)).Abs() < loop.Wall(g.loop, witnessesWithin)
}

// checkClock refuses a generation whose number may be below one that a lost vouching gave out. Any cluster's report tells.
func (g *Ground) checkClock() *api.Error {
	suspension, heard := g.ledger.Suspension(), func(site *ledger.Site) bool { return !site.RelayOrGround && site.Moment != nil }
	doubted := suspension.Holds() && suspension.Backdated && suspension.Epoch == g.ledger.Reformed()
	if !doubted || g.ledger.Passing() == 0 && slices.ContainsFunc(g.ledger.Sites(), heard) {
		return nil
	}
	return api.Errorf(api.Conflict, "the ground was restored under a clock that was behind its backup's, so this might get too low a number, and never run; "+
		"wait for a cluster's report, or if nobody has vouched since that backup, run `lodestar keys resume`")
}

// reviewSuspension has the leader record a suspension, question the sites, and end it once all have answered.
func (g *Ground) reviewSuspension() {
	suspension, fleet, node := g.ledger.Suspension(), g.ledger.Fleet(), g.config.Node
	g.loop.Post(g.inbox.reconsider)
	if !suspension.Holds() {
		node.AskForRevocations(0)
		return
	}
	node.AskForRevocations(suspension.Epoch)
	// What they gave back must be in the ledger first, since the other replicas may not have heard it.
	answered := node.HasAllRevocations() && fleet.Charter.Revoked().Covers(node.Revoked())
	// Its end lets deploys through, so it also waits for the reports, which may come after the answers.
	silent := func(site *ledger.Site) bool { return g.ledger.MayLack(site) && site.Recovering == nil }
	if ends := answered && !slices.ContainsFunc(g.ledger.Sites(), silent); ends || suspension.Since == 0 {
		g.saveSuspension(api.Administrator(spec.GroundName), ledger.Request{}, ends, func(_ api.Amendment, err error) {
			if err != nil {
				g.loop.After(loop.Wall(g.loop, retryAfter), g.recallRevocations)
			}
		})
	}
}

// resumeKeys ends a suspension on an admin's word.
func (g *Ground) resumeKeys(caller api.Caller, input api.KeyChange, done func(api.Amendment, error)) {
	if len(input.Statement) > 0 || input.DryRun {
		g.loop.Post(func() {
			done(api.Amendment{}, api.Errorf(api.Invalid, "a resumption takes no statement, and has no dry run"))
		})
		return
	}
	redrafting(ledger.NewRequest(caller, input.RequestID, input), done, func(request ledger.Request, done func(api.Amendment, error)) {
		g.saveSuspension(caller, request, true, done)
	})
}

func (g *Ground) saveSuspension(caller api.Caller, request ledger.Request, ends bool, done func(api.Amendment, error)) {
	g.read(func(err error) {
		if refusal := caller.CheckAdmin(); err == nil && refusal != nil {
			err = refusal
		}
		fleet, next, told := g.ledger.Fleet(), g.ledger.Suspension(), api.Amendment{Changes: []string{}, Warnings: []string{}}
		switch {
		case err != nil, !next.Holds(), !ends && next.Since != 0:
			done(told, err)
			return
		case ends:
			next.Ended, told.Changes = true, []string{"resume secrets and signers"}
		default:
			next.Since, told.Changes = g.config.Node.Now().Unix(), []string{"suspend secrets and signers, since revocations may have been lost"}
			next.Backdated = g.ledger.IsAhead(next.Since)
		}
		amendment := ledger.Amendment{Revision: fleet.Revision, Fleet: fleet.Spec, Remarks: fleet.Remarks, Summary: told.Changes[0], Told: told}
		amendment.Suspension = next
		g.propose(ledger.Command{Caller: &caller, Request: request, Amend: &amendment}, func(_ uint64, err error) {
			told.Applied = err == nil
			done(told, err)
		})
	})
}
