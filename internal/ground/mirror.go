package ground

import (
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
)

// noteGap is how often a mirror that follows the ledger is audited, and noted as whole. Each
// changes the ledger, so doing it every time would have an idle ground copied without end.
const noteGap = time.Hour

// BeginMirror audits a caller's copying, and gives the ledger's version. CopyState may follow.
func (g *Ground) BeginMirror(caller api.Caller, done func(version string, err error)) {
	answer := func(err error) { done(g.group.Version().String(), err) }
	if audited, ever := g.mirrors[caller.Name]; ever && g.loop.Elapsed()-audited < noteGap {
		g.read(answer)
		return
	}
	g.operate(caller, ledger.Command{Backup: true}, func(_ uint64, err error) {
		if err == nil {
			g.mirrors[caller.Name] = g.loop.Elapsed()
		}
		answer(err)
	})
}

// BackedUp notes that a caller has a whole backup, if its token is for those.
func (g *Ground) BackedUp(caller api.Caller, done func(error)) {
	g.read(func(err error) {
		token := g.ledger.TokenNamed(caller.Name)
		if err != nil || token == nil || !token.Caller().BacksUp() || g.config.Node.Now().Sub(time.Unix(token.BackedUp, 0)).Abs() < noteGap {
			done(err)
			return
		}
		g.propose(ledger.Command{BackedUp: token.Name}, func(_ uint64, err error) { done(err) })
	})
}
