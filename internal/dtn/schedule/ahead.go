package schedule

import (
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/protocol/message"
)

// aheadWorth is that of a job for which no intent waits, against a routine one's.
const aheadWorth = 0.1

// ahead lists those jobs, for the clusters that a neighbour leads to. They are never booked, and go only as hedges do.
func (in *Input) ahead(peer *fleet.Site) (jobs []*ranked) {
	clusters := in.Region.Clusters
	if peer.Role == message.Cluster {
		clusters = []*fleet.Site{peer}
	}
	for _, cluster := range clusters {
		if len(cluster.Ahead) == 0 || !peer.Reaches[cluster.Node] {
			continue
		}
		for _, job := range cluster.Ahead {
			if job.Stopped {
				continue
			}
			j := &ranked{Job: job, Priority: message.Bulk, Patches: job.Patches, worth: aheadWorth}
			for i, p := range j.Patches {
				j.wanted = append(j.wanted, in.Fleet.Lacks(cluster, p))
				j.bytes += pieces.Bytes(p.Size, j.wanted[i])
			}
			j.lacking, j.score = j.wanted, float64(j.bytes)/j.worth
			if j.bytes > 0 {
				jobs = append(jobs, j)
			}
		}
	}
	return jobs
}
