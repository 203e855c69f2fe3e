package sim

import (
	"maps"
	"math/rand/v2"
	"slices"

	"lodestar/internal/lab/world"
	"lodestar/internal/logbook"
)

// gauge makes up what a real one reads of a lightly loaded computer: the same series, to as many digits, and each wanders a little.
type gauge struct {
	source string
	random *rand.Rand
	levels map[logbook.Key]float64
	reads  int
}

func newGauge(p *world.Process, source string) *gauge {
	return &gauge{source: source, random: rand.New(rand.NewPCG(p.Rand().Uint64(), 0)), levels: map[logbook.Key]float64{}}
}

func (g *gauge) read(apps map[string]logbook.Footing) (readings []logbook.Reading) {
	wander := func(app, name string, labels map[string]string, usual, step float64, digits int) {
		key := logbook.KeyOf(g.source, app, name, labels)
		if g.levels[key] == 0 {
			g.levels[key] = usual * (0.5 + g.random.Float64())
		}
		g.levels[key] *= 1 + step*(2*g.random.Float64()-1)
		readings = append(readings, logbook.Reading{Key: key, Value: logbook.Round(g.levels[key], digits)})
	}
	busy := func(app, name string, most int) {
		readings = append(readings, logbook.Reading{Key: logbook.KeyOf(g.source, app, name, nil), Value: float64(g.random.IntN(most+1)) / 100})
	}
	disk := map[string]string{"path": "/var/lib/lodestar"}
	busy("", logbook.MachineCPU, 20)
	wander("", logbook.MachineMemory, nil, 6e9, 0.004, 3)
	wander("", logbook.DiskFree, disk, 80e9, 0.0001, 4)
	wander("", logbook.DiskSize, disk, 250e9, 0, 4)
	for _, app := range slices.Sorted(maps.Keys(apps)) {
		busy(app, logbook.AppCPU, 4)
		wander(app, logbook.AppMemory, nil, 80e6, 0.002, 3)
		if g.reads%10 == 0 {
			wander(app, logbook.AppData, nil, 20e6, 0.001, 3)
		}
	}
	g.reads++
	return readings
}

// sample is for a controller that has no agent to do that.
func (g *gauge) sample(p *world.Process, record func([]logbook.Reading)) {
	record(g.read(nil))
	p.After(logbook.SampleGap(p), func() { g.sample(p, record) })
}
