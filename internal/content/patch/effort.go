package patch

import (
	"lodestar/internal/content/patch/delta"
	"lodestar/internal/content/patch/version"
)

// Effort is how much time, at both ends, to trade for bytes.
type Effort uint8

// The efforts.
const (
	// Best puts every new byte through the strong coder.
	Best Effort = iota
	// Fast is for a contact that is about to open.
	Fast
	// Quick is Best for a small change. Of a large one, most goes through zstd, or from version.Fourth LZMA if it is all new.
	Quick
	// Rough predicts addresses, but its edits and new bytes go through zstd. From version.Third it uses the swift coder.
	Rough
	// Raw opens nothing and predicts nothing. Before version.Third only random bytes, which are quick to search, go as a difference.
	Raw
)

// hurried reports whether an effort leaves out what is slow to find.
func (e Effort) hurried() bool { return e == Fast || e >= Rough }

// deltaOptions gives a unit its share, part over whole, of the strong coder's time.
func (m *maker) deltaOptions(part, whole int64) delta.Options {
	const least, quickAbove = 32 << 10, 1 << 30
	total := int64(32 << 20)
	switch {
	case m.effort == Best && m.version >= version.Second:
		return delta.Options{Thorough: true, Modelled: delta.Unlimited}
	case m.effort >= Rough:
		return delta.Options{Rough: true, Raw: m.effort == Raw, Modelled: least}
	case m.effort == Fast:
		total = 512 << 10
	case whole > 64<<20:
		total = 20 << 20
	}
	share := float64(part) / float64(max(whole, 1))
	return delta.Options{Thorough: m.effort != Fast && whole <= quickAbove, Modelled: max(int(float64(total)*share), least)}
}

// unitOptions are for one of some units whose targets take total bytes.
func (m *maker) unitOptions(u *unit, total int64) delta.Options {
	o := m.deltaOptions(int64(u.targetSize), total)
	// LZMA for all of a unit beats the strong coder for up to two thirds of it, and zstd for the rest.
	if m.effort == Quick && m.version >= version.Fourth && u.sourceSize == 0 && o.Modelled < u.targetSize/3*2 {
		o.Rough, o.Dense = true, true
	}
	// A unit has the cores to itself so far as it has the work, or the memory.
	o.Cores = max(int(8*int64(u.targetSize)/max(total, 1)), u.size()/(9<<20))
	if m.version >= version.Second {
		o.Cores = min(o.Cores, 4)
	}
	return o
}

// spares reports whether it pays to go through all of a large file, for the sake of the bytes in its changed chunks.
func (m *maker) spares(changed, size int64) bool {
	// A core gets through about this many bytes while a link of 1 Mbit/s carries one.
	const ratio = 256
	return m.version >= version.Second && !m.effort.hurried() && changed > size/ratio
}
