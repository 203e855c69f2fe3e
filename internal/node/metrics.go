package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/depot"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/link"
	"lodestar/internal/node/config"
	"lodestar/internal/node/program"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
	"lodestar/internal/runtime/upgrade"
)

// HealthPath answers with a Health: 200 if it is ready, and otherwise 503.
const HealthPath = "/healthz"

// Health says whether a node can do its job.
type Health struct {
	Ready   bool   `json:"ready"`
	Leading bool   `json:"leading"`
	Problem string `json:"problem,omitempty"`
	// Copy is the address of a second computer that tries to start as this node.
	Copy string `json:"copy,omitempty"`
}

// reading is one look at a node. It is taken only when someone asks, so an
// idle node pays nothing for its metrics.
type reading struct {
	Health
	// heard is whether any neighbour has been heard since the start.
	heard bool
	// answered is whether one has shown that it hears this process. That may take a look at every
	// site, too much for each health check, so it is found only if forTrial is set.
	answered, forTrial bool
	// backlog keeps a node from being ready, but is no fault of its program,
	// which is sound if there is no other problem.
	backlog string
	sound   bool
	// samples stays empty if healthOnly is set.
	healthOnly bool
	samples    []sample
	// fleetProbe is the process's, which only the loop may read.
	fleetProbe func(done func(reading, error))
}

// sample becomes a metric off the loop.
type sample struct {
	kind       prometheus.ValueType
	name, help string
	value      float64
	// labels are names and values in turn.
	labels []string
}

func (p *process) serveMetrics() error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{p}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	takesAny := func() bool { return p.upgrader.Level == nil || takesAnyScraper(p.upgrader.Level()) } // a builder has no site
	mux.Handle("GET /metrics", forScrapers(p.secrets.MetricsToken, takesAny, promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})))
	mux.HandleFunc("GET "+HealthPath, func(w http.ResponseWriter, _ *http.Request) {
		health := p.read().Health
		w.Header().Set("Content-Type", "application/json")
		if !health.Ready {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(health) // the caller has gone
	})
	return p.serve(p.Listen.Plus(config.MetricsPort), nil, mux)
}

const readingPatience = 5 * time.Second

// read gives the node's health, without its metrics.
func (p *process) read() reading { return p.measure(reading{healthOnly: true}) }

// measure fills in a reading that says only what is wanted.
func (p *process) measure(wanted reading) reading {
	ctx, cancel := context.WithTimeout(context.Background(), readingPatience)
	defer cancel()
	asked := time.Now()
	r, err := loop.Ask(ctx, p.loop, func(done func(reading, error)) {
		r := wanted
		r.gauge("loop_delay_seconds", "How long this reading waited for the node's loop.", time.Since(asked).Seconds())
		use := p.loop.Use()
		r.add(prometheus.CounterValue, "loop_busy_seconds_total", "How long the node's loop has worked.", use.Busy.Seconds())
		r.add(prometheus.CounterValue, "loop_long_turns_total", "How often one piece of work has held the loop for over 100 ms.", float64(use.LongTurns))
		for _, probe := range p.probes {
			probe(&r)
		}
		r.fleetProbe = p.fleetProbe
		done(r, nil)
	})
	if err != nil {
		r.Problem = "the node's loop is not answering"
	}
	r.sound, r.Problem = r.Problem == "", cmp.Or(r.Problem, r.backlog)
	r.Ready = r.Problem == ""
	r.gauge("ready", "Whether the node can do its job.", oneIf(r.Ready))
	r.gauge("info", "The node's role and build.", 1, "role", string(p.Role), "site", p.Site, "version", program.Version())
	return r
}

type collector struct{ process *process }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(to chan<- prometheus.Metric) {
	r := c.process.measure(reading{})
	if r.fleetProbe != nil {
		ctx, cancel := context.WithTimeout(context.Background(), readingPatience)
		defer cancel()
		fleet, _ := loop.Ask(ctx, c.process.loop, r.fleetProbe) // the node's own metrics are still of use
		r.samples = append(r.samples, fleet.samples...)
	}
	for _, s := range r.samples {
		named := prometheus.Labels{}
		for i := 0; i < len(s.labels); i += 2 {
			named[s.labels[i]] = s.labels[i+1]
		}
		to <- prometheus.MustNewConstMetric(prometheus.NewDesc("lodestar_"+s.name, s.help, nil, named), s.kind, s.value)
	}
}

