package upload

import "time"

const (
	// stretchSize is how many bytes are sent one way before it is judged.
	stretchSize = 24 << 20
	// stretchesBetween is how many are compressed before plain bytes, once found slower, are tried again.
	stretchesBetween = 8
)

// gear decides whether to compress. That takes a core for each 150 MB/s, which is less than a line within
// one building carries. Plain bytes are tried only while the line waits for the compressors, and stay only while they are quicker.
type gear struct {
	plain bool
	// These are of the present stretch. packing and posting are summed over its batches.
	began            time.Time
	bytes            int64
	packing, posting time.Duration
	// compressedRate is the last such stretch's, in plain bytes a second.
	compressedRate float64
	waits          int
}

// note takes in a batch that has been answered.
func (g *gear) note(now time.Time, bytes int64, packing, posting time.Duration) {
	g.bytes, g.packing, g.posting = g.bytes+bytes, g.packing+packing, g.posting+posting
	if g.bytes < stretchSize {
		return
	}
	rate := float64(g.bytes) / now.Sub(g.began).Seconds()
	switch {
	case !g.plain:
		g.compressedRate, g.waits = rate, max(g.waits-1, 0)
		g.plain = g.waits == 0 && g.packing > g.posting
	case rate < g.compressedRate:
		g.plain, g.waits = false, stretchesBetween
	}
	g.began, g.bytes, g.packing, g.posting = now, 0, 0, 0
}
