package node

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground/front"
	"lodestar/internal/ground/server"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/seating"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
	"lodestar/internal/runtime/upgrade"
)

const (
	// A ground's depot asks last those that may have held a place, as a controller's asks its machines.
	// They are the standby and seating.Seating.Former.
	formerHolders = 2
	// These are wall time.
	askPatience, evictionPoll = 5 * time.Second, 3 * time.Second
)

// openGround is openReplica for one of the ground's computers. Its LAN names the replicas by place.
func (p *process) openGround(ctx context.Context) (config.CharterFile, custody.Config, *seating.Member, error) {
	sessions, leave := context.WithCancel(ctx)
	p.closeLater(closerFunc(func() error { leave(); return nil }))
	installed, parts, err := p.openReplica(sessions)
	if err != nil {
		return installed, parts, nil, err
	}
	member, err := seating.Join(seating.Config{
		Loop: p.loop, KV: parts.KV, Net: parts.LAN, Number: p.Index, Addresses: p.configured(),
		Restart: func() { p.fail(upgrade.ErrRestart) }, Evicted: leave,
	})
	if err != nil {
		return installed, parts, nil, err
	}
	member.Watch(func(view seating.View) { p.computers.Store(&view) })
	go p.listenForEviction(ctx, member)
	parts.LAN = member.Net()
	return installed, parts, member, nil
}

func (p *process) configured() (addresses []string) {
	for _, address := range p.Replicas {
		addresses = append(addresses, address.String())
	}
	return addresses
}

func (p *process) groundView() seating.View {
	if view := p.computers.Load(); view != nil {
		return *view
	}
	return seating.Unchanged(p.configured())
}

// groundPlace is negative if this computer has none.
func (p *process) groundPlace() int {
	view := p.groundView()
	if view.HasLeft(p.Index, p.Replicas[p.Index].String()) {
		return -1
	}
	return view.Place(p.Index)
}

// urlAt is empty for an empty address.
func urlAt(text string, port int) string {
	var address spec.Address
	if address.UnmarshalText([]byte(text)) != nil {
		return ""
	}
	return "https://" + address.Plus(port).String()
}

func operatorsURL(address string) string { return urlAt(address, config.APIPort) }

func (p *process) groundContentURL(peer lan.Peer) string {
	view, address := p.groundView(), ""
	switch {
	case !peer.Machine:
		address = view.Addresses[view.Holder(peer.Index)]
	case peer.Index == 0 && view.Reaches[view.Standby()]:
		address = view.Addresses[view.Standby()]
	case peer.Index == 1 && !slices.Contains(view.Addresses[:], view.Former):
		address = view.Former
	}
	return urlAt(address, config.ContentPort)
}

// holderURLs are by place.
func (p *process) holderURLs() (urls []string) {
	for place := range lan.Replicas {
		urls = append(urls, p.groundContentURL(lan.Replica(place)))
	}
	return urls
}

// siblings returns what lists the site's other replicas, on the loop.
func (p *process) siblings() func() []spec.Address {
	var listed *seating.View
	others := slices.DeleteFunc(slices.Clone(p.Replicas), func(address spec.Address) bool { return address == p.Replicas[p.Index] })
	return func() []spec.Address {
		if view := p.computers.Load(); view != listed {
			listed, others = view, nil
			for _, text := range view.Held() {
				var address spec.Address
				if text != view.Addresses[p.Index] && address.UnmarshalText([]byte(text)) == nil {
					others = append(others, address)
				}
			}
		}
		return others
	}
}

// answerer chooses for front.Forward. A client with one address names only the first three
// computers, so the one of those that has no place stands for the fourth.
func (p *process) answerer(named int) (number int, url string) {
	view := p.groundView()
	if named == view.Standby() {
		named = seating.Computers - 1
	}
	if view.Place(named) < 0 || named == p.Index && p.groundPlace() >= 0 {
		return p.Index, ""
	}
	return named, urlAt(view.Addresses[named], config.ContentPort)
}

// anyAnswerer is answerer for a computer that has no replica of its own.
func (p *process) anyAnswerer(named int) (number int, url string) {
	number, url = p.answerer(named)
	if url != "" {
		return number, url
	}
	view := p.groundView()
	for _, place := range rand.Perm(lan.Replicas) {
		if holder := view.Holder(place); holder != p.Index && !view.Reaches[number] {
			number = holder
		}
	}
	return number, urlAt(view.Addresses[number], config.ContentPort)
}

// seatingPath is where one of the ground's computers gives its whereabouts.
const seatingPath = "/seating/v1"

type whereabouts struct {
	Number  int             `cbor:"1,keyasint"`
	Address string          `cbor:"2,keyasint"`
	Seating seating.Seating `cbor:"3,keyasint"`
	// Peers answers withPeers, by number.
	Peers []sighting `cbor:"520,keyasint,omitempty"`
}

const withPeers = "peers"

// sighting is where one computer looks for another, and the address that whoever answers there calls its own. They differ where a proxy lies between.
type sighting struct {
	At    string `cbor:"1,keyasint,omitempty"`
	Found string `cbor:"2,keyasint,omitempty"`
}

