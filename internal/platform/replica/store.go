package replica

import (
	"cmp"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/wire"
)

// version is that of everything this package stores and sends.
const version = 1

const (
	// MetaKey holds all that Peek needs of the replica itself.
	MetaKey     = "replica/meta"
	logPrefix   = "replica/log/"   // + index
	statePrefix = "replica/state/" // + slot, tag and the machine's own key
)

// The log is cut back to these bounds once it is twice as long.
const (
	keptEntries = 512
	keptBytes   = 8 << 20
)

// lineage identifies one history. ID tells apart two that were given one epoch.
type lineage struct {
	Epoch uint64 `cbor:"1,keyasint,omitempty"`
	ID    uint64 `cbor:"2,keyasint,omitempty"`
}

// members is a set of replica indexes.
type members uint8

const everyone members = 0b111

func membersOf(alone bool) members {
	if alone {
		return only(0)
	}
	return everyone
}

func only(index int) members         { return 1 << index }
func (m members) has(index int) bool { return m&only(index) != 0 }

// identity says where a disk belongs. Members are all who may have voted in the
// lineage. An empty or restored disk has none, and so vouches for nothing.
type identity struct {
	Lineage lineage `cbor:"1,keyasint,omitempty"`
	Members members `cbor:"2,keyasint,omitempty"`
	// Agreed is set once two members know of each other. Before that, the
	// lineage has committed nothing, and is abandoned if its founding fails.
	Agreed bool `cbor:"3,keyasint,omitempty"`
	// From is the log that the lineage was founded on.
	From rank `cbor:"4,keyasint,omitempty"`
}

// rank orders logs across epochs.
type rank struct {
	Epoch uint64   `cbor:"1,keyasint,omitempty"`
	Last  position `cbor:"2,keyasint,omitempty"`
}

func (r rank) above(other rank) bool {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), r.Last.compare(other.Last)) > 0
}

// rank gives a log no credit for a founding that came to nothing.
func (i identity) rank(last position) rank {
	if i.Members != 0 && !i.Agreed {
		return i.From
	}
	return rank{i.Lineage.Epoch, last}
}

func (i identity) holds(l lineage) bool { return i.Members != 0 && i.Lineage == l }

// position names a log entry.
type position struct {
	Term  uint64 `cbor:"1,keyasint,omitempty"`
	Index uint64 `cbor:"2,keyasint,omitempty"`
}

// compare orders the ends of logs as Raft's elections do.
func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// origin is where every log begins.
var origin = position{Term: 1, Index: 1}

// meta is rewritten in every batch that it describes.
type meta struct {
	Version  int      `cbor:"1,keyasint"`
	Identity identity `cbor:"2,keyasint,omitempty"`
	Term     uint64   `cbor:"3,keyasint,omitempty"`
	Vote     uint64   `cbor:"4,keyasint,omitempty"`
	// Base is the entry before the first that is kept.
	Base         position `cbor:"5,keyasint,omitempty"`
	Applied      uint64   `cbor:"6,keyasint,omitempty"`
	AppliedEpoch uint64   `cbor:"7,keyasint,omitempty"`
	// Slot names the machines' keys. A copy fills another, and then switches.
	Slot uint32 `cbor:"8,keyasint,omitempty"`
}

func emptyMeta() meta {
	return meta{Version: version, Term: origin.Term, Base: origin, Applied: origin.Index}
}

func checkVersion(what string, found int) error {
	if found != version {
		return fmt.Errorf("%s has format %d, and this program reads only format %d", what, found, version)
	}
	return nil
}

// entry is a log entry, as stored and as copied.
type entry struct {
	At   position `cbor:"1,keyasint"`
	Data []byte   `cbor:"2,keyasint,omitempty"`
}

func fromRaft(entries []*raftpb.Entry) []entry {
	out := make([]entry, len(entries))
	for i, e := range entries {
		out[i] = entry{position{e.GetTerm(), e.GetIndex()}, e.GetData()}
	}
	return out
}

func logKey(index uint64) string    { return fmt.Sprintf("%s%016x", logPrefix, index) }
func slotPrefix(slot uint32) string { return fmt.Sprintf("%s%08x/", statePrefix, slot) }
func raftID(index int) uint64       { return uint64(index) + 1 }

