package units_test

import (
	"testing"
	"time"

	"lodestar/internal/platform/units"
)

func TestSizes(t *testing.T) {
	for text, want := range map[string]units.Size{
		"0": 0, "100000000": 1e8, "4GB": 4e9, "4 GiB": 4 << 30, "4\u00a0gb": 4e9, "1.5T": 15e11, "512Mi": 512 << 20,
		"1_000": 1000, "2e8": 2e8, "1.5e+09": 15e8, "010": 10, "7 B": 7,
	} {
		if got, err := units.ParseSize(text); got != want || err != nil {
			t.Errorf("%q gave %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "-1", "1,5GB", "1.000", "4 gigs", "99999999PB", "GB"} {
		if got, err := units.ParseSize(text); err == nil {
			t.Errorf("%q gave %d", text, got)
		}
	}
	for size, want := range map[units.Size]string{0: "0 B", 999: "999 B", 999_600: "1 MB", 4 << 30: "4.29 GB"} {
		if size.String() != want {
			t.Errorf("%d prints as %s", size, size)
		}
	}
}

func TestDurations(t *testing.T) {
	for text, want := range map[string]time.Duration{"0": 0, "-5m0s": -5 * time.Minute, "1h 30m": 90 * time.Minute, "2d1h": 49 * time.Hour} {
		if got, err := units.ParseDuration(text); got != want || err != nil {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "30", "d", "-1d", "1h2d", "1d-1h", "999999d", "soon"} {
		if got, err := units.ParseDuration(text); err == nil {
			t.Errorf("%q gave %v", text, got)
		}
	}
}

func FuzzParseSize(f *testing.F) {
	f.Add("1.5 GiB")
	f.Fuzz(func(t *testing.T, text string) {
		if size, err := units.ParseSize(text); err == nil && size < 0 {
			t.Fatalf("%q gave %d", text, size)
		}
	})
}
