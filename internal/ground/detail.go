package ground

import (
	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/archive"
	"lodestar/internal/ground/status"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// detailKey keeps an operator's request from replacing the archive's own.
const detailKey = "detail"

// detailMark begins a request that a replica passes to the leader, on the archives' channel. No CBOR begins so.
const detailMark = 0xff

// detailWanted asks some sites for each minute's samples.
type detailWanted struct {
	Sites []contact.Node `cbor:"1,keyasint"`
	Span  logbook.Span   `cbor:"2,keyasint"`
}

// AskForDetail has some sites send each minute's samples of a time that has passed. It changes nothing, and
// so is not saved: a request that is lost with a leader must be made again.
func AskForDetail(g *Ground, caller api.Caller, query api.LogbookQuery, done func(api.DetailAsked, error)) {
	Read(g, caller, func(view status.View) ([]archive.Question, error) { return view.Logbooks(query) }, func(questions []archive.Question, err error) {
		answer, wanted := api.DetailAsked{Sites: []string{}}, detailWanted{}
		for _, q := range questions {
			if !q.SeesAll {
				err = api.Errorf(api.Forbidden, "only a viewer of all apps on %s may ask it for samples", q.Known.Site)
			}
			answer.Sites, wanted.Sites, wanted.Span = append(answer.Sites, q.Known.Site), append(wanted.Sites, q.Site), logbook.Span{From: q.From, To: q.To}
		}
		switch leader := g.group.Status().Leader; {
		case err != nil:
		case g.leading != (message.Stamp{}):
			g.logbooks.ask(wanted)
		case leader == replica.NoLeader || g.group.Status().Leading:
			err = api.Errorf(api.Unavailable, "the ground has no leader just now")
		default:
			g.config.Net.Send(lan.Replica(leader), lan.Logbook, append([]byte{detailMark}, wire.Encode(wanted)...))
		}
		done(answer, err)
	})
}

func (l *logbooks) ask(wanted detailWanted) {
	for _, site := range wanted.Sites {
		l.g.config.Node.Post(message.KindPagesWanted, site, detailKey, wire.Encode(l.asked.Add(site, wanted.Span)))
	}
}

// takeAsk reports whether another replica's message is a request for detail.
func (l *logbooks) takeAsk(data []byte) bool {
	if len(data) == 0 || data[0] != detailMark {
		return false
	}
	if wanted, err := wire.Decode[detailWanted](data[1:]); err == nil {
		l.ask(wanted)
	}
	return true
}
