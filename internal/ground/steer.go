package ground

import (
	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// Steer pauses, resumes or hastens a generation, or opens its next wave.
func (g *Ground) Steer(caller api.Caller, steering api.Steering, done func(api.Saved, error)) {
	if err := steering.Validate(); err != nil {
		g.loop.Post(func() { done(api.Saved{}, err) })
		return
	}
	request := ledger.NewRequest(caller, steering.RequestID, steering)
	g.read(func(err error) {
		if err != nil {
			done(api.Saved{}, err)
			return
		}
		command, refusal := g.ledger.Pin(caller, steering)
		if _, repeated := g.ledger.Answered(request); refusal != nil && !repeated {
			done(api.Saved{}, refusal)
			return
		}
		command.Request = request
		g.propose(command, g.saved(caller, steering.App, done))
	})
}

// proposeAfter commits some pauses and then the command that calls for them. They take
// no rights of its caller's, and one that is refused has only come too late.
func (g *Ground) proposeAfter(pauses []api.Steering, command ledger.Command, done func(uint64, error)) {
	if len(pauses) == 0 {
		g.propose(command, done)
		return
	}
	g.propose(ledger.Command{Caller: new(api.Administrator(command.Caller.Name)), Steer: &pauses[0]}, func(_ uint64, err error) {
		if api.KindOf(err) == api.Unavailable {
			done(0, err)
			return
		}
		g.proposeAfter(pauses[1:], command, done)
	})
}

// withdrawOverdue pauses the removals that 7496711 left staged although they had been replaced.
func (g *Ground) withdrawOverdue() {
	for _, pause := range g.ledger.Overdue() {
		g.propose(ledger.Command{Caller: new(api.Administrator(spec.GroundName)), Steer: &pause}, func(uint64, error) {})
	}
}

// Ask saves a one-off request.
func (g *Ground) Ask(caller api.Caller, oneOff api.OneOff, done func(api.Request, error)) {
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, oneOff.RequestID, oneOff), Ask: &oneOff}, func(id uint64, err error) {
		if err != nil {
			done(api.Request{}, err)
			return
		}
		done(g.view.For(caller).Request(id), nil)
	})
}
