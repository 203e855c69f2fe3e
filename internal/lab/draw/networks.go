package draw

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/spec"
)

// drawNetworks puts some cases' sites on IP links. It has its own random numbers, so that it changes nothing else.
func drawNetworks(c *Case) (err error) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 1)), files: c.Files, duration: c.Scenario.Duration}
	if !d.chance(0.3) {
		return nil
	}
	var rows, downloads []string
	for _, site := range c.Scenario.Fleet.Sites() {
		router := ""
		if peers, hides := mayHide(c, site.Node); hides {
			router = d.drawRouter()
			from := d.moment()
			downloads = append(downloads, fmt.Sprintf("{from: %d, to: %d, start: %v, end: %v}", peers[0], site.Node, from, from+d.span(time.Minute, time.Hour)))
		}
		rows = append(rows, fmt.Sprintf("{node: %d%s}", site.Node, router))
	}
	d.line(scenario.WeatherFile, "ip: [%s]\ndownloads: [%s]", strings.Join(rows, ", "), strings.Join(downloads, ", "))
	if c.Near && d.chance(0.7) { // quick enough for congestion control
		d.files[scenario.ContactsFile] = []byte(strings.ReplaceAll(string(d.files[scenario.ContactsFile]), " 3\n", " 1\n"))
	}
	c.Scenario, err = d.files.Parse(c.Scenario.Name)
	return err
}

// mayHide reports whether a site may be behind a firewall: a cluster that can always call each of its senders.
func mayHide(c *Case, node contact.Node) (peers []contact.Node, may bool) {
	plan := c.Scenario.Plan
	peers = plan.Neighbours(node)
	oneWay := func(other contact.Node) bool {
		return slices.Contains(plan.Neighbours(other), node) != slices.Contains(peers, other)
	}
	isCluster := slices.ContainsFunc(c.Scenario.Fleet.Clusters, func(cluster spec.Cluster) bool { return cluster.Node == node })
	return peers, c.Near && isCluster && !slices.ContainsFunc(plan.Nodes(), oneWay)
}

func (d *drawer) drawRouter() string {
	blocked := d.moment()
	return fmt.Sprintf(", forgets: %v", d.span(30*time.Second, 5*time.Minute)) +
		pick(d, "", ", nat: true", fmt.Sprintf(", nat: true, moves: [%v, %v, %v]", d.moment(), d.moment(), d.moment())) +
		pick(d, "", "", fmt.Sprintf(", noUDP: [{start: %v, end: %v}]", blocked, blocked+d.span(time.Minute, 10*time.Minute)))
}
