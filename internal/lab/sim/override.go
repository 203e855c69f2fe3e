package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"lodestar/internal/cluster"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/message"
)

// Override is a crew that tries to go on without the silent keepers, and then retires
// the machines that are gone for good. It takes a refusal for an answer.
type Override struct {
	Cluster string
	At      time.Duration
	Gone    []int `json:",omitempty"`
}

// override asks one controller at a time, as the command does, and tries again when it is told to.
func (r *run) override(o Override) {
	r.offerPlace(o)
	asked := time.Duration(-1)
	// One that takes a while to send the crew on is passed over in the next round.
	var sentOn *cluster.Controller
	r.askControllers(o.Cluster, o.At, func(c *cluster.Controller, succeeded func()) {
		if asked == r.now() {
			return
		}
		if c == sentOn {
			sentOn = nil
			return
		}
		asked = r.now()
		c.Override("a rack has burnt", func(err error) {
			if errors.Is(err, cluster.ErrNotLeader) {
				if asked != r.now() {
					sentOn = c
				}
				asked = -1
				return
			}
			r.world.Logger("lab").Info("the crew's override", "cluster", o.Cluster, "error", err)
			if err == nil {
				r.witness(record.Event{Kind: record.Override, T: record.Seconds(r.now()), Cluster: o.Cluster})
			}
			if err == nil || !strings.Contains(err.Error(), "try again") {
				succeeded()
			}
		})
	}, func() { r.retire(o) })
}

// retire overrides again if the cluster cannot record that. Package usage is told of it as of any command.
func (r *run) retire(o Override) {
	if len(o.Gone) == 0 {
		return
	}
	r.retirees[machineOf(o.Cluster, o.Gone[0])] = usage.Never
	retired, given := false, &usage.Given{}
	if r.commander != nil {
		given = r.commander.note(usage.Command{At: r.now(), Verb: usage.Retire, Clusters: []string{o.Cluster}, Crew: true, Machine: o.Gone[0], SwitchedOff: true})
	}
	r.askControllers(o.Cluster, r.now(), func(c *cluster.Controller, succeeded func()) {
		cluster.CrewOf(c, 0).Assign(o.Gone[0], message.Retire, func(err error) {
			if err == nil {
				given.To = r.now()
			}
			retired = retired || err == nil
			if !errors.Is(err, cluster.ErrNotLeader) {
				succeeded()
			}
		})
	}, func() {
		o.At = r.now() + stride
		if retired {
			o.Gone = o.Gone[1:]
			r.retire(o)
		} else {
			r.override(o)
		}
	})
}

const rescueAfter = time.Hour

// rescue is the crew of a cluster that has lost a node for good, once the run has
// gone on for rescueAfter beyond every passing fault. Keepers that were away for long are
// dropped, so one death can leave too few.
func (r *run) rescue() {
	if !r.rescues || r.rescued > r.calmAfter || r.now() < r.calmAfter+rescueAfter {
		return
	}
	r.rescued = r.now()
	for _, c := range r.scenario.Fleet.Clusters {
		if slices.ContainsFunc(r.played, func(f scenario.Fault) bool { return f.Target.Site == c.Name && f.At+f.For > r.scenario.End() }) {
			r.override(Override{Cluster: c.Name})
		}
	}
}
