package match

import (
	"bytes"
	"encoding/binary"
)

const (
	// MostlyRepeats looks for so many probes, each of probeSize bytes, in a table of probeBits.
	probes, probeSize, probeBits = 64, 40, 14
	// The data is looked at once in each probeStride bytes, and each probe has a word at every such offset.
	probeStride = probeSize - 8
	// mostTries bounds the work where many probes have the same word.
	mostTries = 8
)

// MostlyRepeats reports whether half of data[targetAt:] is also somewhere before its own place, going by some samples.
func MostlyRepeats(data []byte, targetAt int) bool {
	size := len(data) - targetAt - probeSize
	if size < 0 {
		return false
	}
	startOf := func(probe int) int { return targetAt + size*(2*probe+1)/(2*probes) }
	slot := func(at int) uint64 { return binary.LittleEndian.Uint64(data[at:]) * golden >> (64 - probeBits) }
	// Each entry is one more than a word's number. A word links to the one that had its slot before, since probes may be alike.
	var table [1 << probeBits]uint16
	var earlier [probes * probeStride]uint16
	for word := range earlier {
		entry := &table[slot(startOf(word/probeStride)+word%probeStride)]
		earlier[word], *entry = *entry, uint16(word+1)
	}
	var found [probes]bool
	count := 0
	for at := 0; at+8 <= len(data) && 2*count < probes; at += probeStride {
		for link, tries := &table[slot(at)], 0; *link != 0 && tries < mostTries; tries++ {
			word := int(*link - 1)
			probe, from := word/probeStride, at-word%probeStride
			start := startOf(probe)
			if found[probe] || from >= start { // It need not be met again.
				*link = earlier[word]
				continue
			}
			if from >= 0 && bytes.Equal(data[from:from+probeSize], data[start:start+probeSize]) {
				found[probe], count = true, count+1
			}
			link = &earlier[word]
		}
	}
	return 2*count >= probes
}
