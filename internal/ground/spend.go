package ground

import (
	"lodestar/api"
	"lodestar/internal/ground/amend"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Spend makes an exception to a bearer's terms, which the charter carries to its two ends.
func (g *Ground) Spend(caller api.Caller, input api.Spending, done func(api.Amendment, error)) {
	var coming map[string]int64
	siteLinks := func(view status.View) ([]api.Link, error) {
		if err := caller.CheckAdmin(); err != nil {
			return nil, err
		}
		if input.App != "" && view.Ledger.App(input.App) == nil {
			return nil, api.Errorf(api.NotFound, "there is no app named %q; deploy it first, and it will wait", input.App)
		}
		coming = view.Ledger.Coming(input.Site)
		return view.Links(input.Site)
	}
	Read(g, caller, siteLinks, func(links []api.Link, err error) {
		if err != nil {
			done(api.Amendment{}, err)
			return
		}
		g.amend(caller, ledger.NewRequest(caller, input.RequestID, input), input.DryRun, done, func() drafter {
			now := g.config.Node.Now()
			return func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
				return amend.Spend(fleet, charter, input, links, coming, now)
			}
		})
	})
}
