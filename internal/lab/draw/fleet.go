package draw

import (
	"fmt"
	"time"

	"lodestar/internal/lab/scenario"
)

// quota is ample for the drawn apps, but one that must be refused.
const quota = 2_000_000_000

func (d *drawer) drawFleet(name string, seed uint64) {
	d.line(scenario.HeaderFile, "name: %s\nseed: %d\nduration: %v\ndrain: %v\nrough: true", name, seed, d.duration, d.drain)
	numbers := d.Perm(50) // node numbers must carry no meaning
	next := func() int {
		numbers = numbers[1:]
		return numbers[0] + 1
	}
	mtu := 0
	if d.chance(0.2) {
		mtu = pick(d, 1280, d.between(1280, 1499))
	}
	d.line(scenario.WeatherFile, "links:\n  - {from: '*', to: '*', loss: %.4f, burst: %d, corrupt: 0.0002, duplicate: %.4f, reorder: %.4f, mtu: %d}",
		d.scale(0.0005, 0.08), d.between(1, 8), d.scale(0.0005, 0.03), d.scale(0.001, 0.05), mtu)
	d.line(scenario.WeatherFile, "outages:")
	failing := pick(d, 0, 0.05, 0.2)

	forwarders := []int{next()}
	d.line(scenario.FleetFile, "ground: {node: %d}\nrelays:", forwarders[0])
	for i := range d.between(1, 3) {
		name, node := fmt.Sprint("r", i), next()
		d.line(scenario.FleetFile, "  - {name: %s, node: %d, storage: %.0f}", name, node, d.scale(10e6, 300e6))
		d.attach(node, forwarders, failing)
		d.relays, forwarders = append(d.relays, name), append(forwarders, node)
	}
	d.line(scenario.FleetFile, "clusters:")
	for i := range d.between(1, 3) {
		c := d.drawSize(cluster{name: fmt.Sprint("c", i), machines: d.between(3, 6), node: next()})
		d.line(scenario.FleetFile, "  - {name: %s, node: %d, machines: %d, quota: %d}", c.name, c.node, c.machines, quota)
		d.attach(c.node, forwarders[pick(d, 0, 1, 1, 1):], failing)
		d.clusters = append(d.clusters, c)
	}
}

// attach gives a node a way from the ground and a way back.
func (d *drawer) attach(node int, parents []int, failing float64) {
	order := d.Perm(len(parents))
	first := parents[order[0]]
	if len(parents) == 1 || d.chance(0.4) {
		d.connect(first, node, true, failing)
		return
	}
	second := parents[order[1]]
	both := d.chance(0.7)
	d.connect(first, node, both, failing)
	d.connect(node, second, both, failing)
}

func (d *drawer) connect(from, to int, bothWays bool, failing float64) {
	period, delay := d.span(40*time.Minute, 3*time.Hour), pick(d, 3, 3, d.between(4, 1320), 1320)
	ways := [][2]int{{from, to}}
	if bothWays {
		ways = append(ways, [2]int{to, from})
	}
	if d.near {
		for _, way := range ways {
			where := fmt.Sprintf("+0 +%.0f %d %d", (d.duration + d.drain).Seconds(), way[0], way[1])
			d.line(scenario.ContactsFile, "a contact %s 100000\na range %s 3", where, where)
		}
		return
	}
	for slot := time.Duration(0); slot < d.duration+d.drain; slot += period {
		length := d.span(10*time.Minute, 30*time.Minute)
		start := slot + d.span(time.Second, period-length-time.Second)
		end := start + length
		for _, way := range ways {
			where := fmt.Sprintf("+%.0f +%.0f %d %d", start.Seconds(), end.Seconds(), way[0], way[1])
			d.line(scenario.ContactsFile, "a contact %s %.0f\na range %s %d", where, d.scale(32e3, 250e3), where, delay)
			if start < 2*d.duration && d.chance(failing) {
				cut := pick(d, [2]time.Duration{start, end}, [2]time.Duration{start + length/3, end}, [2]time.Duration{start, start + length/2})
				d.line(scenario.WeatherFile, "  - {from: %d, to: %d, start: %v, end: %v}", way[0], way[1], cut[0].Round(time.Second), cut[1].Round(time.Second))
			}
		}
	}
}

func (d *drawer) drawStandbys() map[string]int {
	standbys := map[string]int{}
	d.line(scenario.HeaderFile, "standbys:")
	for _, cluster := range d.clusters {
		standbys[cluster.name] = pick(d, 0, 0, 1, 2)
		if cluster.small > 0 {
			standbys[cluster.name] = 0
		}
		d.line(scenario.HeaderFile, "  %s: %d", cluster.name, standbys[cluster.name])
	}
	return standbys
}
