package units_test

import (
	"testing"
	"time"

	"lodestar/internal/platform/units"
)

func TestATimeNeedsItsZone(t *testing.T) {
	want := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	for _, text := range []string{"2030-01-02T03:04:05Z", "2030-01-02 04:04:05+01:00", "2030-01-02T01:04:05-0200"} {
		if got, err := units.ParseTime(text); err != nil || !got.Equal(want) {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"2030-01-02T03:04:05", "2030-01-02", "01/02/2030 03:04:05Z", ""} {
		if got, err := units.ParseTime(text); err == nil {
			t.Errorf("%q was read as %v", text, got)
		}
	}
}
