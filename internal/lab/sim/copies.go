package sim

import (
	"slices"
	"time"

	"lodestar/internal/dtn/custody"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// Copy is spare computers that boot with a copy of a relay's disk, or of a
// cluster's controllers', and run for a while. They have the radio, but reach
// none of the real site's nodes.
type Copy struct {
	Site         string
	At, Age, For time.Duration // Age is the disks'
	// Empty leaves them only the site's keys.
	Empty bool
}

func (r *run) copySite(c Copy) {
	r.calmAfter = max(r.calmAfter, c.At+c.For)
	r.world.At(c.At-c.Age, func() {
		for _, host := range r.copies(c.Site) {
			if c.Empty {
				host.Disk().Wipe()
			}
			r.world.At(c.At, func() {
				r.world.Logger("lab").Info("booting a copy", "host", host, "for", c.For)
				host.Start()
			})
			r.world.At(c.At+c.For, host.PowerOff)
		}
	})
}

// copies returns hosts that are down, with the site's disks as they are now.
func (r *run) copies(name string) (hosts []*world.Host) {
	clone := func(original *node, copied *world.Host) {
		copied.Disk().Restore(original.host.Disk().Snapshot())
		hosts = append(hosts, copied)
	}
	if at := slices.IndexFunc(r.scenario.Fleet.Relays, func(relay spec.Relay) bool { return relay.Name == name }); at >= 0 {
		clone(r.relay(name), r.world.NewHost("relay/"+name+"/copy", func(p *world.Process) {
			r.openCustody(&node{}, p, r.scenario.Fleet.Relays[at].Site, custody.Config{Blobs: p.Blobs()})
		}))
		return hosts
	}
	site, depots := r.world.NewSite(name+"-copy"), r.catalog.NewSite(0)
	for index := range lan.Replicas {
		original := r.controllerOf(name, index)
		clone(original, site.AddNamed(original.host.String()+"/copy", lan.Replica(index), func(p *world.Process) {
			n := &node{depot: depots.Open(p, lan.Replica(index)), controllers: original.controllers}
			mustStart(r.bootController(n, p, p.Net(), *r.scenario.Cluster(name), index))
		}))
	}
	return hosts
}
