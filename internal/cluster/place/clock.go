package place

import "time"

// Hiccup is how long, in wall time, an agent may take to restart.
const Hiccup = 10 * time.Second

// Clock is the time of a View. It notes when any answer that depended on it will change.
type Clock struct {
	// Now is the time since the controller started.
	Now time.Duration
	// Speed is how much faster than wall time the fleet's time runs.
	Speed float64
	// NextChange is the first moment that was found not to have come, or 0.
	NextChange time.Duration
}

func (c *Clock) wall(d time.Duration) time.Duration { return time.Duration(float64(d) * c.Speed) }

// Grace is how long a machine may be down before its instances are replaced
// and its hook is given up. It covers a reboot.
func (c *Clock) Grace() time.Duration { return 2*time.Minute + c.wall(Hiccup) }

// passed reports whether d has passed since a moment.
func (c *Clock) passed(since, d time.Duration) bool {
	due := since + d
	if due > c.Now && (c.NextChange == 0 || due < c.NextChange) {
		c.NextChange = due
	}
	return due <= c.Now
}
