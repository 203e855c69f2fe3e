package builds

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// note is a message between replicas, of which one field is set. Attempts last no longer than their
// session, so their ids need be unique only within it. A replica that makes no Offer is given none.
type note struct {
	Offer  *depot.Computer `cbor:"1,keyasint,omitempty"`
	Assign *assignment     `cbor:"2,keyasint,omitempty"`
	Hurry  uint64          `cbor:"3,keyasint,omitempty"`
	Cancel uint64          `cbor:"4,keyasint,omitempty"`
	Result *result         `cbor:"5,keyasint,omitempty"`
	Board  *Board          `cbor:"6,keyasint,omitempty"`
	// Made says that an assignment's builder is free.
	Made uint64 `cbor:"330,keyasint,omitempty"`
	// Begun has an assignment's patch so far.
	Begun *result `cbor:"580,keyasint,omitempty"`
}

// assignment is a depot.Order as it travels.
type assignment struct {
	ID        uint64         `cbor:"1,keyasint"`
	Target    digest.Sum     `cbor:"2,keyasint"`
	Base      digest.Sum     `cbor:"3,keyasint,omitzero"`
	Others    []digest.Sum   `cbor:"4,keyasint,omitempty"`
	Related   []digest.Sum   `cbor:"5,keyasint,omitempty"`
	Repair    []uint32       `cbor:"6,keyasint,omitempty"`
	Plain     bool           `cbor:"7,keyasint,omitempty"`
	Format    version.Number `cbor:"8,keyasint,omitempty"`
	Encrypted bool           `cbor:"9,keyasint,omitempty"`
	Effort    depot.Effort   `cbor:"10,keyasint,omitempty"`
	Urgent    bool           `cbor:"11,keyasint,omitempty"`
	Builder   string         `cbor:"12,keyasint,omitempty"`
	// A replica that does not know Checker checks the patch itself.
	Checker string `cbor:"13,keyasint,omitempty"`
	// One that does not know InParts makes the patch whole.
	InParts bool `cbor:"580,keyasint,omitempty"`
}

func assignmentOf(id uint64, o depot.Order, inParts bool) *assignment {
	return &assignment{id, o.Target, o.Base, o.Others, o.Related, o.Repair, o.Plain, o.Format, o.KeyFor != nil, o.Effort, o.Urgent, o.Builder, o.Checker, inParts}
}

func (a *assignment) order(keyFor func(digest.Sum) message.PatchKey) depot.Order {
	if !a.Encrypted {
		keyFor = nil
	}
	return depot.Order{
		Target: a.Target, Base: a.Base, Others: a.Others, Related: a.Related, Repair: a.Repair, Plain: a.Plain,
		Format: a.Format, KeyFor: keyFor, Effort: a.Effort, Urgent: a.Urgent, Builder: a.Builder, Checker: a.Checker,
	}
}

// result is how an assignment ended.
type result struct {
	ID    uint64        `cbor:"1,keyasint"`
	Patch message.Patch `cbor:"2,keyasint"`
	// Key is the patch's, which its own encoding leaves out.
	Key     message.PatchKey `cbor:"3,keyasint,omitzero"`
	Hurried bool             `cbor:"4,keyasint,omitempty"`
	Largest []depot.Cost     `cbor:"5,keyasint,omitempty"`
	// Error is empty if it succeeded. OfBuilder says that it was depot.ErrBuilder.
	Error        string `cbor:"6,keyasint,omitempty"`
	OfBuilder    bool   `cbor:"7,keyasint,omitempty"`
	CheckerFault string `cbor:"8,keyasint,omitempty"`
	// Parts are the patch's, which its own encoding leaves out too.
	Parts []message.PatchPart `cbor:"580,keyasint,omitempty"`
}

// remoteError is a result's.
type remoteError struct{ *result }

func (e remoteError) Error() string        { return e.result.Error }
func (e remoteError) Is(target error) bool { return target == depot.ErrBuilder && e.OfBuilder }

func (r *result) outcome() (depot.Built, error) {
	if r.Error != "" {
		return depot.Built{}, remoteError{r}
	}
	built := depot.Built{Patch: r.Patch, Hurried: r.Hurried, Largest: r.Largest, CheckerFault: r.CheckerFault}
	built.Key, built.Parts = r.Key, r.Parts
	return built, nil
}

