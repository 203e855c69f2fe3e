package upload

import "time"

const (
	// stretchSize is how many bytes are sent one way before it is judged.
	stretchSize = 24 << 20
	// stretchesBetween is how many are compressed before plain bytes, once found slower, are tried again.
	stretchesBetween = 8
	// slower is the share of the compressed rate below which they are. One stretch is too short to show a smaller gap.
	slower = 0.8
)

// gear decides whether to compress. That takes a core for each 150 MB/s, which is less than a line within
// one building carries. Plain bytes are tried only while the line waits for the compressors, and stay only while they are no slower.
type gear struct {
	plain bool
	// bytes are those of the present stretch. waited is set once a batch of it was posted in less time than it was packed.
	// Any one will do, since the others may have waited for a busy replica, which inflating only makes busier.
	bytes  int64
	waited bool
	// sent counts the bytes since began. That is over several stretches if they are plain, so that one stall does not end those.
	began time.Time
	sent  int64
	// compressedRate is the last such stretch's, in plain bytes a second.
	compressedRate float64
	waits          int
}

// note takes in a batch that has been answered.
func (g *gear) note(now time.Time, bytes int64, packing, posting time.Duration) {
	g.bytes, g.sent, g.waited = g.bytes+bytes, g.sent+bytes, g.waited || packing > posting
	if g.bytes < stretchSize {
		return
	}
	rate, waited := float64(g.sent)/now.Sub(g.began).Seconds(), g.waited
	g.bytes, g.waited = 0, false
	switch {
	case !g.plain:
		g.compressedRate, g.waits = rate, max(g.waits-1, 0)
		g.plain = g.waits == 0 && waited
	case rate < slower*g.compressedRate:
		g.plain, g.waits = false, stretchesBetween
	case g.sent < stretchesBetween*stretchSize:
		return
	}
	g.began, g.sent = now, 0
}
