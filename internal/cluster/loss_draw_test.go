package cluster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

// drawnLoss is a site, an image of each of its disks, and what the ground has learned since those were taken.
type drawnLoss struct {
	*rig
	random *rand.Rand
	images []world.Snapshot
	// knew is the ground's answer, but for its nonce and epoch.
	knew message.Epoch
	// asked is the last nonce that was answered.
	asked uint64
}

// lossKinds each leave a site that asks the ground.
var lossKinds = map[string]struct {
	standbys, machines int
	suffer             func(d *drawnLoss)
}{
	"every disk is emptied": {0, 4, func(d *drawnLoss) { d.empty(d.members...) }},
	"and the ground knows no roster": {0, 4, func(d *drawnLoss) {
		d.empty(d.members...)
		d.knew.Keepers = message.Keepers{}
	}},
	"one machine is left with an old disk": {0, 4, func(d *drawnLoss) {
		d.putBack()
		d.empty(d.members[:6]...)
	}},
	"the only controller is emptied":  {-2, 2, func(d *drawnLoss) { d.empty(d.members[0]) }},
	"the site is put back":            {0, 4, (*drawnLoss).goBack},
	"the only controller is put back": {-2, 2, (*drawnLoss).goBack},
	"an old standby takes over": {-1, 3, func(d *drawnLoss) {
		d.putBack()
		d.boot(d.controllers[1].member, d.machines[1].member)
		d.controllers[1].seat.TakePlace(func(error) {})
		d.Run(time.Minute)
		equal(d.t, "the override", d.overrideAt(1), nil)
	}},
	"old disks are overridden": {0, 4, func(d *drawnLoss) {
		d.putBack()
		d.boot(d.members[0], d.members[1], d.machines[0].member)
		if d.random.IntN(2) == 0 {
			d.reply()
		}
		equal(d.t, "the override", d.overrideAt(0), nil)
	}},
	"empty disks are overridden": {0, 4, func(d *drawnLoss) {
		left := []*member{d.members[0], d.members[1], d.machines[0].member}
		for _, m := range left {
			m.wipe()
		}
		d.boot(left...)
		d.reply()
		equal(d.t, "the override", d.overrideAt(0), nil)
	}},
}

func (d *drawnLoss) boot(members ...*member) {
	for _, m := range members {
		m.Start()
	}
	d.Run(time.Hour)
}

func (d *drawnLoss) empty(members ...*member) {
	for _, m := range members {
		m.wipe()
	}
	d.boot(d.members...)
}

func (d *drawnLoss) putBack() {
	for i, m := range d.members {
		m.Disk().Restore(d.images[i])
	}
}

func (d *drawnLoss) goBack() {
	d.putBack()
	d.boot(d.members...)
	d.tell(message.KindReceipt, message.Receipt{Epoch: d.report.Epoch, WentBack: true})
	d.Run(time.Minute)
}

// reply answers the latest request, and reports whether that was a new one.
func (d *drawnLoss) reply() bool {
	if d.epochRequest.Nonce == d.asked {
		return false
	}
	d.asked = d.epochRequest.Nonce
	d.knew.Nonce, d.knew.Epoch = d.asked, max(d.knew.Epoch, d.epochRequest.Epoch, d.report.Epoch)+1
	d.tell(message.KindEpoch, d.knew)
	d.Run(time.Hour)
	return true
}

