package share

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// fleetOf has the ground as node 1, then the relays, and then the clusters.
func fleetOf(relays, clusters int) (members []message.Member) {
	for k := range 1 + relays + clusters {
		role := message.Cluster
		if k <= relays {
			role = message.Ground + message.Role(min(k, 1))
		}
		members = append(members, message.Member{Node: contact.Node(1 + k), Name: fmt.Sprint("site-", k), Role: role})
	}
	return members
}

func hour(from, to contact.Node, at int, rate int64) contact.Contact {
	start := time.Date(2031, 1, 1, at, 0, 0, 0, time.UTC)
	return contact.Contact{From: from, To: to, Start: start, End: start.Add(50 * time.Minute), Rate: rate}
}

func atlasOf(t testing.TB, version uint64, members []message.Member, schedule contact.Schedule) *Atlas {
	plan, err := contact.NewPlan(schedule)
	if err != nil {
		t.Fatal(err)
	}
	return NewAtlas(message.Charter{Version: version, Members: slices.Clone(members), Plan: plan.Encode()}, plan)
}

// holder is a site's state, and what the ground last heard of it.
type holder struct {
	share         message.Charter
	plan          *contact.Plan
	members, hour Shown
}

func (h *holder) speak() {
	h.members, h.hour = Shown{h.share.Version, MembersDigest(h.share).Short()}, Shown{h.share.PlanAsOf(), PlanDigest(h.plan).Short()}
}

// Sites miss slices, and take others unheard. Any one slice must still bring the whole share.
func TestEverySliceBringsTheShareThatTheAtlasHas(t *testing.T) {
	partial := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		all := fleetOf(4, 8)
		members, slots, metered := slices.Clone(all), map[[3]int]int64{}, map[contact.Link]bool{}
		var history *History
		holders := map[contact.Node]*holder{}
		for version := uint64(1); version < 40; version++ {
			for range 1 + random.IntN(4) {
				from, to := 1+random.IntN(5), 2+random.IntN(12)
				switch k := 1 + random.IntN(len(members)-1); random.IntN(8) {
				case 0:
					members[k].Machines = random.IntN(2)
				case 1:
					members[k].Keys.Version++
				case 2:
					l := contact.Link{From: contact.Node(from), To: contact.Node(to)}
					metered[l] = !metered[l]
				default:
					slots[[3]int{from, to, random.IntN(4)}] = int64(random.IntN(3))
				}
			}
			var schedule contact.Schedule
			for slot, rate := range slots {
				if c := hour(contact.Node(slot[0]), contact.Node(slot[1]), slot[2], rate); rate > 0 && c.From != c.To {
					if schedule.Contacts = append(schedule.Contacts, c); metered[c.Link()] {
						schedule.Metered = append(schedule.Metered, c.Link())
					}
				}
			}
			history = history.Then(atlasOf(t, version, members, schedule))
			for _, member := range members[1:] {
				want, wantPlan := history.Share(member.Node)
				h := holders[member.Node]
				if h == nil {
					h = &holder{share: want, plan: wantPlan}
					holders[member.Node] = h
					h.speak()
				}
				if random.IntN(3) == 0 {
					continue
				}
				if !history.HasMembers(member.Node, h.members) {
					h.share = WithMembers(h.share, history.Members(member.Node, h.members))
				}
				if slice := history.Plan(member.Node, h.hour); !history.HasPlan(member.Node, h.hour) {
					slice, _ = wire.Decode[message.PlanSlice](wire.Encode(slice))
					var err error
					if h.plan, err = WithPlan(h.plan, slice); err != nil || slice.Whole {
						t.Fatalf("seed %d: node %d was sent a whole share (%v): %v", seed, member.Node, slice.Whole, err)
					}
					h.share.PlanVersion, partial = slice.Version, partial+1
				}
				if !bytes.Equal(h.plan.Encode(), want.Plan) || !bytes.Equal(wire.Encode(h.share.Members), wire.Encode(want.Members)) {
					t.Fatalf("seed %d: at version %d node %d has %v and\n%s\nnot %v and\n%s", seed, version, member.Node, h.share.Members, h.plan.Schedule().Text(contact.Copy{}), want.Members, wantPlan.Schedule().Text(contact.Copy{}))
				}
				if random.IntN(3) == 0 {
					h.speak()
					if !history.HasMembers(member.Node, h.members) || !history.HasPlan(member.Node, h.hour) {
						t.Fatalf("seed %d: node %d has its share, and is still behind", seed, member.Node)
					}
				}
			}
		}
	}
	if partial < 1000 {
		t.Errorf("only %d slices were tried", partial)
	}
}

// wide gives each cluster four passes a day, one of them with the next relay.
func wide(relays, clusters, days int) (schedule contact.Schedule) {
	for r := range relays {
		schedule.Contacts = append(schedule.Contacts, contact.Always(1, contact.Node(2+r), 1e6, 0), contact.Always(contact.Node(2+r), 1, 1e6, 0))
	}
	for c := range clusters {
		for k := range 4 * days {
			relay, cluster := contact.Node(2+(c+k%4/3)%relays), contact.Node(2+relays+c)
			schedule.Contacts = append(schedule.Contacts, hour(relay, cluster, 6*k, 1000), hour(cluster, relay, 6*k, 1000))
		}
	}
	return schedule
}

func TestAShareDoesNotGrowWithTheFleet(t *testing.T) {
	size := func(relays int, node contact.Node) int {
		share, _ := atlasOf(t, 1, fleetOf(relays, 10*relays), wide(relays, 10*relays, 7)).Share(node)
		return len(share.Members) + len(wire.Encode(share.Plan))
	}
	if relay, wider := size(20, 5), size(200, 5); wider > relay*11/10 {
		t.Errorf("a relay's share grew from %d to %d", relay, wider)
	}
	if cluster, wider := size(20, 25), size(200, 205); wider > cluster*11/10 {
		t.Errorf("a cluster's share grew from %d to %d", cluster, wider)
	}
}

func TestASliceForAnotherStateStillMakesAPlan(t *testing.T) {
	members := fleetOf(1, 0)
	planOf := func(contacts ...contact.Contact) contact.Schedule { return contact.Schedule{Contacts: contacts} }
	first := atlasOf(t, 1, members, planOf(hour(1, 2, 0, 1)))
	_, shown := first.Editions(2)
	history := (*History)(nil).Then(first).Then(atlasOf(t, 2, members, planOf(hour(1, 2, 0, 1), hour(1, 2, 5, 1))))
	overlapping := hour(1, 2, 4, 1)
	overlapping.End = overlapping.End.Add(time.Hour)
	older, _ := contact.NewPlan(planOf(overlapping))
	plan, err := WithPlan(older, history.Plan(2, Shown{1, shown.Digest.Short()}))
	if err != nil || !slices.Equal(plan.Schedule().Contacts, []contact.Contact{hour(1, 2, 5, 1)}) {
		t.Fatalf("%v, %+v", err, plan)
	}
}

// BenchmarkOneChange indexes a plan of 500,000 contacts for 2,000 clusters, and finds what changes for each.
func BenchmarkOneChange(b *testing.B) {
	members, schedule := fleetOf(200, 2000), wide(200, 2000, 31)
	history := (*History)(nil).Then(atlasOf(b, 1, members, schedule))
	schedule.Contacts = schedule.Contacts[:len(schedule.Contacts)-1]
	charter := atlasOf(b, 2, members, schedule).charter
	for b.Loop() {
		plan, _ := contact.Decode(charter.Plan)
		history.Then(NewAtlas(charter, plan))
	}
}
