package ground

import (
	"lodestar/api"
	"lodestar/internal/ground/ledger"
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
