package draw_test

import (
	"strings"
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/sim"
)

func TestSeedsStrainTheGroundAndItsBuilders(t *testing.T) {
	t.Parallel()
	for awaited, draws := range map[string]func(*draw.Case) bool{
		"a builder failed to check": func(c *draw.Case) bool { return len(c.Workshop.Builders) > 3 },
		"overloaded=true":           func(c *draw.Case) bool { return c.Rush != nil },
	} {
		t.Run(awaited, func(t *testing.T) {
			t.Parallel()
			var log strings.Builder
			for seed, played := uint64(2), 0; !strings.Contains(log.String(), awaited); seed += 2 {
				drawn, err := draw.New(seed)
				if err != nil || played == 20 {
					t.Fatalf("%d seeds never logged it: %v", played, err)
				}
				if !draws(drawn) {
					continue
				}
				log.Reset()
				_, err = drawn.Play(t.Context(), sim.Options{Log: &log})
				if err != nil {
					t.Fatal(err)
				}
				played++
			}
		})
	}
}
