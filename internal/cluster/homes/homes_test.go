package homes_test

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lodestar/internal/cluster/homes"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

const machines, purge = 4, 2

// views are of a stateful app at rest, whose machines and homes are in any state.
var views = rapid.Custom(func(t *rapid.T) homes.View {
	oneIn := func(n int, what string) bool { return rapid.IntRange(1, n).Draw(t, what) == n }
	version := order.NewVersion(digest.Of(nil), spec.App{Stateful: true, Replicas: spec.Replicas(rapid.IntRange(1, 3).Draw(t, "replicas"))}, 0)
	v := homes.View{App: "db", Good: version, Target: version, Value: known.App{Begun: known.Begun{Generation: 5}, Purge: purge}}
	var inService []int
	for index := range machines {
		m := homes.Machine{Slot: &order.Slot{}, Present: !oneIn(4, "away"), Retired: oneIn(5, "retired")}
		if m.Heard = m.Present; m.Present && !oneIn(3, "no tag") {
			m.DataSince, m.Replica = 3, rapid.IntRange(order.Stale, 3).Draw(t, "tag")
		}
		if m.Replica > 0 && oneIn(5, "gone") {
			m.Doubt = order.Gone
		} else if m.Present && m.DataSince == 0 && oneIn(3, "untagged") {
			m.Doubt = order.Untagged
		}
		if v.Machines = append(v.Machines, m); m.Present && !m.Retired {
			inService = append(inService, index)
		}
	}
	v.Rank = func(*order.Version) []int { return slices.Clone(inService) }
	v.Value.Homes = known.Homes{Revision: 1}.Moved(rapid.SliceOfNDistinct(rapid.IntRange(0, machines-1), 0, 3, rapid.ID).Draw(t, "homes"))
	for replica := range v.Value.Homes.Written {
		v.Value.Homes.Written[replica] = rapid.SampledFrom([]uint64{0, purge - 1, 3}).Draw(t, "written")
	}
	if oneIn(3, "forgotten") {
		v.Value.Homes, v.Value.Floor.Generation = rapid.SampledFrom([]known.Homes{{}, {Revision: 1, Forgotten: 4}}).Draw(t, "what is left"), 4
	}
	return v
})

func check(t *testing.T, property func(*rapid.T, homes.View)) {
	for range 50 {
		rapid.Check(t, func(t *rapid.T) { property(t, views.Draw(t, "view")) })
	}
}

// settle plays the controller and the agents until nothing more happens.
func settle(t *rapid.T, v *homes.View) (losses []message.Loss) {
	for range 20 {
		if recalled, lost, changed := v.Recall(); changed {
			v.Value.Homes, losses = recalled.Revise(known.Site{}, recalled.Machines), append(losses, lost...)
			continue
		}
		next, setAside := v.Settle(v.Target)
		if slices.Equal(next, v.Value.Homes.Machines) && len(setAside) == 0 {
			return losses
		}
		v.Value.Homes = v.Value.Homes.Moved(next)
		for _, index := range setAside {
			if v.Machines[index].Doubt == order.Untagged {
				t.Fatalf("machine %d sets aside data that nobody has decided about", index)
			}
			v.Machines[index].Replica, v.Machines[index].Doubt = order.SetAside, 0
		}
	}
	t.Fatal("the homes never settle")
	return nil
}

func TestNoReplicaStartsOnOtherDataOrEmptyWithoutAWord(t *testing.T) {
	check(t, func(t *rapid.T, v homes.View) {
		before := v.Value
		losses := settle(t, &v)
		for _, loss := range losses {
			if strings.Contains(loss.Text, "lost its disks") { // an override forgets homes too
				t.Fatalf("%q names a cause that no node knows", loss.Text)
			}
		}
		for index, m := range v.Machines {
			replica, may := v.MayStart(index)
			switch former := before.Homes.Of(replica); {
			case !may:
			case m.Doubt != 0 || m.Foreign(replica, purge):
				t.Fatalf("replica %d starts on %+v", replica, m.Slot)
			case former < machines && former != index && !v.Machines[former].Retired:
				t.Fatalf("replica %d has left machine %d", replica, former)
			case m.HasData() || replica >= int(v.Target.Spec.Replicas):
			case former == index && before.Homes.HadData(replica, purge), before.HomesForgotten() && len(losses) == 0:
				t.Fatalf("replica %d starts empty without a word", replica)
			}
		}
	})
}

func TestNoForgottenHomeIsChosenWhileAMachineIsSilent(t *testing.T) {
	check(t, func(t *rapid.T, v homes.View) {
		v.Value.Homes, v.Machines[0] = known.Homes{Revision: 1, Forgotten: 4}, homes.Machine{Slot: &order.Slot{}}
		if settle(t, &v); len(v.Value.Homes.Machines) > 0 || v.Obstacle(v.Target) == "" {
			t.Fatalf("the homes are %v, and the obstacle is %q", v.Value.Homes.Machines, v.Obstacle(v.Target))
		}
	})
}

func TestEveryDoubtCanBeEndedByEitherDecision(t *testing.T) {
	check(t, func(t *rapid.T, v homes.View) {
		for range 2 * machines {
			settle(t, &v)
			doubts := v.Doubts(v.Target)
			if len(doubts) == 0 {
				return
			}
			doubt := rapid.SampledFrom(doubts).Draw(t, "doubt")
			decision, err := v.Discard(doubt.Machine)
			if rapid.Bool().Draw(t, "adopt") {
				decision, err = v.Adopt(doubt.Machine, &doubt.Replica)
			}
			if err != nil {
				t.Fatalf("%v: %v", doubt, err)
			}
			if v.Value.Homes = decision.Homes; decision.Retag != 0 {
				*v.Machines[doubt.Machine].Slot = order.Slot{DataSince: 5, Replica: decision.Retag}
			}
		}
		t.Fatalf("%v is still in doubt", v.Doubts(v.Target))
	})
}

func TestADeclarationKeepsCountOfTheHomesOfStoppedReplicas(t *testing.T) {
	version := order.NewVersion(digest.Of(nil), spec.App{Stateful: true, Replicas: 1}, 0)
	before := known.App{Begun: known.Begun{Generation: 5}, Homes: known.Homes{Revision: 1}.Moved([]int{0, 1})}
	v := homes.View{App: "db", Good: version, Target: version, Value: known.Value{Apps: map[string]known.App{"db": before}}.Declare(2, true).Apps["db"]}
	for _, slot := range []*order.Slot{{DataSince: 3, Replica: 1}, {}} {
		v.Machines = append(v.Machines, homes.Machine{Slot: slot, Present: true, Heard: true})
	}
	if next, losses, _ := v.Recall(); next.Sought != 0 || len(losses) != 1 || !strings.Contains(losses[0].Text, "replicas [1]") {
		t.Errorf("the homes are %+v, and the losses %v", next, losses)
	}
}
