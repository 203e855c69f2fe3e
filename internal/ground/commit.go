package ground

import (
	"errors"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/wire"
)

func (g *Ground) found(done func(error)) {
	founding := ledger.Founding{Fleet: g.config.Fleet, AdminToken: g.config.AdminToken, Charter: g.config.Node.Charter()}
	founding.Home, founding.Layouts = g.computers().Held(), g.config.Layouts
	g.propose(ledger.Command{Found: &founding}, func(_ uint64, err error) { done(err) })
}

// propose commits a command, and gives the number that it made or its refusal.
func (g *Ground) propose(command ledger.Command, done func(uint64, error)) {
	if refusal := g.ledger.Allows(command); refusal != nil {
		g.loop.Post(func() { done(0, refusal) })
		return
	}
	g.checkPeers(command, func(err error) {
		if err != nil {
			kind := api.Unavailable
			if errors.Is(err, level.ErrOlder) {
				kind = api.Conflict
			}
			done(0, api.Errorf(kind, "%s needs all of the ground's computers up and upgraded: %v", command.Needs().For, err))
			return
		}
		g.commit(command, done)
	})
}

// checkPeers fails unless every replica is known to read a command. A founding
// comes from the files that all three were installed with.
func (g *Ground) checkPeers(command ledger.Command, done func(error)) {
	format := command.Needs().Format
	if format <= g.ledger.Format() || command.Found != nil || g.config.CheckPeers == nil {
		done(nil)
		return
	}
	var err error
	g.loop.Go(func() { err = g.config.CheckPeers(format.Level()) }, func() { done(err) })
}

func (g *Ground) commit(command ledger.Command, done func(uint64, error)) {
	command.Time = g.config.Node.Now().Unix()
	data := command.Packed(g.ledger.Format()).Encode()
	if err := checkReadable(command, data); err != nil {
		g.loop.Post(func() { done(0, api.Errorf(api.Invalid, "the request cannot be stored: %v", err)) })
		return
	}
	g.decider.commit(data, command.Pressing, func(result ledger.Result, err error) {
		if err != nil {
			done(0, g.unavailable(err))
			return
		}
		g.flush()
		done(outcome(result))
	})
}

// checkReadable sees that every replica can read a command, at each start from now on. A report has just been read itself.
func checkReadable(command ledger.Command, data []byte) (err error) {
	if err = command.CheckSize(len(data)); err == nil && command.Report == nil {
		_, err = wire.Decode[ledger.Command](data)
	}
	return err
}

func outcome(result ledger.Result) (uint64, error) {
	if result.Refusal != nil {
		return 0, Audited{result.Refusal}
	}
	return result.Number, nil
}

// read calls done once this replica knows all that was saved before the call.
func (g *Ground) read(done func(error)) {
	barrier := g.group.Barrier
	if g.authenticated && g.Serving() {
		barrier = func(done func(error)) { g.loop.Post(func() { done(nil) }) }
	}
	barrier(func(err error) {
		switch {
		case err != nil:
			done(g.unavailable(err))
		case !g.opened():
			g.open(done)
		default:
			g.flush()
			done(nil)
		}
	})
}

// Authenticated starts an operation for a request whose token Authenticate has passed. That took
// up all that was saved before the request came, so the operation need not ask the group again.
func (g *Ground) Authenticated(start func()) {
	g.authenticated = true
	defer func() { g.authenticated = false }()
	start()
}

func (g *Ground) unavailable(err error) error {
	if errors.Is(err, replica.ErrTooLarge) {
		return api.Errorf(api.Invalid, "%v", err)
	}
	if state := g.group.Status(); state.Phase == replica.Waiting {
		return api.Errorf(api.Unavailable, "ground replica %d cannot trust its disk until it has heard from both the others; see `lodestar replicas`", g.number())
	}
	return api.Errorf(api.Unavailable, "ground replica %d: %v", g.number(), err)
}

// operate commits an operator's command that needs no preparing.
func (g *Ground) operate(caller api.Caller, command ledger.Command, done func(uint64, error)) {
	g.read(func(err error) {
		if err != nil {
			done(0, err)
			return
		}
		command.Caller = &caller
		g.propose(command, done)
	})
}

// redrafting repeats an attempt at a request for as long as changes of the fleet overtake it.
func redrafting[T any](request ledger.Request, done func(T, error), attempt func(ledger.Request, func(T, error))) {
	attempt(request, func(answer T, err error) {
		if ledger.Overtaken(err) {
			redrafting(request.Redrafted(), done, attempt)
			return
		}
		done(answer, err)
	})
}
