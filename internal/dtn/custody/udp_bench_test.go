package custody

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime/pprof"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/udp"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// startOpenFleet runs the relay and each cluster on its own loop, socket and disk, and gives the
// ground's links. The relay's are always open, and planned so fast that the nodes set the pace.
func startOpenFleet(b *testing.B, groundLoop loop.Loop) (groundLinks link.Links, nodes map[contact.Node]*Node) {
	const rate = 2e9
	fleet, _ := benchFleet()
	sites := []spec.Site{fleet.Relays[0].Site}
	conns := map[contact.Node]udp.Conn{ground: must(udp.Listen("127.0.0.1:0")), relayNode: must(udp.Listen("127.0.0.1:0"))}
	contacts := []contact.Contact{contact.Always(ground, relayNode, rate, 0), contact.Always(relayNode, ground, rate, 0)}
	for _, cluster := range fleet.Clusters {
		sites, conns[cluster.Node] = append(sites, cluster.Site), must(udp.Listen("127.0.0.1:0"))
		contacts = append(contacts, contact.Always(cluster.Node, relayNode, rate, 0), contact.Always(relayNode, cluster.Node, rate, 0))
	}
	plan := must(contact.NewPlan(contact.Schedule{Contacts: contacts}))
	open := func(l loop.Loop, self contact.Node) link.Links {
		links := udp.Open(l, link.Config{Self: self, Ground: ground, Plan: plan}, udp.Config{
			Conn: conns[self], Keys: func(contact.Node) ([32]byte, bool) { return [32]byte{1}, true },
			Addresses: func(peer contact.Node) []netip.AddrPort {
				return []netip.AddrPort{conns[peer].LocalAddr().(*net.UDPAddr).AddrPort()}
			},
		})
		b.Cleanup(func() { must(0, links.Close()) })
		return links
	}
	nodes = map[contact.Node]*Node{}
	for _, site := range sites {
		pprof.Do(b.Context(), pprof.Labels("site", site.Name), func(context.Context) { // for -tagfocus
			node, stop := startSite(site, b.TempDir(), plan, func(l loop.Loop) link.Links { return open(l, site.Node) })
			b.Cleanup(stop)
			if nodes[site.Node] = node; site.Node != relayNode {
				node.loop.Post(func() { node.Activate(1, 1) })
			}
		})
	}
	return open(groundLoop, ground), nodes
}

// sendOverUDP times a ground that sends a relay b.N patches, until arrived returns.
func sendOverUDP(b *testing.B, size int, prepare, arrived func(nodes map[contact.Node]*Node)) {
	l := newLoop()
	links, nodes := startOpenFleet(b, l)
	prepare(nodes)
	links.Start(&source{links: links, data: make([]byte, size), count: b.N})
	links.SetActive(true)
	timeBundles(b, size, func() {
		defer runLoop(l)()
		arrived(nodes)
	})
	b.ReportMetric(float64(links.Stats(relayNode).Total())/float64(b.N*size), "sent/byte")
}

func BenchmarkRelayAcceptsCustodyOverUDP(b *testing.B) {
	for _, size := range bundleSizes {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			sendOverUDP(b, size, func(map[contact.Node]*Node) {}, func(nodes map[contact.Node]*Node) { awaitCustody(nodes[relayNode], b.N) })
		})
	}
}

// The shipments go first, untimed. The time ends when the clusters have synced every piece.
func BenchmarkRelayAcceptsAndForwards(b *testing.B) {
	for _, size := range bundleSizes {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			shipments := shipmentsOfWholePatches(b.N, size)
			sendOverUDP(b, size, func(nodes map[contact.Node]*Node) {
				postShipments(nodes[relayNode], shipments, b.N)
				for i, shipment := range shipments {
					cluster := nodes[contact.Node(firstCluster+i)]
					await(cluster.loop, func() bool { return len(cluster.Shipment().Jobs) == len(shipment.Jobs) })
				}
			}, func(nodes map[contact.Node]*Node) {
				for i, shipment := range shipments {
					awaitShipment(nodes[contact.Node(firstCluster+i)], shipment)
				}
			})
		})
	}
}

// shipmentsOfWholePatches lists the first so many that wholePatch makes, a hundred to a job.
func shipmentsOfWholePatches(count, size int) []message.Shipment {
	data, shipments := make([]byte, size), make([]message.Shipment, benchClusters)
	for first := 0; first < count; first += 100 {
		job := message.Job{App: fmt.Sprint("app", first), Priority: message.Routine, Since: time.Now().Unix()}
		for number := first; number < min(first+100, count); number++ {
			id, _ := onlyPiece(number, data).PatchID()
			job.Patches = append(job.Patches, message.Patch{ID: id, Size: int64(size)})
		}
		jobs := &shipments[first/100%benchClusters].Jobs
		*jobs = append(*jobs, job)
	}
	return shipments
}

func awaitShipment(cluster *Node, shipment message.Shipment) {
	for _, job := range shipment.Jobs {
		await(cluster.loop, func() bool {
			for _, patch := range job.Patches {
				if _, whole := cluster.Received(patch.ID); !whole {
					return false
				}
			}
			return true
		})
	}
}
