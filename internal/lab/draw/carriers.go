package draw

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

// drawCarriers has some cases' sites share each hub's capacity: a rate for their contacts and free
// bearers, and one budget in place of those of their dear ones.
func drawCarriers(c *Case) (err error) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 59)), files: c.Files}
	// A copy of a hub sends beside the real one, and neither knows of the other.
	ofRelay := func(copied sim.Copy) bool { return c.Scenario.Cluster(copied.Site) == nil }
	if !d.chance(0.3) || slices.ContainsFunc(c.Copies, ofRelay) {
		return nil
	}
	fleet, text, carriers := c.Scenario.Fleet, d.files[scenario.FleetFile], ""
	for _, hub := range fleet.Sites()[:1+len(fleet.Relays)] {
		name, fastest := hub.Name, int64(100e3)
		for _, site := range fleet.Sites()[1:] {
			next, planned := c.Scenario.Plan.Next(hub.Node, site.Node, scenario.Epoch)
			named := fmt.Sprintf("{name: %s, ", site.Name)
			if planned && !bytes.Contains(text, []byte(named+"carrier")) {
				text, fastest = bytes.Replace(text, []byte(named), []byte(named+"carrier: beam-"+name+", "), 1), max(fastest, next.Rate)
			}
		}
		free := fmt.Sprintf("{name: lte, to: %s, ", name)
		text = bytes.ReplaceAll(text, []byte(free), []byte(free+"carrier: beam-"+name+", "))
		// The checkers allow time by each link's own rate, so no link is left much slower than that.
		carriers += fmt.Sprintf("  - {name: beam-%s, hub: %[1]s, rate: %.0fB/s}\n", name, float64(fastest)*d.scale(0.7, 2))

		dear := regexp.MustCompile(`(\{name: sat, to: ` + name + `, via: eth2), budget: [^,}]*`)
		count := len(dear.FindAll(text, -1))
		text = dear.ReplaceAll(text, []byte("$1, carrier: plan-"+name))
		carriers += fmt.Sprintf("  - {name: plan-%s, hub: %[1]s, budget: %dMB/%s}\n", name, max(count, 1)*pick(d, 4, 8, 30), pick(d, "day", "day", "month"))
	}
	d.files[scenario.FleetFile] = slices.Concat(text, []byte("carriers:\n"+carriers))
	c.Scenario, err = d.files.Parse(c.Scenario.Name)
	return err
}