// hand holds the builds that a replica runs, for any leader, itself included.
type hand map[held]*running

type held struct {
	leader lan.Peer
	id     uint64
}

// running stands for one build, even if its leader restarts and uses the same id again.
type running struct{ depot.Job }

// send gives this replica's own notes straight to it.
func (q *Queue[W]) send(to lan.Peer, n note) {
	if to.Index == q.Index {
		q.receive(to, n)
	} else {
		q.Net.Send(to, lan.Builds, wire.Encode(n))
	}
}

func (q *Queue[W]) receive(from lan.Peer, n note) {
	switch {
	case n.Offer != nil:
		q.setComputer(q.replicas[from.Index], *n.Offer)
	case n.Assign != nil:
		q.run(from, n.Assign)
	case n.Hurry != 0:
		if job := q.hand[held{from, n.Hurry}]; job != nil {
			job.Hurry()
		}
	case n.Cancel != 0:
		q.drop(held{from, n.Cancel})
	case n.Made != 0:
		if a := q.attempts[n.Made]; a != nil && a.replica == q.replicas[from.Index] {
			q.freeMaker(a)
		}
	case n.Begun != nil:
		if a := q.attempts[n.Begun.ID]; a != nil && a.replica == q.replicas[from.Index] {
			soFar := n.Begun.Patch
			soFar.Parts, soFar.More = n.Begun.Parts, true
			hearBegun(q, a, soFar)
		}
	case n.Result != nil:
		if a := q.attempts[n.Result.ID]; a != nil && a.replica == q.replicas[from.Index] {
			built, err := n.Result.outcome()
			q.hear(a, built, err)
		}
	case n.Board != nil && !q.leading && (len(n.Board.Computers) > 0 || q.board.from == from):
		q.board.show(*n.Board)
		q.board.from = from
	}
}

func (q *Queue[W]) run(leader lan.Peer, a *assignment) {
	key, job := held{leader, a.ID}, &running{}
	q.hand[key] = job
	order := a.order(q.KeyFor)
	order.Made = func() {
		if q.hand[key] == job {
			q.send(leader, note{Made: a.ID})
		}
	}
	if a.InParts {
		order.Begun = func(soFar message.Patch) {
			if q.hand[key] == job {
				q.send(leader, note{Begun: &result{ID: a.ID, Patch: soFar, Parts: soFar.Parts}})
			}
		}
	}
	job.Job = q.Depot.Build(order, func(built depot.Built, err error) {
		if q.hand[key] != job {
			return
		}
		delete(q.hand, key)
		r := &result{ID: a.ID, Patch: built.Patch, Key: built.Key, Parts: built.Parts, Hurried: built.Hurried, Largest: built.Largest, CheckerFault: built.CheckerFault, OfBuilder: errors.Is(err, depot.ErrBuilder)}
		if err != nil {
			r.Error = fmt.Sprint(err)
		}
		if !r.OfBuilder {
			q.Group.NoteStored(err)
		}
		q.send(leader, note{Result: r})
	})
}

func (q *Queue[W]) drop(key held) {
	if job := q.hand[key]; job != nil {
		delete(q.hand, key)
		job.Cancel()
	}
}

// sessions is the queue as the site's network sees it.
type sessions[W comparable] struct{ *Queue[W] }

func isReplica(peer lan.Peer) bool { return !peer.Machine && peer.Index < lan.Replicas }

func (s sessions[W]) Up(peer lan.Peer) {
	if isReplica(peer) {
		s.send(peer, note{Offer: new(s.Depot.Computer())})
	}
}

func (s sessions[W]) Down(peer lan.Peer) {
	if !isReplica(peer) {
		return
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.hand), func(a, b held) int { return cmp.Compare(a.id, b.id) }) {
		if key.leader == peer {
			s.drop(key)
		}
	}
	// The next leader should know what was begun here.
	for _, c := range s.replicas {
		if c.Cores > 0 && c.replica != peer.Index {
			s.Up(lan.Replica(c.replica))
		}
	}
	if !s.leading && s.board.from == peer {
		s.board.show(Board{})
	}
	s.lose(s.replicas[peer.Index])
}

func (s sessions[W]) Receive(peer lan.Peer, data []byte) {
	if n, err := wire.Decode[note](data); err == nil && isReplica(peer) {
		s.receive(peer, n)
	}
}
