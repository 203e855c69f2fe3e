package release

// A node's memory grows with the count of a release's entries. These are the bytes that each
// takes at the peak of an install or a patch; see journal/large-releases.md.
const (
	AgentBytesPerEntry      = 700
	ControllerBytesPerEntry = 1000
	GroundBytesPerEntry     = 2000
)

// EntriesWithin is how many entries a release may have for a node with some memory, of which a
// quarter is left for all else. It is 0, for no limit, if that is MaxEntries or the memory is not known.
func EntriesWithin(memory, bytesPerEntry int64) int {
	if entries := memory * 3 / 4 / bytesPerEntry; entries < MaxEntries {
		return int(entries)
	}
	return 0
}

// FewerEntries is the stricter of two results of EntriesWithin.
func FewerEntries(a, b int) int {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// chunksPerEntry take as much memory as an entry does; see journal/very-large-releases.md.
const chunksPerEntry = 4

// Weight is the count of entries, up to MaxEntries, that would take as much memory as the release.
func (m *Manifest) Weight() int {
	return min(len(m.entries)+max(len(m.chunks)-len(m.entries), 0)/chunksPerEntry, MaxEntries)
}
