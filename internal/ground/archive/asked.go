package archive

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/wire"
)

// A request for detail may wait days for a contact. So every replica stores it, and each new leader repeats it.

const (
	askedPrefix = "asked/"
	// askedMark begins a Request between replicas. No CBOR, and so no message of a shelf's, begins so.
	askedMark = 0xff
	// A request is repeated for askedFor. The oldest go sooner if there are over mostAsked, or they name over mostAskedSites.
	askedFor                  = 30 * 24 * time.Hour
	mostAsked, mostAskedSites = 4096, 200_000
)

// Request asks some sites for each minute's samples.
type Request struct {
	Sites []contact.Node `cbor:"1,keyasint"`
	Span  logbook.Span   `cbor:"2,keyasint"`
	// Made is in Unix seconds.
	Made int64 `cbor:"3,keyasint,omitempty"`
}

func (r Request) key() string { return askedPrefix + digest.Of(wire.Encode(r)).String() }

func (r Request) message() []byte { return append([]byte{askedMark}, wire.Encode(r)...) }

// asker is what an archive knows of operators' requests.
type asker struct {
	// requests are oldest first.
	requests []Request
	asks     bool
}

func (a *Archive) recallRequests() {
	a.config.KV.Scan(askedPrefix, func(_ string, data []byte) bool {
		if request, err := wire.Decode[Request](data); err == nil {
			a.requests = append(a.requests, request)
		}
		return true
	})
	a.trimRequests()
}

// Ask stores an operator's request, and gives it to the other replicas. It calls done once it is durable here.
func (a *Archive) Ask(request Request, done func()) {
	request.Made = a.config.Loop.Now().Unix()
	a.keepRequest(request)
	for index := range lan.Replicas {
		if index != a.config.Index {
			a.config.Send(lan.Replica(index), request.message())
		}
	}
	a.config.KV.Sync(done)
}

// SetAsking is for the start and the end of each time as the leader, since the end withdraws all that the node has posted.
func (a *Archive) SetAsking(asks bool) {
	a.asks = asks
	a.trimRequests()
	a.post(a.requests...)
}

// Up implements lan.Handler. The other replica may have missed any request.
func (a *Archive) Up(peer lan.Peer) {
	a.Shelf.Up(peer)
	for _, request := range a.requests {
		a.config.Send(peer, request.message())
	}
}

// Receive implements lan.Handler.
func (a *Archive) Receive(peer lan.Peer, data []byte) {
	if len(data) == 0 || data[0] != askedMark {
		a.Shelf.Receive(peer, data)
	} else if request, err := wire.Decode[Request](data[1:]); err == nil {
		request.Made = cmp.Or(request.Made, a.config.Loop.Now().Unix()) // release 4.0 gives none
		a.keepRequest(request)
		a.config.KV.Sync(func() {})
	}
}

func (a *Archive) keepRequest(request Request) {
	if _, known := a.config.KV.Get(request.key()); known {
		return
	}
	var batch disk.Batch
	batch.Set(request.key(), wire.Encode(request))
	a.config.KV.Write(&batch)
	a.requests = append(a.requests, request)
	a.trimRequests()
	a.post(request)
}

func (a *Archive) trimRequests() {
	slices.SortStableFunc(a.requests, func(x, y Request) int { return cmp.Compare(x.Made, y.Made) })
	var batch disk.Batch
	sites, oldest := 0, a.config.Loop.Now().Add(-askedFor).Unix()
	for _, request := range a.requests {
		sites += len(request.Sites)
	}
	for ; len(a.requests) > 0 && (a.requests[0].Made < oldest || len(a.requests) > mostAsked || sites > mostAskedSites); a.requests = a.requests[1:] {
		sites -= len(a.requests[0].Sites)
		batch.Delete(a.requests[0].key())
	}
	if len(batch.Changes) > 0 {
		a.config.KV.Write(&batch)
	}
}

// post asks the sites of some requests. What a site is sent replaces the notice before, which may still
// wait for a contact, and so it repeats that site's earlier spans. A site sends nothing twice for them.
func (a *Archive) post(requests ...Request) {
	if !a.asks || len(requests) == 0 {
		return
	}
	wanted := map[contact.Node]logbook.Wanted{}
	for _, request := range requests {
		for _, site := range request.Sites {
			wanted[site] = logbook.Wanted{}
		}
	}
	for _, request := range a.requests {
		for _, site := range request.Sites {
			last, isAsked := wanted[site]
			if last.Detail.To != 0 {
				last.Earlier = append(last.Earlier[max(0, len(last.Earlier)+1-logbook.MostEarlier):], last.Detail)
			}
			if isAsked {
				wanted[site] = logbook.Wanted{Detail: request.Span, Earlier: last.Earlier}
			}
		}
	}
	maps.DeleteFunc(wanted, func(_ contact.Node, w logbook.Wanted) bool { return w.Detail.To == 0 })
	a.config.WantDetail(wanted)
}
