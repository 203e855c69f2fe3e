package draw

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/spec"
)

// drawBearers gives some cases' sites bearers, beside or in place of their planned links. Each gets a
// free one that carries all work in the end, and a dear one whose budget is soon spent.
func drawBearers(c *Case) (err error) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 2)), files: c.Files, duration: c.Scenario.Duration}
	if !d.chance(0.25) {
		return nil
	}
	longest := 3 * time.Hour
	if c.Near {
		longest = 10 * time.Minute // its checker allows little time for delivery
	}
	hubs, rows := []string{spec.GroundName}, []string{}
	for _, site := range c.Scenario.Fleet.Sites()[1:] {
		hub := pick(d, hubs...)
		if c.Scenario.Cluster(site.Name) == nil {
			hubs = append(hubs, site.Name)
		}
		if len(rows) > 0 && d.chance(0.4) {
			continue
		}
		routed := d.chance(0.3)
		address := fmt.Sprintf("127.65.%d.2", site.Node)
		free, dear := "via: wwan0", "via: eth2"
		if routed {
			free, dear = "standby: false", "seenFrom: ["+address+"]"
		}
		// What a site has in flight when its router switches is beyond its control.
		budget := pick(d, "2MB/day", "8MB/day", "30MB/month")
		if routed {
			budget = "30MB/month"
		}
		bearers := fmt.Sprintf("{name: lte, to: %s, %s%s}, {name: sat, to: %s, %s, budget: %s%s%s}", hub, free, pick(d, "", "", ", limit: 60kB/s"),
			hub, dear, budget, pick(d, "", ", standby: true"), pick(d, "", ", cost: 6/MB", ", cost: 6/MB, carries: all", ", carries: urgent"))
		named := fmt.Sprintf("{name: %s, ", site.Name)
		d.files[scenario.FleetFile] = bytes.Replace(d.files[scenario.FleetFile], []byte(named), []byte(named+"bearers: ["+bearers+"], "), 1)
		rows = append(rows,
			fmt.Sprintf("{node: %d, name: lte, rate: %.0f, %s}", site.Node, d.scale(100e3, 2e6), d.drawService(routed, longest)),
			fmt.Sprintf("{node: %d, name: sat, rate: %.0f, address: %s, %s}", site.Node, d.scale(11e3, 200e3), address, d.drawService(routed, longest)))
	}
	d.line(scenario.WeatherFile, "bearers: [%s]", strings.Join(rows, ", "))
	c.Scenario, err = d.files.Parse(c.Scenario.Name)
	return err
}

func (d *drawer) drawService(routed bool, longest time.Duration) string {
	spells := func(most int) string {
		var list []string
		for range d.between(0, most) {
			start := d.moment()
			list = append(list, fmt.Sprintf("{start: %v, end: %v}", start, start+d.span(10*time.Second, longest)))
		}
		return "[" + strings.Join(list, ", ") + "]"
	}
	return fmt.Sprintf("delay: %.3f, loss: %.4f, routed: %v, moves: [%v], down: %s, deaf: %s, noUDP: %s",
		d.scale(0.02, 0.6), d.scale(0.0005, 0.08), routed, d.moment(), spells(3), spells(1), spells(1))
}
