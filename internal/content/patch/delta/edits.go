package delta

import (
	"encoding/binary"
	"io"
	"slices"

	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

// editModel codes where and how a segment differs from what is expected of it.
//
// Just after an edit, every byte gets a flag. When all has been quiet for a
// while, one event leads to the next edit.
type editModel struct {
	flag, value, replacement *mix.Model
	// leads says how much better replacement has been doing than value, and winners when it last did.
	leads     [kinds][32][2][2][8]int32
	winners   int
	renaming  renaming
	registers []registerField // of the current byte
	// For each expected byte: a bit for each recent time that it was edited, and the last difference.
	replacements [256]uint8
	lastChange   [256]byte

	changed  uint64 // a bit for each recent byte, the last lowest
	changes  uint64 // the recent differences, a byte each
	quiet    int    // bytes since the last edit
	gaps     uint64 // between recent runs of edits, a byte each
	events   int    // the recent events, two bits each
	distance [2]int // those of the last two events that had one
	fields   int    // how many fields the last such event passed

	carry      int    // out of the last edit, were it an addition
	replaced   uint64 // the bytes that recent edits replaced
	lastByRole [32]uint64

	// What prepare found out about the current byte.
	ahead, instruction, local, wasExpected uint64
	place, role                            int
	repeat                                 mix.Guess

	// suspects scores each pattern of three bytes by how it has come with edits.
	suspects [1 << 16]int8
	alarms   []uint16
}

// The events.
const (
	eventEnd      = iota // the rest of the segment is as expected
	eventDistance        // the edit is a given number of bytes on
	eventSuspect         // it is at a suspect pattern; each on the way gets a flag
	eventField           // it is in an address, a given number of them on
	eventBulk            // the differences of all the rest are among the stored bytes
)

// A suspect gains editScore with an edit, and loses 1 with a false alarm. An event may pass maxAlarms of those.
const editScore, leastScore, mostScore, maxAlarms = 2, -8, 100, 48

// patiences are the choices for how many unedited bytes get a flag before an event takes over.
var patiences = [4]int{12, 32, 80, 240}

func (j *job) patience() int { return patiences[j.flags>>patienceShift] }

// These values of editModel.quiet, beyond any patience, stand for no distance at all.
const afterLeap, atSuspect = 254, 255

// span is a segment being coded.
type span struct {
	match.Segment
	// expected is its source, with addresses moved. In a decoder it is the target itself, corrected in place.
	expected []byte
	// field is the first that ends after the current byte. It is negative if the source has none.
	field   int32
	kindEnd int
}

func (b *lane) codeSegment(s match.Segment) error {
	at, from, n := s.At, s.From, s.Len
	if s.Overlaps() {
		for done := 0; done < n && b.coder.Decoding(); {
			done += copy(b.data[at+done:at+n], b.data[from:at+done])
		}
		return nil
	}
	sp := span{Segment: s, expected: b.data[at : at+n], field: -1}
	if !b.coder.Decoding() {
		sp.expected = b.expected[:n]
	}
	if !b.coder.Decoding() {
		b.walk.At(at)
		b.arena.Disk.Want(b.data[at : at+n])
	}
	b.arena.Disk.Copy(sp.expected, b.data[from:])
	if b.moves != nil && from < b.targetAt {
		b.moves.Predict(sp.expected, s)
		sp.field = 0
	}
	e := &b.edits
	e.quiet = atSuspect
	for i := 0; i < n; {
		edited := false
		if e.quiet >= b.patience() {
			var err error
			if i, edited, err = b.leap(&sp, i); err != nil || i == n {
				b.followKind(&sp, n-1)
				return err
			}
		}
		b.codeByte(&sp, i, edited)
		if err := b.check(); err != nil {
			return err
		}
		i++
	}
	return nil
}

// followKind takes the kind of a byte from its source.
func (b *lane) followKind(sp *span, i int) {
	if from := sp.From + i; from >= sp.kindEnd && from < b.targetAt {
		b.kind, sp.kindEnd = b.sourceRegions.kindAt(from)
		b.numbers.Around = b.sourceRegions.indexAt(from)
	}
}

func suspectKey(expected []byte, i int) uint16 {
	return uint16((uint32(expected[i-2]) | uint32(expected[i-1])<<8 | uint32(expected[i])<<16) * 0x9e3779b1 >> 16)
}

// nextSuspect returns the first suspect position from i on, or end.
func (e *editModel) nextSuspect(expected []byte, i, end int) int {
	for i = max(i, 2); i < end; i++ {
		if e.suspects[suspectKey(expected, i)] > 0 {
			return i
		}
	}
	return end
}

// fieldAt describes the field that holds the span's i'th byte: its kind, times four, plus the byte's place in it.
func (b *lane) fieldAt(sp *span, i int) (index int32, place int) {
	if sp.field < 0 {
		return 0, 0
	}
	from := sp.From + i
	index = b.moves.FieldsBefore(from+1) - 1
	if index < 0 {
		return 0, 0
	}
	at, width, kind := b.moves.Field(index)
	if from >= at+width {
		return 0, 0
	}
	return index, kind<<2 | (from - at)
}

// chooseEvent picks the cheapest way to lead from i to the edit at next.
func (b *lane) chooseEvent(sp *span, i, next int) int {
	e := &b.edits
	if next == len(sp.expected) {
		return eventEnd
	}
	if b.bulk[sp.At] {
		return eventBulk
	}
	if next >= 2 && e.suspects[suspectKey(sp.expected, next)] > 0 && next-i != e.distance[0] {
		alarms := 0
		for p := e.nextSuspect(sp.expected, i, next); p < next && alarms < maxAlarms; p = e.nextSuspect(sp.expected, p+1, next) {
			alarms++
		}
		if alarms < maxAlarms {
			return eventSuspect
		}
	}
	if _, place := b.fieldAt(sp, next); place != 0 && next-place&3 >= i {
		return eventField
	}
	return eventDistance
}

// leap codes an event, and returns the position that it leads to and whether that is surely edited.
func (b *lane) leap(sp *span, i int) (next int, edited bool, err error) {
	e, n := &b.edits, len(sp.expected)
	event := 0
	if !b.coder.Decoding() {
		next = i + match.CommonPrefix(sp.expected[i:], b.data[sp.At+i:])
		event = b.chooseEvent(sp, i, next)
	}
	b.followKind(sp, i)
	starting := 0
	if i == 0 {
		starting = 1
	}
	event = b.numbers.Uint(numberEvent, event, e.events&0x3f<<1|starting, (magnitude(n-i)<<2^int(b.kind&3|b.kind>>2<<7))<<1|starting)
	e.events = e.events<<2 | event&3
	e.alarms = e.alarms[:0]
	switch event {
	case eventEnd:
		return n, false, nil
	case eventBulk:
		return n, false, b.storeDifferences(sp, i)
	case eventDistance:
		distance := b.numbers.Uint(numberDistance, next-i, e.distance[0]<<8|int(e.changes&0xff), e.distance[1]<<8|magnitude(n-i))
		e.distance = [2]int{distance, e.distance[0]}
		next, edited = i+distance, true
	case eventSuspect:
		next, edited = b.passSuspects(sp, i, next), true
	case eventField:
		if sp.field < 0 {
			return 0, false, errRange
		}
		first := b.moves.FieldsBefore(sp.From + i)
		index, _ := b.fieldAt(sp, next)
		e.fields = b.numbers.Uint(numberFields, int(index-first), e.fields, magnitude(int(b.moves.FieldsBefore(sp.From+sp.Len)-first)))
		at, _, _ := b.moves.Field(first + int32(min(e.fields, 1<<30)))
		next = at - sp.From
	}
	if event > eventBulk || next >= n {
		return 0, false, errRange
	}
	if event == eventDistance {
		for p := e.nextSuspect(sp.expected, i, next); p < next && len(e.alarms) < maxAlarms; p = e.nextSuspect(sp.expected, p+1, next) {
			e.alarms = append(e.alarms, suspectKey(sp.expected, p))
		}
	}
	for _, key := range e.alarms {
		e.suspects[key] = max(e.suspects[key]-1, leastScore)
	}
	e.changed, e.quiet = 0, b.patience()-4
	return next, edited, nil
}

// storeDifferences takes the span from i on past the models, as bsdiff would.
func (b *lane) storeDifferences(sp *span, i int) error {
	target := b.data[sp.At+i : sp.End()]
	if !b.coder.Decoding() {
		b.stored = offheap.Append(b.arena, b.stored, target...)
		for k, differences := 0, b.stored[len(b.stored)-len(target):]; k < len(differences); k++ {
			differences[k] -= sp.expected[i+k]
		}
		b.overspent = true
		return nil
	}
	differences := make([]byte, min(len(target), literalBlock))
	for block := range slices.Chunk(target, literalBlock) {
		if _, err := io.ReadFull(b.storedReader, differences[:len(block)]); err != nil {
			return err
		}
		for k := range block {
			block[k] += differences[k]
		}
	}
	return nil
}

// passSuspects flags each suspect from i on, up to the edited one, and returns its position.
func (b *lane) passSuspects(sp *span, i, edit int) int {
	e, n := &b.edits, len(sp.expected)
	e.changed, e.quiet = 0, atSuspect
	for i = e.nextSuspect(sp.expected, i, n); i < n && len(e.alarms) < maxAlarms; i = e.nextSuspect(sp.expected, i+1, n) {
		b.prepare(sp, i)
		if e.flag.Flag(i == edit) {
			return i
		}
		e.alarms = append(e.alarms, suspectKey(sp.expected, i))
	}
	return n
}

// codeByte codes whether the span's i'th byte is edited, unless that is known, and how.
func (b *lane) codeByte(sp *span, i int, edited bool) {
	e, at := &b.edits, sp.At+i
	expected := sp.expected[i]
	if edited {
		e.quiet = afterLeap
	}
	b.prepare(sp, i)
	e.replacements[expected] <<= 1
	if !edited && !e.flag.Flag(b.data[at] != expected) {
		e.renaming.learn(e.registers, expected, expected)
		e.changed <<= 1
		e.quiet++
		return
	}
	if i >= 2 && e.changed&3 == 0 {
		score := &e.suspects[suspectKey(sp.expected, i)]
		*score = min(*score+editScore, mostScore)
	}
	b.prepareValue(sp, i)
	var change byte
	if b.version < version.Second {
		change = byte(e.value.Symbol(uint32(b.data[at]-expected), 8))
	} else {
		change = b.codeEdit(sp, i)
	}
	if b.coder.Decoding() {
		b.data[at] = expected + change
	}
	e.replacements[expected] |= 1
	e.renaming.learn(e.registers, expected, expected+change)
	if e.changed&1 == 0 {
		e.gaps = e.gaps<<8 | uint64(min(e.quiet, 255))
	}
	e.lastByRole[e.role] = uint64(change)
	e.carry = (int(expected) + int(int8(change))) >> 8 & 3
	e.changed, e.changes, e.quiet, e.replaced = e.changed<<1|1, e.changes<<8|uint64(change), 0, e.replaced<<8|uint64(expected)
}

// prepare sets the flag's contexts for the span's i'th byte.
func (b *lane) prepare(sp *span, i int) {
	e, at := &b.edits, sp.At+i
	if e.flag == nil && b.version >= version.Second {
		e.flag, e.value = b.coder.NewModel(flagShape), b.coder.NewModel(valueShape)
	} else if e.flag == nil {
		e.flag = b.coder.NewModel(mix.Shape{Contexts: 15, Guesses: 1, Coarse: 4 * 4, Fine: 64})
		e.value = b.coder.NewModel(mix.Shape{Contexts: 14, Guesses: 2, Coarse: 4 * 2, Fine: 64})
	}
	b.followKind(sp, i)
	b.enter(at)
	b.recall(at, sp.From-sp.At, 0)
	b.foresee(at)
	var window [4]byte
	copy(window[:], sp.expected[i:])
	ahead, past := uint64(binary.LittleEndian.Uint32(window[:])), b.before(at)
	_, e.place = b.fieldAt(sp, i)
	e.role, e.instruction = (at-b.origin)&3, uint64(at-b.origin)&7
	switch b.kind {
	case exe.X86Code:
		b.x86.advance(b.data, at)
		e.role, e.instruction = 4+b.x86.role(), b.x86.instruction()
	case exe.ARMCode:
		if b.tables != nil {
			e.instruction = turnedOperation(past, e.role)
		}
	case exe.Varints:
		b.varints.advance(b.data, at)
		e.role = 4 + b.varints.role()
		e.instruction = uint64(e.role) | uint64(b.varints.last[1]&0xff)<<8 | uint64(b.varints.last[0]&0xff)<<16
	}
	e.repeat = b.guess(0, at)
	e.repeat.Value -= byte(ahead)
	recent, quiet, old := e.changed&7, uint64(e.quiet), ahead&0xff
	carry := uint64(0)
	if e.changed&1 != 0 {
		carry = uint64(1 + e.carry)
	}
	where := uint64(e.place)<<8 | uint64(e.role)
	e.local, e.wasExpected = uint64(b.file+1)<<40, past
	if e.changed&1 != 0 {
		e.wasExpected = e.replaced
	}
	m := e.flag
	contexts := [15]uint64{
		e.local | old | e.wasExpected&0xff<<8,
		e.local | ahead&0xffff | e.changed&1<<16,
		e.changed&0xff | where<<8 | carry<<32,
		e.changed&0xffffffff | uint64(e.role)<<32,
		old | past&0xff<<8 | recent<<16,
		old | past&0xffff<<8 | recent<<24,
		past&0xffffff | recent<<24,
		ahead | recent<<32,
		ahead&0xffff | past&0xffffffff<<16 | recent<<48,
		e.changes&0xffff | quiet<<16 | carry<<32,
		e.gaps&0xffffff | quiet<<24 | e.changed&0xf<<40,
		e.instruction | recent<<40 | carry<<44 | uint64(e.place)<<48,
		e.instruction&0xff | old<<8 | recent<<16 | e.changes&0xff<<24,
		ahead>>8 | recent<<32,
		old | recent<<8 | where<<16,
	}
	m.Guesses[0] = e.repeat
	state := int(e.changed & 1)
	if e.quiet == atSuspect {
		state = 2
	}
	m.Coarse, m.Fine = int(b.kind)*4+state, e.role+32*min(e.place, 1)
	e.ahead = ahead
	if b.version >= version.Second {
		b.widenFlag(sp, i, &contexts)
	} else {
		copy(m.Contexts, contexts[:])
	}
}

// prepareValue sets the contexts of a difference, after prepare.
func (b *lane) prepareValue(sp *span, i int) {
	e, at := &b.edits, sp.At+i
	ahead, past := e.ahead, b.before(at)
	run := e.changed & 1
	old, recent, carry := ahead&0xff, e.changed&7, run*uint64(1+e.carry)
	where := uint64(e.place)<<8 | uint64(e.role)
	m := e.value
	contexts := [14]uint64{
		where | carry<<16 | recent<<20,
		e.changes&0xff | carry<<8 | where<<16,
		e.changes&0xffff | recent<<16,
		e.changes&0xffffffff | recent<<32,
		old | recent<<8 | where<<16,
		old | past&0xff<<8 | run<<16,
		old | past&0xffff<<8 | run<<24,
		e.local | old>>4 | e.wasExpected&0xff<<8 | run<<16,
		ahead | recent<<32 | e.changes&0xff*run<<40,
		e.local | ahead&0xffff | run<<16 | e.changes&0xff*run<<24,
		e.instruction | old<<40,
		e.instruction | carry<<40 | e.lastByRole[e.role]<<48,
		e.local | old | e.wasExpected&0xff<<8,
		e.gaps&0xff | uint64(e.quiet)<<8 | e.changes&0xffffff<<16,
	}
	m.Guesses[0] = e.repeat
	m.Guesses[1] = b.guess(1, at)
	m.Guesses[1].Value -= byte(old)
	m.Coarse, m.Fine = int(b.kind)*2+int(run), e.role+32*min(e.place, 1)
	if b.version >= version.Second {
		b.widenValue(sp, i, &contexts)
	} else {
		copy(m.Contexts, contexts[:])
	}
}