func (r *reading) add(kind prometheus.ValueType, name, help string, value float64, labels ...string) {
	if !r.healthOnly {
		r.samples = append(r.samples, sample{kind, name, help, value, slices.Clone(labels)})
	}
}

func (r *reading) gauge(name, help string, value float64, labels ...string) {
	r.add(prometheus.GaugeValue, name, help, value, labels...)
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (r *reading) addReplica(status replica.Status) {
	switch r.Leading = status.Leading; {
	case status.Stalled:
		r.Problem = "the disk accepts no writes"
	case status.Phase == replica.Waiting && len(status.WaitingFor) > 0:
		r.Problem = fmt.Sprintf("waiting for replicas %v", status.WaitingFor)
	case status.Phase != replica.Running:
		r.Problem = "the replica is " + status.Phase.String()
	case status.Leader == replica.NoLeader:
		r.Problem = "the group has no leader"
	}
	r.gauge("replica_leading", "Whether this replica leads its group.", oneIf(status.Leading))
	r.gauge("replica_epoch", "The group's epoch.", float64(status.Epoch))
	r.gauge("replica_term", "The group's Raft term.", float64(status.Term))
	r.gauge("replica_applied_index", "The last log entry applied here.", float64(status.Applied))
}

func (r *reading) addBacklog(backlog string) { r.backlog = cmp.Or(r.backlog, backlog) }

func (r *reading) addDepot(d depot.Depot) {
	r.gauge("releases", "Releases that are whole here.", float64(len(d.Releases())))
	r.gauge("releases_damaged", "Releases that await repair here.", float64(len(d.Damaged())))
}

func (r *reading) addAgent(a *agent.Agent) {
	if !a.Connected() {
		r.Problem = "no controller is in reach"
	}
	r.addBacklog(a.Outbox().Backlog())
	r.gauge("instances", "Instances on this machine.", float64(a.Instances()))
}

func (r *reading) addLinks(node *custody.Node, links link.Links, self contact.Node, uptime time.Duration) {
	charter, now := node.Charter(), links.Now()
	r.gauge("charter_version", "The version of the fleet's members and plan known here.", float64(max(charter.Version, charter.PlanVersion)))
	r.answered = r.forTrial && upgrade.Answered(links, charter.Members)
	if r.healthOnly {
		r.heard = slices.ContainsFunc(charter.Members, func(member message.Member) bool { return !links.Heard(member.Node).IsZero() })
		return
	}
	neighbours := node.Plan().Neighbours(self)
	for _, member := range charter.Members {
		peer := member.Node
		if _, linked := slices.BinarySearch(neighbours, peer); !linked {
			continue
		}
		stats := links.Stats(peer)
		for purpose, bytes := range map[string]int64{
			"payload": stats.Payload, "spare": stats.Spare, "sized_repair": stats.SizedRepair,
			"idle_repair": stats.IdleRepair, "repeats": stats.Repeats, "acks": stats.Acks, "probes": stats.Probes, "copies": stats.Copies,
		} {
			r.add(prometheus.CounterValue, "link_sent_bytes_total", "Bytes sent, headers included.", float64(bytes), "peer", member.Name, "purpose", purpose)
		}
		next, planned := node.Plan().Planned().Next(self, peer, now)
		r.gauge("link_open", "Whether a contact to the peer is open.", oneIf(planned && next.Open(now) || links.Room(peer) > 0), "peer", member.Name)
		r.addWays(member.Name, node.Plan().Bearers(self, peer), links.Ways(peer), links.TrustedNow())
	}
	// Over a one-way link, a site hears one that it cannot transmit to.
	for _, member := range charter.Members {
		silence := uptime
		if heard := links.Heard(member.Node); !heard.IsZero() {
			r.heard, silence = true, now.Sub(heard)
		} else if !slices.Contains(node.Plan().Neighbours(member.Node), self) {
			continue
		}
		r.gauge("link_silence_seconds", "Time since the peer was last heard, or else since this node started.", silence.Seconds(), "peer", member.Name)
	}
}
