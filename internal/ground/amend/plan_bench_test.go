package amend_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/amend"
	"lodestar/internal/protocol/spec"
)

// BenchmarkALongPlan reads and drafts a file of 500,000 contacts for 2,000 clusters, all of which move by a minute.
func BenchmarkALongPlan(b *testing.B) {
	const relays, clusters, passes = 200, 2000, 125
	sites := spec.Fleet{Ground: spec.Site{Name: spec.GroundName, Node: 1}}
	planAt := func(shift time.Duration) *contact.Plan {
		var s contact.Schedule
		for k := range relays {
			s.Contacts = append(s.Contacts, contact.Always(1, contact.Node(2+k), 1e8, 0), contact.Always(contact.Node(2+k), 1, 1e8, 0))
		}
		for k := range clusters * passes {
			relay, cluster := contact.Node(2+k%relays), contact.Node(1000+k%clusters)
			start := epoch.Add(shift + time.Duration(k/clusters)*6*time.Hour + time.Duration(k%997)*time.Second)
			pass := contact.Contact{From: relay, To: cluster, Start: start, End: start.Add(time.Hour), Rate: 32000, Delay: time.Second}
			back := pass
			back.From, back.To = cluster, relay
			s.Contacts = append(s.Contacts, pass, back)
		}
		plan, _ := contact.NewPlan(s)
		return plan
	}
	for k := range relays {
		sites.Relays = append(sites.Relays, spec.Relay{Site: spec.Site{Name: fmt.Sprint("relay-", k), Node: contact.Node(2 + k)}})
	}
	for k := range clusters {
		sites.Clusters = append(sites.Clusters, spec.Cluster{Site: spec.Site{Name: fmt.Sprint("ship-", k), Node: contact.Node(1000 + k)}})
	}
	old, next := planAt(0), planAt(time.Minute).Schedule()
	charter := authority.Charter(sites, old.Encode())
	for name, file := range map[string][]byte{"ion": next.Text(contact.Copy{}), "csv": next.CSV(func(contact.Node) string { return "" }, contact.Copy{})} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				plan, _, err := amend.ReadPlan(api.NewPlan{File: file}, sites, old, epoch)
				if err == nil {
					_, err = amend.Plan(sites, charter, old, plan, false, epoch.Add(time.Hour))
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