func (p *process) serveWhereabouts(w http.ResponseWriter, r *http.Request) {
	own := whereabouts{Number: p.Index, Address: p.fleetAddress().String(), Seating: p.groundView().Seating}
	if r.URL.RawQuery == withPeers {
		own.Peers = p.sightPeers(r.Context())
	}
	_, _ = w.Write(wire.Encode(own)) // the asker has gone
}

func (p *process) sightPeers(ctx context.Context) []sighting {
	ctx, cancel := context.WithTimeout(ctx, askPatience/2)
	defer cancel()
	var asking sync.WaitGroup
	peers := make([]sighting, seating.Computers)
	for number, address := range p.groundView().Addresses {
		if address != "" {
			asking.Go(func() {
				found, _ := p.askWhereabouts(ctx, address, "") // then it has found nobody
				peers[number] = sighting{address, found.Address}
			})
		}
	}
	asking.Wait()
	return peers
}

// checkPeers refuses a newcomer that looks for a replica where that is not. It could never join, and the ground would be left with two.
func checkPeers(s seating.Seating, own []sighting, newcomer whereabouts) error {
	for number, its := range newcomer.Peers[:min(len(newcomer.Peers), len(own))] {
		ours := own[number]
		switch {
		case number == newcomer.Number, s.Place(number) < 0, ours.Found == "":
		case its.At == "", s.HasLeft(number, its.At): // it will be told
		case its.At != ours.At && its.Found != ours.Found:
			return api.Errorf(api.Conflict, "the computer at %s looks for ground/%d at %s, but that is at %s; change one address at a time in the fleet file, run init, and install it again",
				newcomer.Address, number, its.At, ours.Found)
		}
	}
	return nil
}

func (p *process) askWhereabouts(ctx context.Context, address, query string) (none whereabouts, _ error) {
	const longest = 1 << 20
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	client := p.siteClient()
	defer client.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, urlAt(address, config.ContentPort)+seatingPath+"?"+query, nil)
	if err != nil {
		return none, err
	}
	response, err := client.Do(request)
	if err != nil {
		return none, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, longest))
	if err != nil {
		return none, err
	}
	return wire.Decode[whereabouts](data)
}

// identify gives the number of the ground's computer at an address.
func (p *process) identify(ctx context.Context, address spec.Address) (int, error) {
	found, err := p.askWhereabouts(ctx, address.String(), withPeers)
	// Another name for a computer that has a place would evict it in favour of itself.
	if err == nil && found.Address != address.String() {
		err = fmt.Errorf("ground/%d is there, but its node.yaml gives its address as %q", found.Number, found.Address)
	} else if err == nil {
		err = checkPeers(p.groundView().Seating, p.sightPeers(ctx), found)
	}
	return found.Number, err
}

// listenForEviction keeps asking the others whether this computer has been replaced, while it has fewer than two sessions.
func (p *process) listenForEviction(ctx context.Context, member *seating.Member) {
	for wait.For(ctx, evictionPoll) {
		view := p.groundView()
		if reached := slices.DeleteFunc(slices.Clone(view.Reaches[:]), func(reaches bool) bool { return !reaches }); len(reached) >= lan.Replicas-1 {
			continue
		}
		for number, address := range view.Addresses {
			if number == p.Index || address == "" {
				continue
			}
			if found, err := p.askWhereabouts(ctx, address, ""); err == nil {
				p.loop.Post(func() { member.HearOfEviction(found.Seating) })
			}
		}
	}
}

// standByGround runs a computer that has no place. It passes operators on to the
// replicas, and lets those copy the releases that it has from an earlier place.
func (p *process) standByGround(ctx context.Context, member *seating.Member) error {
	depot, err := p.openDepot()
	if err != nil {
		return err
	}
	p.probes = append(p.probes, func(r *reading) {
		r.gauge("ground_standby", "Set on a computer of the ground that has no place.", 1)
		if view := member.View(); member.Evicted() {
			r.backlog = "this computer has been replaced; switch it off once `lodestar replicas` shows three healthy ones"
		} else if !slices.Contains(view.Reaches[:], true) {
			r.backlog = "no replica reaches this standby; see `lodestar replicas standby`"
		}
	})
	p.allowUpgrades(ctx, depot)
	if err := p.tunnels.Close(); err != nil {
		return err
	}
	routes := standbyRoutes(p.Index, depot.Handler())
	routes.HandleFunc("GET "+standbyProgram+upgrade.StatusPath, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(p.upgrader.Running()) // the asker has gone
	})
	if err := p.serveContent(routes); err != nil {
		return err
	}
	return p.serveOperators(front.StandBy(p.Index, front.Forward(p.Index, p.anyAnswerer, p.siteClient().Transport, front.NoReplica(p.Index))))
}

// standbyProgram comes before a standby's upgrade.StatusPath, so that it is never counted as a replica.
const standbyProgram = "/standby"

// standbyRoutes turns away a peer that takes this computer for a replica. To that peer
// a missing route would mean release 1.0, which is taken to have seen every upload.
func standbyRoutes(number int, depot http.Handler) *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle("/content/", depot)
	routes.Handle("/v1/", front.NoReplica(number))
	routes.Handle(server.VerdictPath, front.NoReplica(number))
	return routes
}
