package pace

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// card is a disk whose times are worked out.
type card struct {
	latency time.Duration
	rate    float64
	next    int64
	stalls  []time.Duration
}

func (c *card) writeOut(_ *os.File, offset, length int64) (time.Duration, error) {
	if offset != c.next {
		return 0, errors.New("the portions do not join")
	}
	c.next += length
	c.stalls = append(c.stalls, c.latency+time.Duration(float64(length)/c.rate*float64(time.Second)))
	return c.stalls[len(c.stalls)-1], nil
}

// write returns the share of the card's rate that was used.
func (c *card) write(t *testing.T, p *Pacer, size int64) float64 {
	t.Helper()
	c.next, c.stalls = 0, nil
	if err := p.Write(nil, 0, size); err != nil || c.next != size {
		t.Fatalf("wrote %d of %d bytes: %v", c.next, size, err)
	}
	var total time.Duration
	for _, stall := range c.stalls {
		total += stall
	}
	return float64(size) / total.Seconds() / c.rate
}

func TestNoDiskIsKeptForLongAndNoneStandsIdle(t *testing.T) {
	for name, c := range map[string]struct {
		card
		longest time.Duration
		least   float64
	}{
		"a card":           {card{latency: 2 * time.Millisecond, rate: 5e6}, 60 * time.Millisecond, 0.9},
		"a spinning disk":  {card{latency: 8 * time.Millisecond, rate: 150e6}, 60 * time.Millisecond, 0.7},
		"a fast one":       {card{latency: 100 * time.Microsecond, rate: 2e9}, 20 * time.Millisecond, 0.98},
		"one that is away": {card{latency: 80 * time.Millisecond, rate: 100e6}, 170 * time.Millisecond, 0.25},
	} {
		if used := c.write(t, Over(c.writeOut), 1<<30); used < c.least || slices.Max(c.stalls) > c.longest {
			t.Errorf("%s wrote at %.2f of its rate, for up to %v at a stretch", name, used, slices.Max(c.stalls))
		}
	}
}

func TestADiskThatSlowsDownIsKeptForLongOnlyOnce(t *testing.T) {
	c := &card{rate: 2e9}
	p := Over(c.writeOut)
	c.write(t, p, 1<<30)
	c.rate = 5e6
	c.write(t, p, 1<<30)
	if slices.Max(c.stalls[1:]) > 2*moment {
		t.Errorf("a later portion took %v", slices.Max(c.stalls[1:]))
	}
	c.rate = 2e9
	c.write(t, p, 1<<30)
	if p.Portion() != mostPortion {
		t.Errorf("a portion is still %d bytes", p.Portion())
	}
}

func TestASyncReportsWhatAPortionMet(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	failure := errors.New("a bad block")
	failing := Over(func(*os.File, int64, int64) (time.Duration, error) { return 0, failure })
	if err := failing.Sync(file, 0, 1<<20); !errors.Is(err, failure) {
		t.Errorf("the sync gave %v", err)
	}
	if err := errors.Join(New().Sync(file, 0, 1<<20), file.Close()); err != nil {
		t.Error(err)
	}
	if err := New().Sync(file, 0, 1<<20); !errors.Is(err, os.ErrClosed) {
		t.Errorf("a closed file gave %v", err)
	}
}