// live draws what happens between the images and the loss.
func (d *drawnLoss) live() {
	good := stateful(1, 1)
	d.install(good)
	d.Run(time.Hour)
	for _, m := range d.members {
		d.images = append(d.images, m.Disk().Snapshot())
	}
	floor := message.Floor{App: web, Generation: 1, Reported: 1, Settled: 1, Stateful: true}
	if d.random.IntN(2) == 0 {
		good = stateful(2, 1)
		d.install(good)
		floor.Generation, floor.Reported, floor.Settled = 2, 2, 2
	}
	floor.Good = &good
	if d.random.IntN(3) == 0 { // the crew reverts it
		floor.State, floor.Cause, floor.Good = message.Failed, message.ByCrew, nil
	}
	floor.Generation += d.random.Uint64N(2)
	if d.random.IntN(2) == 0 {
		d.assign(message.Drain, len(d.machines)-1)
	}
	if d.random.IntN(2) == 0 {
		d.holdAll("docking")
	}
	d.Run(time.Hour)
	d.knew = answerAfter(d.report)
	d.knew.Earlier, d.knew.Request = d.knew.Latest(), 1+d.random.Uint64N(9)
	d.knew.Calendar = message.Calendar{Version: 1 + d.random.Uint64N(9)}
	d.knew.Newest = []message.CrateMark{{Box: message.Box{App: web, Name: "dumps"}, Generation: 1, Order: 1 + d.random.Int64N(9)}}
	d.knew.Floors = []message.Floor{
		floor,
		{App: "newer", Generation: 4, Reported: 4, Settled: 4, Purge: 3, Stateful: true},
		{App: "job", Generation: 1, Attended: 1 + d.random.Int64N(9)},
	}
	d.powerCut()
	clear(d.settled)
	d.report = message.Report{}
}

// lacks names what the ground knew, and the leader does not.
func (d *drawnLoss) lacks() (lacking []string) {
	k, knew := d.leader().keeper, d.knew
	site := k.Site()
	has := map[string]bool{
		"an end to its doubt": !site.Doubt.Open(),
		"the requests":        site.Request >= knew.Request,
		"the calendar":        site.Calendar.Version >= knew.Calendar.Version,
		"the newest crate":    site.Crates.Of(knew.Newest[0].Box) == knew.Newest[0],
		"the hold":            site.Controls.Holds[""] == knew.Holds[""],
	}
	for _, machine := range knew.Drained.Members() {
		has["the drain"] = site.Controls.Duties[machine].Action == message.Drain
	}
	for _, floor := range knew.Floors {
		value := k.App(floor.App)
		named := func(l known.Loss) bool { return l.Loss.Kind == message.LostData && l.Loss.App == floor.App }
		failed := value.Failed() || value.Floor.Failure.Generation == floor.Settled
		has["what began of "+floor.App] = max(value.Begun.Generation, value.Floor.Generation) >= floor.Reported
		has["what settled of "+floor.App] = max(value.Settled.Generation, value.Floor.Settled) >= floor.Settled
		has["the hooks of "+floor.App] = value.Floor.Bars(floor.Generation)
		has["the purge of "+floor.App] = value.Purge >= floor.Purge
		has["the runs of "+floor.App] = value.Floor.Attended >= floor.Attended
		has["the good release of "+floor.App] = floor.Good == nil || value.LastVerdict().Proven >= floor.Good.Generation
		has["the failure of "+floor.App] = floor.State != message.Failed || failed && (value.Begun.Generation != floor.Settled || value.Failed())
		has["word of the data of "+floor.App] = !site.Doubt.WentBack || !floor.Stateful || slices.ContainsFunc(site.Losses, named)
	}
	maps.DeleteFunc(has, func(_ string, held bool) bool { return held })
	return slices.Sorted(maps.Keys(has))
}

func TestAfterAnyLossASiteKnowsAllThatTheGroundKnew(t *testing.T) {
	t.Parallel()
	for name, kind := range lossKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(10) {
				d := &drawnLoss{rig: newSiteWith(t, seed, kind.machines, kind.standbys), random: rand.New(rand.NewPCG(seed, 0))}
				d.live()
				kind.suffer(d)
				equal(t, "whether it has asked", d.reply(), true)
				d.reply() // a controller may have to ask afresh
				equal(t, fmt.Sprint("what it lacks, with seed ", seed), fmt.Sprint(d.lacks()), "[]")
			}
		})
	}
}
