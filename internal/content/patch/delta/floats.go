package delta

import (
	"fmt"
	"io"

	"lodestar/internal/content/patch/floats"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/version"
)

// One of these starts a delta that package floats wrote. No other has tables of no bits.
const floatsHead, swiftFloatsHead = "\x00\x00", "\x01\x00"

// mostFloats bounds such a delta's targets, since it is made on one core, and on the heap.
const mostFloats = 32 << 20

// suitsFloats reports whether the targets are mostly numbers, of which few are the same as before.
func (u Unit) suitsFloats(o Options) bool {
	targetAt := u.targetAt()
	target := u.Data[targetAt:]
	if u.Version < version.Second || len(target) > mostFloats || !floats.Likely(target) {
		return false
	}
	if o.swift(u.Version, len(u.Data)) {
		return !match.MostlyRepeats(u.Data, targetAt)
	}
	arena := u.arena()
	defer arena.Free()
	// With these costs, a segment must be all but exact.
	search := match.Options{Stride: 2 * randomStride, Tries: 2, Leap: 16, Random: true, Prices: match.Prices{Literal: 4, Miss: 200, MissAgain: 200, Switch: 128}, Hints: o.Hints}
	same := 0
	for _, s := range match.NewFinder(arena, u.Data, targetAt, search).Find([]match.Range{{Start: targetAt, End: len(u.Data)}}) {
		same += s.Len
	}
	return same < len(target)/2
}

func (u Unit) encodeFloats(w io.Writer, swiftly bool) ([]Cost, error) {
	source, target := u.Data[:u.targetAt()], u.Data[u.targetAt():]
	head, encode := floatsHead, floats.Encode
	if swiftly {
		head, encode = swiftFloatsHead, floats.EncodeSwiftly
	}
	code := append([]byte(head), encode(source, target)...)
	costs := make([]Cost, len(u.Targets))
	for i, size := range u.Targets {
		costs[i].Bytes = size * len(code) / len(target)
	}
	_, err := w.Write(code)
	return costs, err
}

func (u Unit) decodeFloats(code []byte, decode func(source, target, code []byte) error) error {
	source, target := u.Data[:u.targetAt()], u.Data[u.targetAt():]
	if len(target) > mostFloats {
		return ErrMalformed
	} else if err := decode(source, target, code); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}
