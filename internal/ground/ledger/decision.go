package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/wire"
)

// Only the leader applies the rules. It tries a batch of commands on its own ledger, takes
// their effects back, and puts the writes in the log. Every replica stores those as they are,
// so replicas of different versions cannot come to differ, and a rule may change freely.
//
// A decision counts only if the ledger is still as its author saw it. So one that a deposed
// leader made, or that was overtaken by a vouching, is void, and its commands are tried again.

const (
	// decidedKey counts the decisions that wrote anything, and the vouchings.
	decidedKey = "decided"
	// partPrefix holds the parts of a decision until its last has come. HASH/INDEX
	partPrefix = "part/"
	// partBytes leaves a part well within replica.MaxCommand.
	partBytes = 1 << 20
	// leastPacked is more than most single submissions write.
	leastPacked = 16 << 10
	// A batch takes no further command once it has made mostChanges.
	mostChanges = 512
)

// decision is all that a batch of commands does.
type decision struct {
	// Base is the count at decidedKey that it was made from.
	Base   uint64  `cbor:"1,keyasint,omitempty"`
	Writes []write `cbor:"2,keyasint,omitempty"`
	// Changes are for the ledger's watchers. Rewritten are the pairs that count one more of Pair.Rewrites.
	Changes   []Change       `cbor:"3,keyasint,omitempty"`
	Rewritten []Change       `cbor:"4,keyasint,omitempty"`
	Guesses   []largestGuess `cbor:"5,keyasint,omitempty"`
	// Answers are the results of other replicas' commands, by Undecided.Index.
	Answers []referredResult `cbor:"6,keyasint,omitempty"`

	noted map[Change]bool
	// replaced holds, by key, each pair that was written, and as it was if a copy has taken its place.
	replaced map[string]*Pair
}

func (d *decision) note(change Change) {
	if !d.noted[change] {
		d.noted[change], d.Changes = true, append(d.Changes, change)
	}
}

func (d *decision) replace(key string, last, next *Pair) {
	if _, written := d.replaced[key]; !written && last != next {
		d.replaced[key] = last
	} else if !written {
		d.replaced[key] = nil
	}
}

type referredResult struct {
	_      struct{} `cbor:",toarray"`
	Index  uint64
	Result Result
}

// Part is a piece of an encoded decision. Most have one.
type Part struct {
	Decision digest.Short `cbor:"1,keyasint"`
	Index    int          `cbor:"2,keyasint,omitempty"`
	Last     bool         `cbor:"3,keyasint,omitempty"`
	Data     []byte       `cbor:"4,keyasint"`
	// Packed is set if the decision is an S2 block. A release to all writes nearly the same for every site.
	Packed bool `cbor:"5,keyasint,omitempty"`
	// Long is set if it is a piece of a command, and not of a decision.
	Long bool `cbor:"6,keyasint,omitempty"`
}

// Undecided is a command that waits for the leader.
type Undecided struct {
	// Index is its place in the log, or the number that another replica sent it under, or zero if it is the leader's own.
	Index uint64
	// Command is encoded.
	Command []byte
}

// Referee hears of the commands that reach the leader through the log. It is called from inside Apply, and may only take note.
type Referee interface {
	Undecided(Undecided)
	Decided(index uint64, result Result)
}

// Decide tries the first of some commands, and as many after it as one turn of the loop can take. It leaves the ledger
// as it was. Their results hold once the entries have been committed in order, unless the last one's Result is Void.
func (l *Ledger) Decide(commands []Undecided) (entries [][]byte, results []Result) {
	batch := make([]decoded, len(commands))
	each(l, len(batch), func(i int) {
		batch[i].index = commands[i].Index
		batch[i].command, batch[i].err = wire.DecodeOwn[Command](commands[i].Command)
	})
	d, results := try(l, batch)
	l.takeBack(d)
	return d.entries(packsDecisions(l.Format())), results
}

// decoded is an Undecided that has been read, or could not be.
type decoded struct {
	index   uint64
	command Command
	err     error
}

// try leaves the ledger's key space as it was, and the effects in its memory.
func try(l *Ledger, batch []decoded) (d *decision, results []Result) {
	state, trial := l.state, &disk.Overlay{Base: l.state}
	d = &decision{noted: map[Change]bool{}, replaced: map[string]*Pair{}}
	d.Base, _ = get[uint64](state, decidedKey)
	l.state, l.deciding = trial, d
	for _, next := range batch {
		if len(d.Changes) >= mostChanges {
			break
		}
		result := l.execute(trial, next.command, next.err)
		results = append(results, result)
		if next.index != 0 {
			d.Answers = append(d.Answers, referredResult{Index: next.index, Result: result})
		}
	}
	l.state, l.deciding = state, nil
	// A report saves every page of a pair, though it seldom changes one.
	d.Writes = slices.DeleteFunc(writesOf(trial), func(w write) bool {
		if !strings.HasPrefix(w.Key, pagePrefix) {
			return false
		}
		stored, _ := state.Get(w.Key)
		return bytes.Equal(stored, w.Value)
	})
	return d, results
}

// takeBack undoes a trial. A submission changes copies of its pairs, so those need not be read again.
func (l *Ledger) takeBack(d *decision) {
	l.reload(slices.DeleteFunc(keysOf(d.Writes), func(key string) bool { return d.replaced[key] != nil }))
	for key, pair := range d.replaced {
		if pair != nil {
			l.index(pair)
			l.memo.forget(key)
		}
	}
}

func (d *decision) entries(mayPack bool) [][]byte {
	const eachEntry = 64 // bytes, beside a write's key and value
	size := eachEntry * (len(d.Writes) + len(d.Changes) + len(d.Rewritten))
	for _, w := range d.Writes {
		size += len(w.Key) + len(w.Value)
	}
	data := wire.EncodeLarge(d, size)
	packed := mayPack && len(data) > leastPacked
	if packed {
		data = s2.Encode(nil, data)
	}
	return inParts(data, Part{Packed: packed})
}

// takePart stores a decision's writes once its last part has come.
func (l *Ledger) takePart(tx replica.Tx, part Part) Result {
	data := gather(tx, partPrefix, part)
	if data == nil {
		return Result{Void: part.Last}
	}
	if part.Packed {
		var err error
		if data, err = s2.Decode(nil, data); err != nil {
			panic(unreadable{fmt.Errorf("ledger: %w", err)})
		}
	}
	return Result{Void: !l.enact(tx, read[decision](data))}
}

func (l *Ledger) enact(tx replica.Tx, d decision) bool {
	if decided, _ := get[uint64](tx, decidedKey); decided != d.Base {
		return false
	}
	if len(d.Writes) > 0 {
		countDecision(tx)
	}
	l.store(tx, d.Writes)
	if err := CheckFormat(tx); err != nil {
		panic(err)
	}
	reloadFrom(l, keysOf(d.Writes), func(i int) []byte { return d.Writes[i].stored() })
	for _, change := range d.Rewritten {
		if pair := l.Pair(change.Cluster, change.App); pair != nil {
			pair.rewrites++
		}
	}
	for _, guess := range d.Guesses {
		l.noteLargest(guess)
	}
	for _, change := range d.Changes {
		l.note(change)
	}
	for _, answer := range d.Answers {
		l.Refer.Decided(answer.Index, answer.Result)
	}
	return true
}

func countDecision(tx replica.Tx) {
	decided, _ := get[uint64](tx, decidedKey)
	tx.Set(decidedKey, wire.Encode(decided+1))
}
