package units

import (
	"fmt"
	"strings"
	"time"
)

// ParseTime reads RFC 3339, also with a space for its T or no colon in its
// offset. A time with no zone is ambiguous, and refused.
func ParseTime(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700"} {
		if parsed, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, fmt.Errorf("expected a time with its zone, such as 2027-03-01T06:00:00Z, not %q", text)
}
