package link

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/cursor"
	"lodestar/internal/platform/loop"
)

const (
	// awaitedFor, in wall time, covers the acknowledgements and the reports of an urgent deploy over a short link.
	awaitedFor = 30 * time.Second
	// mostAwaited keeps the latest. If all were first, none would be.
	mostAwaited = 64
)

// awaited are the peers whose answers urgent work waits for, the latest last.
type awaited struct {
	peers []contact.Node
	until time.Duration
}

// Await implements Links.
func (l *Layer) Await(peer contact.Node) {
	others := slices.DeleteFunc(l.Awaited(), func(other contact.Node) bool { return other == peer })
	l.awaited = awaited{append(others[max(0, len(others)+1-mostAwaited):], peer), l.loop.Elapsed() + loop.Wall(l.loop, awaitedFor)}
}

// Awaited lists the peers whose datagrams should be heard before others that wait. It holds until the next Await.
func (l *Layer) Awaited() []contact.Node {
	if l.loop.Elapsed() > l.awaited.until {
		return nil
	}
	return l.awaited.peers
}

// Behind implements Links for a radio whose datagrams wait among the loop's spare work.
func (l *Layer) Behind(_ contact.Node, then func()) { l.loop.Spare(then) }

// SourceOf reads which node a datagram says that it is from.
func SourceOf(datagram []byte) contact.Node {
	c := cursor.Over(datagram)
	c.Fixed(1)
	return readRoute(&c).From
}
