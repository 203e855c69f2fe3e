package standin

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/stage"
	"lodestar/internal/protocol/spec"
)

const (
	replicas    = 3
	fewestSites = 5
	// mostSites keeps the sites' ports below those that the kernel hands out.
	mostSites     = 9000
	sitesPerRelay = 10
	// One site in closedEvery has no contact until the run is long over, so its work waits.
	closedEvery = 5
	// One window in roamEvery is with the next relay, so that no relay's sites can be planned alone.
	roamEvery = 10
	rings     = 10

	groundNode   contact.Node = 1
	firstRelay   contact.Node = 2
	firstCluster contact.Node = 10_000

	trunkRate = 125_000_000
	// firstWindow is open from the start. The later ones come one in each windowGap.
	firstWindow = 5 * time.Hour
	windowGap   = 6 * time.Hour
)

// The targets that the phases deploy to.
var (
	everySite = api.Targets{Labels: map[string]string{"fleet": "all"}}
	openSites = api.Targets{Labels: map[string]string{"contact": "open"}}
)

// layout is a wide fleet and its plan. The first cluster is the ground's own
// neighbour, so a notice that it has is one that the ground has put on the wire.
type layout struct {
	fleet   spec.Fleet
	windows int
	seed    uint64
}

func newLayout(options Options, host string, now time.Time) *layout {
	l := &layout{windows: options.Windows, seed: options.Seed}
	port := stage.DefaultPort
	next := func(ports int) spec.Address {
		port += ports
		return spec.Address{Host: host, Port: port}
	}
	const portsPerNode = 10
	l.fleet.Epoch = now.Truncate(time.Second).UTC()
	l.fleet.Ground = spec.Site{Name: spec.GroundName, Node: groundNode, Addresses: []spec.Address{next(portsPerNode), next(portsPerNode), next(portsPerNode)}}
	next(portsPerNode)
	for i := range max(2, options.Sites/sitesPerRelay) {
		site := spec.Site{Name: fmt.Sprintf("relay-%03d", i), Node: firstRelay + contact.Node(i), Addresses: []spec.Address{next(1)}}
		l.fleet.Relays = append(l.fleet.Relays, spec.Relay{Site: site, Storage: 20e9})
	}
	draw := rand.New(rand.NewPCG(options.Seed, 0))
	for i := range options.Sites {
		labels := map[string]string{"fleet": "all", "contact": "open", "ring": strconv.Itoa(i / closedEvery % rings)}
		if closed(i) {
			labels["contact"] = "closed"
		}
		site := spec.Site{Name: fmt.Sprintf("site-%04d", i), Node: firstCluster + contact.Node(i), Addresses: []spec.Address{next(1)}}
		l.fleet.Clusters = append(l.fleet.Clusters, spec.Cluster{Site: site, Machines: drawMachines(draw), Quota: 100e9, Labels: labels})
	}
	return l
}

func closed(site int) bool { return site%closedEvery == closedEvery-1 }

// drawMachines gives 2,000 sites about 50,000 machines, and most of them five or fewer.
func drawMachines(draw *rand.Rand) int {
	switch share := draw.Float64(); {
	case share < 0.008:
		return 1000
	case share < 0.078:
		return 200
	default:
		return 1 + draw.IntN(5)
	}
}

// relayOf is the relay that serves a site in one of its windows. Sites that
// are near in number have different relays, as their labels do.
func (l *layout) relayOf(site, window int) contact.Node {
	place := site / closedEvery
	if window%roamEvery == roamEvery-1 {
		place++
	}
	return firstRelay + contact.Node(place%len(l.fleet.Relays))
}

// planFile is the plan in ION's form. Every window but those that are open at the start comes later by shift.
func (l *layout) planFile(shift time.Duration) (file []byte) {
	draw, end := rand.New(rand.NewPCG(l.seed, 1)), time.Duration(l.windows+2)*windowGap
	for _, relay := range l.fleet.Relays {
		file = appendWindow(file, groundNode, relay.Node, 0, end, trunkRate)
	}
	file = appendWindow(file, groundNode, firstCluster, 0, end, trunkRate)
	for site := 1; site < len(l.fleet.Clusters); site++ {
		for window := range l.windows {
			start := shift + time.Duration(window+1)*windowGap + time.Duration(draw.IntN(4*3600))*time.Second
			length, rate := time.Duration(600+draw.IntN(3600))*time.Second, 125*(256+draw.Int64N(9744))
			if window == 0 && !closed(site) {
				start, length = 0, firstWindow
			}
			file = appendWindow(file, l.relayOf(site, window), l.fleet.Clusters[site].Node, start, start+length, rate)
		}
	}
	return file
}

func appendWindow(file []byte, a, b contact.Node, start, end time.Duration, rate int64) []byte {
	for _, link := range []contact.Link{{From: a, To: b}, {From: b, To: a}} {
		span := fmt.Sprintf("+%.0f +%.0f %d %d", start.Seconds(), end.Seconds(), link.From, link.To)
		file = fmt.Appendf(file, "a contact %s %d\na range %s 0\n", span, rate, span)
	}
	return file
}

func (l *layout) plan(shift time.Duration) (*contact.Plan, error) {
	return contact.Parse("the plan", l.planFile(shift), l.fleet.Epoch)
}
