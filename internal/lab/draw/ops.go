package draw

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/internal/lab/scenario"
)

type app struct {
	name     string
	tooBig   bool
	versions int
	// waved is set once it has had waves, and halted if those may never all open.
	waved, halted bool
	// past has the versions intended on each cluster since it was last removed
	// or rolled back there: true for a healthy one.
	past map[string][]bool
}

func (d *drawer) drawApps() []*app {
	d.line(scenario.HeaderFile, "apps:")
	var apps []*app
	for i := range d.between(1, 4) {
		a := &app{name: fmt.Sprint("a", i), tooBig: i > 0 && d.chance(0.1), past: map[string][]bool{}}
		size, preinstalled := d.scale(50e3, 20e6), d.someClusters(0.7)
		if a.tooBig {
			size, preinstalled = quota+1, nil
		}
		for _, name := range preinstalled {
			a.past[name] = []bool{true}
		}
		d.line(scenario.HeaderFile, "  - {name: %s, size: %.0f, kind: binary, replicas: %d, preinstalled: %s}", a.name, size, d.between(1, mostReplicas), list(preinstalled))
		apps = append(apps, a)
	}
	return apps
}

func (d *drawer) someClusters(share float64) (names []string) {
	for _, c := range d.clusters {
		if d.chance(share) {
			names = append(names, c.name)
		}
	}
	return names
}

func list(names []string) []byte {
	text, _ := json.Marshal(append([]string{}, names...)) // strings always encode
	return text
}

func (d *drawer) drawOps(apps []*app) {
	var times []time.Duration
	for range d.between(3, 15) {
		for at := d.moment(); at < d.duration; at += d.span(time.Second, 10*time.Minute) {
			times = append(times, at)
			if d.chance(0.6) {
				break
			}
		}
	}
	slices.Sort(times)
	for _, at := range times {
		if rest := d.drawOp(pick(d, apps...)); rest != "" {
			d.line(scenario.OpsFile, `{"at":"%v","operator":"op%d",%s}`, at, d.IntN(3), rest)
			d.opTimes = append(d.opTimes, at)
		}
	}
	d.resumeHalted(apps)
}

func (d *drawer) drawOp(a *app) string {
	targets := d.someClusters(0.8)
	kind := pick(d, scenario.Deploy, scenario.Deploy, scenario.Deploy, scenario.Deploy, scenario.Rollback, scenario.Rollback, pick(d, scenario.Deploy, scenario.Remove))
	if d.chance(0.1) {
		kind = scenario.Remove
	}
	targets = slices.DeleteFunc(targets, func(name string) bool {
		past := a.past[name]
		return kind == scenario.Remove && len(past) == 0 || kind == scenario.Rollback && (len(past) < 2 || !past[len(past)-2])
	})
	if len(targets) == 0 {
		return ""
	}
	text := fmt.Sprintf(`"op":%q,"app":%q,"clusters":%s`, kind, a.name, list(targets))
	extras, deferred := d.opExtras(kind)
	a.halted = a.halted || a.waved
	if kind == scenario.Deploy {
		waves := d.drawWaves(targets)
		extras, deferred, a.waved = extras+waves, deferred || waves != "", a.waved || waves != ""
	}
	text += extras + d.drawFix(kind, a.versions)
	flag := pick(d, `,"broken":true`, `,"required":true`, "", "", "", "")
	if deferred && flag == `,"required":true` {
		flag = "" // the ground would refuse whatever followed it
	}
	a.halted = a.halted || a.waved && flag == `,"broken":true`
	for _, name := range targets {
		switch {
		case a.tooBig:
		case kind == scenario.Deploy:
			a.past[name] = append(a.past[name], flag != `,"broken":true` && !deferred)
		case kind == scenario.Rollback:
			a.past[name] = []bool{true}
		default:
			a.past[name] = nil
		}
	}
	switch kind {
	case scenario.Remove:
		return text
	case scenario.Rollback:
		return text + `,"priority":"urgent"`
	}
	a.versions++
	change := pick(d, 0, 1, d.scale(0.001, 0.5), d.scale(0.001, 0.5), d.scale(0.001, 0.5))
	return text + fmt.Sprintf(`,"version":%d,"change":%.4f,"priority":%q%s`, a.versions, change, pick(d, "urgent", "routine", "routine", "bulk"), flag)
}

// opExtras is the further fields of an op, and whether they may keep it from running.
func (d *drawer) opExtras(kind scenario.OpKind) (fields string, deferred bool) {
	switch {
	case kind == scenario.Remove && d.chance(0.7):
		return `,"purge":true`, false
	case kind != scenario.Deploy:
	case d.chance(0.1):
		return fmt.Sprintf(`,"staged":"%v"`, d.span(time.Minute, 5*time.Hour)), true
	case d.chance(0.1):
		return fmt.Sprintf(`,"pausedAfter":"%v","pausedFor":"%v"`, d.span(time.Second, time.Hour), d.span(time.Second, 5*time.Hour)), true
	case d.chance(0.2):
		return `,"secret":true`, false
	}
	return "", false
}

// drawWaves is an op's waves, if it has any.
func (d *drawer) drawWaves(targets []string) string {
	if len(targets) < 2 || !d.chance(0.3) {
		return ""
	}
	var waves []string
	for _, index := range d.Perm(len(targets))[:d.between(1, len(targets)-1)] {
		waves = append(waves, string(list(targets[index:index+1])))
	}
	return fmt.Sprintf(`,"waves":[%s]`, strings.Join(waves, ","))
}

// resumeHalted deploys to every cluster an app whose waves may have halted: a canary
// failed, or skipped the generation for a newer one.
func (d *drawer) resumeHalted(apps []*app) {
	for _, a := range apps {
		if a.halted && !a.tooBig {
			a.versions++
			d.line(scenario.OpsFile, `{"at":"%v","operator":"op0","op":"deploy","app":%q,"clusters":%s,"version":%d,"change":0.1}`, d.duration, a.name, list(d.someClusters(1)), a.versions)
			d.opTimes = append(d.opTimes, d.duration)
		}
	}
}
