package upload

import "time"

// MaxBody is the most that a request carries. nginx refuses over 1 MiB by default.
const MaxBody = 768 << 10

const (
	leastWindow, mostWindow = 32 << 10, 8 << 20
	// queueTarget is how long a request may take while the window still grows.
	queueTarget = 2 * time.Second
)

// Window is how many bytes may be under way. It holds a few seconds of the
// line: whatever else shares the line, the connection's pings above all, waits
// behind those bytes. The zero value starts small.
type Window struct{ grown int64 }

// Size is the window now.
func (w *Window) Size() int64 { return leastWindow + w.grown }

// Note takes in that a request of some bytes was answered after a time.
func (w *Window) Note(bytes int64, took time.Duration) {
	if took < queueTarget {
		w.grown = min(w.grown+bytes, mostWindow-leastWindow)
	} else if took > 2*queueTarget {
		w.grown = max(w.grown-bytes/2, 0)
	}
}
