package ground

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/amend"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// ChangeKeys takes up what the root or a signer has stated. It needs an admin as well, since a statement is no secret.
func (g *Ground) ChangeKeys(caller api.Caller, input api.KeyChange, done func(api.Amendment, error)) {
	if input.Resume {
		g.resumeKeys(caller, input, done)
		return
	}
	asked := filing{g: g, caller: &caller, dryRun: input.DryRun}
	for _, encoded := range append([][]byte{input.Statement}, input.Further...) {
		statement, err := wire.Decode[signing.Statement](encoded)
		if err != nil {
			g.loop.Post(func() { done(api.Amendment{}, api.Errorf(api.Invalid, "the statement cannot be read: %v", err)) })
			return
		}
		asked.statements = append(asked.statements, statement)
	}
	request := ledger.NewRequest(caller, input.RequestID, input)
	if claim, _ := wire.Decode[signing.Claim](asked.statements[0].Claim); claim.ShutOut != nil && len(input.Further) == 0 {
		asked.shutOut(request, *claim.ShutOut, done)
	} else {
		redrafting(request, done, asked.attempt)
	}
}

// fileStatements commits those that the ground has heard or made itself, and passes over any that have no effect.
func fileStatements(g *Ground, statements []signing.Statement, done func(error)) {
	redrafting(ledger.Request{}, func(_ api.Amendment, err error) { done(err) }, filing{g: g, statements: statements}.attempt)
}

// filing takes some statements to the ledger. It rewrites the fleet only if the charter must pass them on.
type filing struct {
	g *Ground
	// caller is nil for the ground itself.
	caller     *api.Caller
	statements []signing.Statement
	dryRun     bool
}

func (f filing) attempt(request ledger.Request, done func(api.Amendment, error)) {
	g, caller, now := f.g, api.Administrator(spec.GroundName), f.g.config.Node.Now().Unix()
	if f.caller != nil {
		caller = *f.caller
	}
	Read(g, caller, func(view status.View) (amend.Filed, error) {
		if f.caller == nil {
			return amend.File(view.Ledger, g.config.Keys, f.statements, now), nil
		} else if refusal := caller.CheckAdmin(); refusal != nil {
			return amend.Filed{}, refusal
		}
		return amend.State(view.Ledger, g.config.Keys, f.statements, now)
	}, func(filed amend.Filed, err error) {
		if earlier, retry := g.ledger.Answered(request); retry {
			done(amended(earlier))
			return
		}
		if err == nil && f.caller != nil {
			err = f.checkSuspension()
		}
		switch {
		case err != nil:
			done(api.Amendment{}, err)
		case filed.Publishes():
			g.amendOnce(caller, request, f.dryRun, done, func() drafter {
				return func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
					return filed.On(fleet, charter), nil
				}
			})
		case f.dryRun || len(filed.Filing.Rolls) == 0:
			done(filed.Amendment, nil)
		default:
			filed.Filing.Summary, filed.Filing.Told = amend.Summary(filed.Changes), filed.Amendment
			g.propose(ledger.Command{Caller: f.caller, Request: request, Filing: filed.Filing}, func(_ uint64, err error) {
				filed.Applied = err == nil
				done(filed.Amendment, err)
			})
		}
	})
}

// amended is the answer to a repeated request.
func amended(earlier ledger.Result) (told api.Amendment, err error) {
	told.Changes = []string{}
	if _, err = outcome(earlier); err == nil && earlier.Amended != nil {
		told = *earlier.Amended
		told.Applied = true
	}
	return told, err
}

// checkSuspension refuses a signer whose revocation a restored ground may have lost.
func (f filing) checkSuspension() error {
	suspended := f.g.checkKeys()
	if suspended == nil {
		return nil
	}
	root := f.g.signingRules().Root
	if slices.ContainsFunc(f.statements, func(s signing.Statement) bool { return !s.IsBy(root) }) {
		return suspended
	}
	return nil
}

func (f filing) shutOut(request ledger.Request, site signing.ShutOut, done func(api.Amendment, error)) {
	f.g.amend(*f.caller, request, f.dryRun, done, func() drafter {
		now, facts, suspended := f.g.config.Node.Now(), f.g.facts(), f.checkSuspension()
		return func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
			if suspended != nil {
				return amend.Draft{}, suspended
			}
			return amend.ShutOut(fleet, charter, f.statements[0], site.Node, facts, now)
		}
	})
}