// store is the log and meta, in the KV and mirrored in memory for Raft.
type store struct {
	meta
	kv     disk.KV
	memory *raft.MemoryStorage
	voters []uint64
	// grown counts the bytes appended since the last compaction.
	grown int
}

func openStore(kv disk.KV, group members) (*store, error) {
	s := &store{meta: emptyMeta(), kv: kv}
	for index := range group.count() {
		s.voters = append(s.voters, raftID(index))
	}
	var err error
	if data, ok := kv.Get(MetaKey); ok {
		if s.meta, err = wire.Decode[meta](data); err != nil {
			return nil, err
		}
		if err := checkVersion("the replica's disk", s.Version); err != nil {
			return nil, err
		}
	}
	var entries []entry
	kv.Scan(logPrefix, func(_ string, data []byte) bool {
		var e entry
		e, err = wire.Decode[entry](data)
		entries = append(entries, e)
		return err == nil
	})
	if err != nil {
		return nil, err
	}
	s.forget()
	s.remember(entries)
	return s, nil
}

// forget empties the mirror, so that it begins at Base.
func (s *store) forget() {
	s.memory, s.grown = raft.NewMemoryStorage(), 0
	check(s.memory.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index:     new(s.Base.Index),
		Term:      new(s.Base.Term),
		ConfState: &raftpb.ConfState{Voters: s.voters},
	}}))
}

func (s *store) remember(entries []entry) {
	converted := make([]*raftpb.Entry, len(entries))
	for i, e := range entries {
		converted[i] = &raftpb.Entry{Term: new(e.At.Term), Index: new(e.At.Index), Data: e.Data}
		s.grown += len(e.Data)
	}
	check(s.memory.Append(converted))
}

// write applies b together with the present meta.
func (s *store) write(b *disk.Batch) {
	b.Set(MetaKey, wire.Encode(s.meta))
	s.kv.Write(b)
}

// at returns the position of an index, with term 0 if the log lacks it.
func (s *store) at(index uint64) position {
	term, _ := s.memory.Term(index)
	return position{term, index}
}

func (s *store) last() position {
	index, err := s.memory.LastIndex()
	check(err)
	return s.at(index)
}

// after returns the entries that follow index.
func (s *store) after(index uint64) []entry {
	last := s.last().Index
	if index >= last {
		return nil
	}
	entries, err := s.memory.Entries(index+1, last+1, math.MaxUint64)
	check(err)
	return fromRaft(entries)
}

// append adds entries, in place of any from their first index on.
func (s *store) append(b *disk.Batch, entries []entry) {
	if len(entries) == 0 {
		return
	}
	deleteEntries(b, entries[len(entries)-1].At.Index, s.last().Index)
	for _, e := range entries {
		b.Set(logKey(e.At.Index), wire.Encode(e))
	}
	s.remember(entries)
}

// replaceLog discards the whole log for one that follows base.
func (s *store) replaceLog(b *disk.Batch, base position, entries []entry) {
	deleteEntries(b, s.Base.Index, s.last().Index)
	s.Base = base
	s.forget()
	s.append(b, entries)
}

// compact drops applied entries if the log has grown long.
func (s *store) compact(kept uint64) {
	if s.Applied-s.Base.Index < 2*kept && s.grown < 2*keptBytes {
		return
	}
	entries := s.after(s.Base.Index)
	cut, size := s.Applied, 0
	for ; cut > s.Base.Index && s.Applied-cut < kept; cut-- {
		size += len(entries[cut-s.Base.Index-1].Data)
		if size > keptBytes {
			break
		}
	}
	s.grown = min(size, keptBytes)
	if cut == s.Base.Index {
		return
	}
	var b disk.Batch
	deleteEntries(&b, s.Base.Index, cut)
	s.Base = s.at(cut)
	_, err := s.memory.CreateSnapshot(cut, nil, nil)
	check(err)
	check(s.memory.Compact(cut))
	s.write(&b)
}

func deleteEntries(b *disk.Batch, after, through uint64) {
	for index := after + 1; index <= through; index++ {
		b.Delete(logKey(index))
	}
}

// check stops the process on an error that only a broken invariant can cause.
func check(err error) {
	if err != nil {
		panic(fmt.Sprintf("replica: %v", err))
	}
}
