package agent

import (
	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

// A controller below its site's level has no record of any app but its upgrade. It would take
// each instance for a stray, so it hears of no other, and is obeyed in nothing else.

// isOlder reports whether a controller has greeted the agent as such a program.
func (a *Agent) isOlder(controller int) bool {
	return keeper.Hides(a.keeper, a.sessions[controller].program)
}

// shows reports whether a controller may hear of an app.
func (a *Agent) shows(controller int, app string) bool {
	return message.Public(app) || !a.isOlder(controller)
}

// isForUpgrade reports whether an older controller may send a message.
func isForUpgrade(m order.ToAgent) bool {
	switch {
	case m.Order != nil:
		return message.Public(m.Order.App)
	case m.Permit != nil:
		return message.Public(m.Permit.App)
	case m.Read != nil:
		return message.Public(m.Read.App)
	}
	return m.Hello != nil || m.Enlist || !m.Expect.IsZero() || message.Public(m.Next)
}
