package gateway

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/platform/loop"
)

// Service is the ipn service number between which wrapped bundles travel.
const Service = 64

const (
	// lead is how far ahead of the contact's rate, in wall time, bundles may go.
	// Beyond that they would queue in the gateway, which knows no priorities.
	lead = 20 * time.Millisecond
	// maxTracked bounds the tags kept for a retry. Those of bundles without
	// custody are never cancelled.
	maxTracked = 1 << 16
)

// peer is a neighbour behind a gateway.
type peer struct {
	*trunk
	node  contact.Node
	alarm *loop.Alarm
	heard time.Time
	stats link.Stats

	open, stale bool // as the user was told, and whether activity has changed since
	window      contact.Contact
	free        time.Duration // when the contact will have carried all it was given
	tracked     map[uint64]*line
	// rest is the parts of a bundle that have yet to be handed over.
	rest    []link.Outgoing
	joiner  joiner
	greeter *link.Greeter

	// greetings are the two that the peer may send.
	greetings    struct{ plain, asking []byte }
	owesGreeting bool
	// lastCreated and lastSequence are those of its newest bundle.
	lastCreated  uint64
	lastSequence uint32
	// provedHost is where the last proof came from.
	provedHost string
}

func newPeer(t *trunk, node contact.Node) *peer {
	p := &peer{trunk: t, node: node, tracked: map[uint64]*line{}, greeter: link.NewGreeter(t.config.Hellos, t.loop.Elapsed)}
	p.greetings.plain, p.greetings.asking = greeting(node, t.config.Self, false), greeting(node, t.config.Self, true)
	p.alarm = loop.NewAlarm(t.loop, p.pump)
	return p
}

func (p *peer) forget() {
	clear(p.tracked)
	p.stale, p.rest = p.open, nil
	p.alarm.Within(0)
}

func (p *peer) freeAt() time.Time { return p.Now().Add(max(p.free-p.loop.Elapsed(), 0)) }

func (p *peer) room() int64 {
	if !p.open {
		return 0
	}
	return p.window.Volume(p.freeAt())
}

// pump follows the plan, and sends what is due. A contact is open only while
// the gateway is connected.
func (p *peer) pump() {
	if p.user == nil {
		return
	}
	now := p.Now()
	c, planned := p.config.Plan.Next(p.config.Self, p.node, now)
	p.greet(planned && c.Open(now))
	open := planned && c.Open(now) && len(p.usable()) > 0
	switch {
	case p.open && (p.stale || !open || c != p.window):
		p.open, p.stale = false, false
		p.alarm.Within(0)
		p.user.Closed(p.node)
	case open && !p.open:
		p.open, p.window, p.owesGreeting = true, c, true
		p.alarm.Within(0)
		p.user.Opened(p.node, c)
	case open:
		p.alarm.Within(min(c.End.Sub(now), time.Hour))
		p.sendNext()
	case planned && !c.Open(now) && len(p.lines) > 0:
		p.alarm.Within(min(c.Start.Sub(now), time.Hour))
	}
}

// line chooses a usable one. It is nil if all are busy.
func (p *peer) line() *line {
	free := slices.DeleteFunc(p.usable(), func(l *line) bool { return l.waiting >= lineDepth })
	if len(free) == 0 {
		return nil
	}
	return free[p.loop.Rand().IntN(len(free))]
}

func (p *peer) sendNext() {
	now, l := p.loop.Elapsed(), p.line()
	if wait := p.free - now - loop.Wall(p.loop, lead); wait > 0 {
		p.alarm.Within(wait)
		return
	}
	if l == nil {
		return
	}
	if len(p.rest) == 0 && !p.take(l) {
		return
	}
	p.alarm.Within(0)
	p.free = max(p.free, now) + p.window.TimeFor(int64(len(p.rest[0].Bytes)))
	p.hand(l, p.rest[0])
	p.rest = p.rest[1:]
}

// take asks the user for a bundle, and reports whether there is one to hand over.
func (p *peer) take(l *line) bool {
	worst := link.Spare
	if p.config.Plan.Metered(p.config.Self, p.node) {
		worst = link.Bulk
	}
	out, ok := p.user.Next(p.node, worst)
	if !ok {
		return false
	}
	if len(out.Bytes) <= maxWhole {
		p.rest = []link.Outgoing{out}
	} else {
		for _, payload := range split(out.Bytes) {
			p.rest = append(p.rest, link.Outgoing{Tag: out.Tag, Class: out.Class, Bytes: payload})
		}
		// A gateway that loses every so many must not lose the same ones each time.
		p.loop.Rand().Shuffle(len(p.rest), reflect.Swapper(p.rest))
	}
	if len(p.tracked) >= maxTracked {
		clear(p.tracked)
	}
	if out.Tag != 0 {
		p.tracked[out.Tag] = l
		p.user.Sent(p.node, out.Tag, p.freeAt().Add(p.window.TimeFor(int64(len(out.Bytes)))+p.window.Delay))
	}
	return len(p.rest) > 0
}

