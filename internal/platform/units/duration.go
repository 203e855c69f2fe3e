package units

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var daysPattern = regexp.MustCompile(`^(\d{1,5})d(\d.*)?$`)

// ParseDuration reads a Go duration, which may hold spaces and begin with a
// number of whole days: 90s, 1h 30m, 400d.
func ParseDuration(text string) (time.Duration, error) {
	compact := strings.Join(strings.Fields(text), "")
	if parts := daysPattern.FindStringSubmatch(compact); parts != nil {
		days, _ := strconv.Atoi(parts[1]) // the pattern admits only digits
		compact = fmt.Sprintf("%dh%s", 24*days, parts[2])
	}
	duration, err := time.ParseDuration(compact)
	if err != nil {
		return 0, fmt.Errorf("%q is not a duration such as 30s, 5m or 1h30m", text)
	}
	return duration, nil
}
