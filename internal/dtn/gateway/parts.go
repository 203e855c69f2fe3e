package gateway

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"lodestar/internal/dtn/link"
)

// A bundle that is too large for a gateway crosses as parts and a list of their
// hashes. Each is the payload of a wrapping bundle, after a byte that no bundle
// starts with.
const (
	partMark = 1
	listMark = 2
	// helloMark begins a hello, which needs no key.
	helloMark = 3

	// maxWhole leaves room for the wrapping in the 270 kB that a gateway must carry.
	maxWhole = 269_000
	partSize = 256 << 10
	// maxParts is how many are kept for a list that is not yet complete.
	maxParts = 2 * link.MaxBundle / partSize
	maxLists = 4
)

type partName = [sha256.Size]byte

// split cuts from the end. A bundle that is sent again has new headers and the
// same payload, so its parts are the same, and those of several tries add up.
func split(whole []byte) (payloads [][]byte) {
	list := []byte{listMark}
	for size := (len(whole)-1)%partSize + 1; len(whole) > 0; whole, size = whole[size:], partSize {
		name := sha256.Sum256(whole[:size])
		list, payloads = append(list, name[:]...), append(payloads, append([]byte{partMark}, whole[:size]...))
	}
	return append(payloads, list)
}

// joiner holds the newest parts and lists from one peer.
type joiner struct {
	parts map[partName][]byte
	order []partName
	lists [][]byte
}

// add takes a wrapping bundle's payload, and returns any bundle that is now whole.
func (j *joiner) add(payload []byte) (whole []byte) {
	switch {
	case len(payload) == 0 || payload[0] > listMark:
		return payload
	case payload[0] == partMark:
		j.keep(payload[1:])
	case len(payload[1:])%sha256.Size == 0 && len(payload)/sha256.Size <= link.MaxBundle/partSize:
		j.lists = append(j.lists[max(len(j.lists)+1-maxLists, 0):], payload[1:])
	}
	for _, list := range slices.Backward(j.lists) {
		whole = j.join(list)
		if whole != nil {
			*j = joiner{} // custody sends again whatever else was under way
			return whole
		}
	}
	return nil
}

func (j *joiner) keep(part []byte) {
	name := sha256.Sum256(part)
	if j.parts[name] != nil || len(part) > partSize {
		return
	}
	if j.parts == nil {
		j.parts = map[partName][]byte{}
	}
	j.parts[name], j.order = part, append(j.order, name)
	if len(j.order) > maxParts {
		delete(j.parts, j.order[0])
		j.order = j.order[1:]
	}
}

func (j *joiner) join(list []byte) []byte {
	var parts [][]byte
	for name := range slices.Chunk(list, sha256.Size) {
		part, held := j.parts[partName(name)]
		if !held {
			return nil
		}
		parts = append(parts, part)
	}
	if len(parts) == 0 {
		return nil
	}
	return bytes.Join(parts, nil)
}
