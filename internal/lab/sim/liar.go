package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/world"
)

// Lie is a time in which a relay alters, replays and misdirects what it forwards.
type Lie struct {
	Relay       string
	From, Until time.Duration
}

// liar stands between a relay and its links, so its bundles have good CRCs and
// the link's own key. Only signatures, hashes and stamps can expose them.
type liar struct {
	link.User
	world  *world.World
	random *rand.Rand
	lies   []Lie
	// seen has earlier payloads, by the service that they were for.
	seen map[uint64][][]byte
}

func (l *liar) Next(peer contact.Node, worst link.Class) (link.Outgoing, bool) {
	out, ok := l.User.Next(peer, worst)
	b, err := bundle.Decode(out.Bytes)
	if !ok || err != nil || b.Flags&bundle.AdminRecord != 0 {
		return out, ok
	}
	service, now := b.Destination.Service, l.world.Now()
	l.seen[service] = append(l.seen[service], b.Payload)
	if !slices.ContainsFunc(l.lies, func(lie Lie) bool { return lie.From <= now && now < lie.Until }) {
		return out, true
	}
	switch l.random.IntN(3) {
	case 0:
		b.Payload = slices.Clone(b.Payload)
		b.Payload[l.random.IntN(len(b.Payload))] ^= 1 << l.random.IntN(8)
	case 1: // an old one, perhaps meant for another site
		b.Payload = l.seen[service][l.random.IntN(len(l.seen[service]))]
	}
	out.Bytes = b.Encode()
	return out, true
}

// lyingLinks gives its links a liar in place of the real user.
type lyingLinks struct {
	link.Links
	liar liar
}

func (l *lyingLinks) Start(user link.User) {
	l.liar.User = user
	l.Links.Start(&l.liar)
}

// corrupted returns links that tell a relay's lies, if it has any.
func (r *run) corrupted(relay string, p *world.Process, links link.Links) link.Links {
	lies := slices.DeleteFunc(slices.Clone(r.lies), func(lie Lie) bool { return lie.Relay != relay })
	if len(lies) == 0 {
		return links
	}
	return &lyingLinks{links, liar{world: r.world, random: p.Rand(), lies: lies, seen: map[uint64][][]byte{}}}
}
