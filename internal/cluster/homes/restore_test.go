package homes_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lodestar/internal/cluster/homes"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestOnlyANewDiskWithACopyToLoadNeedsNoDecision(t *testing.T) {
	check(t, func(t *rapid.T, v homes.View) {
		app, kept := v.Target.Spec, order.Copy{Crate: digest.Of(nil), Sure: true}
		app.Restore = spec.Restore{From: "backup/dumps"}
		lacks := rapid.SampledFrom([]string{"", "", "", "the key", "the key in the good version", "a copy", "word of the copy", "all its data"}).Draw(t, "what it lacks")
		switch lacks {
		case "the key":
			app.Restore = spec.Restore{}
		case "a copy":
			kept.Crate = digest.Sum{}
		case "word of the copy":
			kept.Sure = false
		case "all its data":
			app.Volumes = []spec.Volume{{Host: "/srv/db"}}
		}
		if v.Target = order.NewVersion(digest.Of(nil), app, 0); lacks != "the key in the good version" {
			v.Good = v.Target
		}
		v.Copy = func(*order.Version, int) order.Copy { return kept }
		want := slices.DeleteFunc(v.Doubts(v.Target), func(d message.DataDoubt) bool {
			m := v.Machines[d.Machine]
			return lacks == "" && m.DataSince == 0 && m.Doubt == 0
		})
		for range machines {
			if next, loss, found := v.GiveUpForRestore(); found && loss.Kind == message.LostData {
				v.Value.Homes = next
			}
		}
		if left := v.Doubts(v.Target); !slices.Equal(left, want) {
			t.Fatalf("the doubts are %v, not %v", left, want)
		}
	})
}

func TestANewAppsDataThatAnImageMayHaveTakenIsNamed(t *testing.T) {
	const declared = 5
	for startEpoch, want := range map[uint64]int{declared: 1, declared - 1: 0} {
		v := homes.View{
			Value: known.App{Floor: known.Floor{Generation: 1}}, Declared: declared,
			Machines: []homes.Machine{{Slot: &order.Slot{}, Present: true, Heard: true, FirstEpoch: 1, StartEpoch: startEpoch}},
			Target:   order.NewVersion(digest.Of(nil), spec.App{Stateful: true, Replicas: 1}, 0),
		}
		if _, losses, _ := v.Recall(); len(losses) != want {
			t.Errorf("with an agent that started in epoch %d, the losses are %v", startEpoch, losses)
		}
	}
}
