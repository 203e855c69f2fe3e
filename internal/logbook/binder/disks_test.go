package binder

import (
	"math"
	"testing"

	"lodestar/internal/logbook"
)

func TestADiskIsForecastOnlyFromASteadyFall(t *testing.T) {
	const gb = 1e9
	for name, c := range map[string]struct {
		free func(hours float64) float64
		// warned is when it should first be said to fill, and full when that should be at the end, in hours.
		warned, full float64
	}{
		"idle":                  {free: func(float64) float64 { return 5 * gb }},
		"one large file":        {free: func(h float64) float64 { return 50*gb - 49*gb*min(1, math.Floor(h/5)) }},
		"filling for a year":    {free: func(h float64) float64 { return 100*gb - h*0.01*gb }},
		"filling in ten hours":  {free: func(h float64) float64 { return (10 - h) * gb }, warned: 0.7, full: 10},
		"filling in four days":  {free: func(h float64) float64 { return (96 - h) * gb }, warned: 6.2, full: 96},
		"filling, then cleared": {free: func(h float64) float64 { return (10 - h*(1-min(1, math.Floor(h/4)))) * gb }, warned: 0.7},
		"full":                  {free: func(float64) float64 { return 0 }, warned: 0.2, full: 8},
	} {
		d, key, warned := disks{}, logbook.KeyOf("machine/0", "", logbook.DiskFree, nil), 0.0
		for start := int64(0); start < 8*hour; start += 600 {
			series := logbook.Series{}
			for at := start + 60; at <= start+600; at += 60 {
				series[key] = append(series[key], logbook.Sample{Time: at, Value: logbook.Round(c.free(float64(at)/hour), 4)})
			}
			if d.read(series.Pages()[0]) && warned == 0 {
				warned = float64(start+600) / hour
			}
		}
		if full := float64(d[key].full) / hour; math.Abs(warned-c.warned) > 0.15 || math.Abs(full-c.full) > 0.05*c.full {
			t.Errorf("%s: warned after %.2f hours, and full after %.2f", name, warned, full)
		}
	}
}
