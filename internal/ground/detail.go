package ground

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/archive"
	"lodestar/internal/ground/status"
	"lodestar/internal/logbook"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// detailKey keeps an operator's request from replacing the archive's own.
const detailKey = "detail"

// AskForDetail has some sites send each minute's samples of a time that has passed. The archives keep the request, and the ledger does not.
func AskForDetail(g *Ground, caller api.Caller, query api.LogbookQuery, done func(api.DetailAsked, error)) {
	Read(g, caller, func(view status.View) ([]archive.Question, error) { return view.Logbooks(query) }, func(questions []archive.Question, err error) {
		answer, request := api.DetailAsked{Sites: []string{}}, archive.Request{}
		for _, q := range questions {
			if !q.SeesAll {
				err = api.Errorf(api.Forbidden, "only a viewer of all apps on %s may ask it for samples", q.Known.Site)
			}
			answer.Sites, request.Sites, request.Span = append(answer.Sites, q.Known.Site), append(request.Sites, q.Site), logbook.Span{From: q.From, To: q.To}
		}
		if err != nil {
			done(answer, err)
			return
		}
		l := g.logbooks
		finish := func() { g.loop.Post(func() { done(answer, err) }) }
		l.annex.Loop.Post(func() {
			if l.archive == nil {
				err = api.Errorf(api.Unavailable, "ground replica %d cannot open its logbooks", g.number())
				finish()
				return
			}
			l.archive.Ask(request, finish)
		})
	})
}

// wantDetail is archive.Config.WantDetail.
func (l *logbooks) wantDetail(wanted map[contact.Node]logbook.Wanted) {
	l.g.loop.Post(func() {
		for _, site := range slices.Sorted(maps.Keys(wanted)) {
			l.g.config.Node.Post(message.KindPagesWanted, site, detailKey, wire.Encode(wanted[site]))
		}
	})
}
