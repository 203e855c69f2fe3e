package units

import (
	"fmt"
	"strings"
	"time"
)

// ParseDuration reads a Go duration, which may hold spaces and begin with a
// number of whole days: 90s, 1h 30m, 400d.
func ParseDuration(text string) (time.Duration, error) {
	compact := strings.Join(strings.Fields(text), "")
	days, rest, hasDays := strings.Cut(compact, "d")
	if !hasDays {
		days, rest = "0", compact
	} else if rest == "" {
		rest = "0"
	}
	inHours, dayErr := time.ParseDuration(days + "h")
	remainder, err := time.ParseDuration(rest)
	const mostDays = 36500 * time.Hour
	if err != nil || dayErr != nil || inHours < 0 || inHours > mostDays {
		return 0, fmt.Errorf("%q is not a duration such as 30s, 5m or 1h30m", text)
	}
	return 24*inHours + remainder, nil
}