func (p *peer) hand(l *line, out link.Outgoing) {
	p.sayHello(l, p.greeter.Due(p.node, 1+len(out.Bytes)/link.MTU))
	data, err := p.wrap(out.Bytes)
	if err != nil {
		p.complain(err)
		return
	}
	if out.Class == link.Spare {
		p.stats.Spare += int64(len(data))
	} else {
		p.stats.Payload += int64(len(data))
	}
	written := func() {
		l.waiting--
		p.wakeAll()
	}
	retry := func() {
		if p.tracked[out.Tag] == l {
			delete(p.tracked, out.Tag)
			p.user.Lost(p.node, out.Tag)
		}
	}
	l.waiting++
	l.outbox <- handover{data: data, written: func() { p.loop.Post(written) }, retry: func() { p.loop.Post(retry) }}
}

func (p *peer) key() ([]byte, error) {
	secret, ok := p.config.Keys(p.node)
	if !ok {
		return nil, fmt.Errorf("node %d is not in the fleet", p.node)
	}
	return hkdf.Key(sha256.New, secret[:], nil, "lodestar bundle integrity", sha256.Size)
}

// wrap puts a bundle inside the plainest one that there is. HDTN refuses ours
// as they are, in part because it gives the custody block's type another meaning.
func (p *peer) wrap(inner []byte) ([]byte, error) {
	key, err := p.key()
	if err != nil {
		return nil, err
	}
	return p.wrapUnder(key, inner), nil
}

// sayHello hands one over, if there is any. It is signed with no secret, since its content proves itself.
func (p *peer) sayHello(l *line, hello []byte) {
	if len(hello) == 0 || l.waiting > lineDepth {
		return
	}
	data := p.wrapUnder(make([]byte, sha256.Size), append([]byte{helloMark}, hello...))
	p.stats.Acks += int64(len(data))
	l.waiting++
	written := func() {
		l.waiting--
		p.wakeAll()
	}
	l.outbox <- handover{data: data, written: func() { p.loop.Post(written) }, retry: func() {}}
}

func (p *peer) wrapUnder(key, inner []byte) []byte {
	p.sequence++
	b := bundle.Bundle{
		CRC:   bundle.CRC16, // ION writes every primary block anew with this one
		Flags: bundle.NoFragment, Destination: bundle.IPN(p.node, Service), Source: bundle.IPN(p.config.Self, Service),
		Created: bundle.Time(p.Now()), Sequence: uint64(p.sequence), Lifetime: bundle.Forever, Payload: inner,
	}
	if b.Created == 0 {
		b.SetAge(0)
	}
	b.Sign(protection(p.config.Self), key)
	return b.Encode()
}

func protection(signer contact.Node) bundle.Integrity {
	return bundle.Integrity{Source: bundle.IPN(signer, 0), Targets: []uint64{bundle.PayloadNumber}, Digest: bundle.SHA256, Scope: bundle.ScopeAll}
}

// unwrap takes only what the peer signed, addresses included. Anyone can reach a
// gateway, and could otherwise forge a custody signal, or turn a bundle back on its sender.
func (p *peer) unwrap(b bundle.Bundle, l *line) error {
	if hello, isHello := bytes.CutPrefix(b.Payload, []byte{helloMark}); isHello {
		p.greeter.Take(p.node, hello)
		p.sayHello(l, p.greeter.Answer(p.node))
		return nil
	}
	key, err := p.key()
	if err != nil {
		p.sayHello(l, p.greeter.Answer(p.node))
		return err
	}
	want := protection(p.node)
	got, err := b.Verify(want.Source, key)
	if err != nil {
		// The integrity block covers the primary block's CRC, which a relay may have changed.
		b.CRC = map[bundle.CRC]bundle.CRC{bundle.CRC16: bundle.CRC32, bundle.CRC32: bundle.CRC16}[b.CRC]
		got, err = b.Verify(want.Source, key)
	}
	if err == nil && (got.Scope != want.Scope || !slices.Equal(got.Targets, want.Targets)) {
		err = errors.New("the integrity block does not cover the payload and the addresses")
	}
	if err != nil {
		p.sayHello(l, p.greeter.Answer(p.node))
		return fmt.Errorf("it delivered a bundle that node %d did not sign: %w", p.node, err)
	}
	p.heard = p.Now()
	p.greeter.Heard(p.node)
	p.credit(l, b)
	p.alarm.Within(0)
	if p.takeGreeting(b.Payload) {
		return nil
	}
	if whole := p.joiner.add(b.Payload); whole != nil && p.user != nil {
		p.user.Receive(p.node, whole)
	}
	return nil
}
