package sim

import (
	"math"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/score"
)

// Stage is a place where a pair can lose time.
type Stage int

// The stages, in the order in which a release passes them.
const (
	OnGround   Stage = iota // saving and building, or waiting for a newer generation
	OnTrunk                 // from the ground to a relay
	AtRelay                 // from relay to relay
	OnLastHop               // to the cluster
	InRepair                // on any hop, after a piece should first have arrived
	InDecoding              // its bytes were there, but not yet its release
	Overtaken               // its bytes never all came, and a generation that needed none ended it
	AtCluster               // bytes there, but not the intent, or not its turn yet
	InRollout               // from the hook on
	stages
)

var stageNames = [stages]string{"ground", "trunk", "relay", "last hop", "repair", "decoding", "overtaken", "its turn", "rollout"}

// Delay divides a pair's lateness among the stages, in seconds.
//
// It follows the piece that completed the pair's bytes. At each step, that
// piece could at best reach the cluster by some time; a stage is charged with
// however much it puts that time back.
type Delay struct {
	score.Pair
	Stages [stages]float64
	ETA    float64 // as given with the save, or zero
}

// delivery is the last piece of a patch to reach a cluster.
type delivery struct {
	patch digest.Sum
	index int
	at    float64
	// decoded is when the cluster had the release that the patch led to.
	decoded float64
}

func (r *run) delays(result *score.Result) []Delay {
	var delays []Delay
	nodes := map[string]contact.Node{}
	for _, cluster := range r.scenario.Fleet.Clusters {
		nodes[cluster.Name] = cluster.Node
	}
	for _, pair := range result.Pairs {
		if math.IsInf(pair.Done, 1) {
			continue
		}
		// Only the patches behind the release that ran count. The app's later ones may arrive while those are decoded.
		const rounding = time.Millisecond
		began := time.Duration(min(pair.Began, pair.Done)*float64(time.Second)) + rounding
		var critical delivery
		for _, made := range r.at(pair.Cluster).lans[pair.Cluster].depots.Rebuilds.Behind(pair.Op.App, pair.Op.At, began) {
			critical.decoded = max(critical.decoded, made.At.Seconds())
			last, whole := lastPiece(r.watch.copies[sitePatch{nodes[pair.Cluster], made.Patch}])
			if whole && last.at > max(critical.at, pair.Floor) {
				critical.patch, critical.index, critical.at = made.Patch, last.index, last.at
			}
		}
		delays = append(delays, r.divide(result, pair, nodes[pair.Cluster], critical))
	}
	return delays
}

func lastPiece(copies []passage) (last delivery, whole bool) {
	for index, j := range copies {
		if j.arrived == 0 {
			return last, false
		}
		if j.arrived.Seconds() > last.at {
			last.index, last.at = index, j.arrived.Seconds()
		}
	}
	return last, len(copies) > 0
}

func (r *run) divide(result *score.Result, pair score.Pair, cluster contact.Node, critical delivery) Delay {
	delay, reached := Delay{Pair: pair, ETA: r.etas[opTarget{pair.Op.Line, pair.Cluster}]}, pair.Floor
	charge := func(stage Stage, until float64) {
		until = max(reached, min(until, pair.Done))
		delay.Stages[stage], reached = delay.Stages[stage]+until-reached, until
	}
	if critical.at > 0 {
		ground := r.scenario.Fleet.Ground.Node
		best := func(site contact.Node, t time.Duration) float64 {
			return min(critical.at, result.Earliest(site, cluster, t.Seconds()))
		}
		path := []contact.Node{cluster}
		for {
			from := r.passage(path[0], critical.patch, critical.index).from
			if from == 0 || from == ground || slices.Contains(path, from) {
				break
			}
			path = slices.Insert(path, 0, from)
		}
		charge(OnGround, best(ground, r.catalog.Describe(critical.patch).Built))
		for _, site := range path {
			j, stage := r.passage(site, critical.patch, critical.index), AtRelay
			if site == cluster {
				stage = OnLastHop
			} else if j.from == ground {
				stage = OnTrunk
			}
			if j.due != 0 {
				charge(stage, best(site, min(j.due, j.arrived)))
				stage = InRepair
			}
			charge(stage, best(site, j.arrived))
		}
	}
	charge(InDecoding, critical.decoded)
	if critical.at == 0 && pair.Skipped {
		charge(Overtaken, pair.Began)
	}
	charge(AtCluster, pair.Began)
	charge(InRollout, pair.Done)
	return delay
}
