package site

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/place"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// rig is a site with no apps or agents: three offices, and a keeper on each machine.
type rig struct {
	*world.World
	t                     *testing.T
	controllers, machines []*world.Host
	offices               [lan.Replicas]*Office
}

// noLink reaches no ground.
type noLink struct{ *world.Process }

func (noLink) Activate(_, _ uint64)                        {}
func (noLink) Deactivate()                                 {}
func (noLink) Withdraw(message.Kind, contact.Node, string) {}

func newRig(t *testing.T, machines int) *rig {
	r := &rig{World: world.New(1), t: t}
	network := r.NewSite("site")
	for index := range lan.Replicas {
		r.controllers = append(r.controllers, network.Add(lan.Replica(index), func(p *world.Process) { r.boot(index, p) }))
	}
	for index := range machines {
		r.machines = append(r.machines, network.Add(lan.Machine(index), func(p *world.Process) {
			_, err := keeper.New(keeper.Config{Loop: p, KV: p.KV(), Net: p.Net(), Self: lan.Machine(index)})
			equal(t, "a keeper's error", err, nil)
		}))
	}
	r.restart(false, slices.Concat(r.controllers, r.machines)...)
	return r
}

func (r *rig) boot(index int, p *world.Process) {
	if r.offices[index] == nil {
		replica.Init(p.KV())
	}
	member, err := Join(MemberConfig{Loop: p, KV: p.KV(), Net: p.Net(), Number: index, Count: lan.Replicas})
	equal(r.t, "a member's error", err, nil)
	group, err := replica.New(replica.Config{Loop: p, KV: p.KV(), Net: member.Net(), Index: index})
	equal(r.t, "a group's error", err, nil)
	desk, nothing := &Desk{OnSize: func() {}}, func() {}
	office := NewOffice(Config{
		Member: member, Group: group, Desk: desk, Link: noLink{p}, Facts: r.facts, Announce: func(own Peer) { r.announce(index, own) },
		OnTenure: nothing, OnEstablished: func() { r.offices[index].ReviewMembers() }, OnNews: nothing, OnUnblocked: nothing,
	})
	r.offices[index] = office
	member.Watch(func(string) { office.Review(); office.ReviewMembers() })
	group.Register("desk", desk)
	group.Start()
	group.Watch(office.Watch)
}

func (r *rig) facts() Facts {
	facts := Facts{Size: len(r.machines), Heard: true}
	for _, host := range r.machines {
		facts.Machines = append(facts.Machines, place.Machine{Up: host.Reachable()})
	}
	return facts
}

func (r *rig) announce(from int, own Peer) {
	for index, office := range r.offices {
		if index != from && r.controllers[index].Reachable() && (office.peers[from] == nil || *office.peers[from] != own) {
			office.loop.Post(func() { office.HearPeer(from, &own) })
		}
	}
}

func (r *rig) restart(empty bool, hosts ...*world.Host) {
	for _, host := range hosts {
		if host.PowerOff(); empty {
			host.Disk().Wipe()
		}
		host.Start()
	}
	r.Run(time.Hour)
}

// state gives the epoch and the keepers of each office that leads and can record.
func (r *rig) state() (text string) {
	for _, office := range r.offices {
		if office.Established && office.CanRecord() {
			text += fmt.Sprint("epoch ", office.Fence.Epoch, ", machines ", office.keeper.Site().Newest().Machines)
		}
	}
	return text
}

func TestASilentKeeperIsReplacedAfterAWhile(t *testing.T) {
	r := newRig(t, 7)
	before := r.offices[0].keeper.Site().Newest().Machines
	r.machines[before[0]].PowerOff()
	r.Run(replaceAfter - time.Second)
	equal(t, "while it may be rebooting", r.state(), fmt.Sprint("epoch 1, machines ", before))
	r.Run(time.Minute)
	equal(t, "afterwards", r.state(), fmt.Sprint("epoch 1, machines ", slices.Delete([]int{0, 1, 2, 3, 4, 5, 6}, before[0], before[0]+1)))
}

func TestEmptiedControllersBeginAnEpochByThemselves(t *testing.T) {
	r := newRig(t, 3)
	r.restart(true, r.controllers...)
	equal(t, "the site", r.state(), "epoch 2, machines [0 1 2]")
}

func TestAnEmptiedSiteWaitsForTheAnswerToItsOwnRequest(t *testing.T) {
	r := newRig(t, 3)
	answer := message.Epoch{Epoch: 7, Keepers: r.offices[0].keepers()}
	r.restart(true, slices.Concat(r.controllers, r.machines)...)
	asker := r.offices[0]
	for _, nonce := range []uint64{2, asker.epochRequest.nonce} {
		equal(t, "the site before the answer", r.state(), "")
		answer.Nonce = nonce
		asker.HearAnswer(answer, func() {})
		r.Run(time.Minute)
	}
	contains(t, r.state(), "machines [0 1 2]")
	equal(t, "the declaration", asker.keeper.Site().Declared, 7)
}

func TestOnlyAPersonsWordGivesUpSilentKeepers(t *testing.T) {
	for _, word := range []func(*Office){
		func(o *Office) { o.Override("the rack burned", func(error) {}) },
		func(o *Office) { o.HearOfDuty(message.Request{ID: 1, Action: message.Retire, Machine: 5}) },
	} {
		r := newRig(t, 6)
		for _, host := range r.machines[2:] {
			host.PowerOff()
		}
		r.Run(24 * time.Hour)
		equal(t, "the site without it", r.state(), "")
		for _, office := range r.offices {
			word(office)
		}
		r.Run(time.Minute)
		equal(t, "the site", r.state(), "epoch 1, machines [0 1]")
	}
}
