package transfer

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// talkingLinks have always just heard the peer.
type talkingLinks struct {
	stillLinks
	mends bool
}

func (l *talkingLinks) Mends(contact.Node) bool      { return l.mends }
func (l *talkingLinks) Heard(contact.Node) time.Time { return l.now }

// timedLoop has room for one timer.
type timedLoop struct {
	loop.Loop
	now, due time.Duration
	ring     func()
}

func (l *timedLoop) Elapsed() time.Duration { return l.now }
func (l *timedLoop) Stop()                  { l.ring = nil }

func (l *timedLoop) After(d time.Duration, ring func()) loop.Timer {
	l.due, l.ring = l.now+d, ring
	return l
}

func TestOnlyAPieceThatAGatewayHasLostIsGivenUpUnasked(t *testing.T) {
	for name, c := range map[string]struct {
		mends, inventory bool
		accepted         map[int]int // by minute
		lost             []int
	}{
		"overtaken":               {accepted: map[int]int{0: 2}, lost: []int{1}},
		"passed by an urgent one": {accepted: map[int]int{0: 4}},
		"the last are missed":     {inventory: true, accepted: map[int]int{0: 1, 1: 2}, lost: []int{3, 4}},
		"a backlog that moves":    {inventory: true, accepted: map[int]int{3: 1, 7: 2}},
		"no word":                 {},
		"a link that mends":       {mends: true, inventory: true, accepted: map[int]int{0: 2}},
	} {
		links, clock := &talkingLinks{stillLinks{now: time.Unix(1e9, 0)}, c.mends}, &timedLoop{}
		end := &Endpoint{Loop: clock, Links: links, Fleet: &fleet.Fleet{Self: &fleet.Site{}, Plan: &contact.Plan{}}, Incarnation: 1, Changed: func(*fleet.Site) {}}
		peer := &fleet.Site{Member: message.Member{Node: 2, Role: message.Relay}}
		peer.Open, peer.Contact, peer.Has = true, contact.Always(1, 2, 1e6, time.Second), map[digest.Short]span.Set{}
		channel, patch := NewChannel(end, peer), &pieces.Patch{}
		flights := map[int]*Flight{}
		for i, class := range []link.Class{link.Bulk, link.Bulk, link.Bulk, link.Urgent} {
			flights[i+1] = channel.Launch(&Flight{Sending: fleet.Sending{Patch: patch, Index: i, Arrives: links.now.Add(-time.Minute)}, Precedence: class})
		}
		if c.inventory {
			channel.Settle(links.now)
		}
		for minute := range 10 {
			if number, ok := c.accepted[minute]; ok {
				if err := channel.ReceiveSignal((&signals{series: 1, Accepts: span.One(number)}).Signal()); err != nil {
					t.Fatal(err)
				}
				delete(flights, number)
			}
			links.now, clock.now = links.now.Add(time.Minute), clock.now+time.Minute
			if ring := clock.ring; ring != nil && clock.due <= clock.now {
				clock.Stop()
				ring()
			}
		}
		for number, f := range flights {
			if f.over != slices.Contains(c.lost, number) {
				t.Errorf("%s: whether piece %d is given up is %v", name, number, f.over)
			}
		}
	}
}
