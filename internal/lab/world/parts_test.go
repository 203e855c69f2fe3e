package world_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/internal/lab/world"
)

func TestLettersBetweenPartsComeOnTime(t *testing.T) {
	const lookahead, hops = time.Second, 200
	whole := world.New(1)
	worlds := []*world.World{whole}
	for i := range 20 {
		worlds = append(worlds, whole.Part(fmt.Sprint(i), lookahead))
	}
	arrived := make([]int, len(worlds))
	for token, first := range worlds {
		random := whole.NewRand(fmt.Sprint(token))
		var pass func(from *world.World)
		pass = func(from *world.World) {
			to, at := worlds[random.IntN(len(worlds))], from.Now()+lookahead+time.Duration(random.IntN(3))*lookahead/2
			from.Send(to, at, func() {
				if arrived[token]++; to.Now() != at {
					t.Errorf("a letter for %v came at %v", at, to.Now())
				} else if arrived[token] < hops {
					pass(to)
				}
			})
		}
		first.After(0, func() { pass(first) })
	}
	for range 100 {
		whole.Run(7 * time.Second)
	}
	if want := uint64(len(worlds) * (1 + hops)); whole.Events() != want || worlds[1].Now() != 700*time.Second {
		t.Errorf("%d callbacks of %d by %v: %v", whole.Events(), want, worlds[1].Now(), arrived)
	}
}

func TestAPanicInAPartReachesTheCallerWithItsHost(t *testing.T) {
	whole := world.New(1)
	host := whole.Part("ship", time.Second).NewHost("bridge", func(p *world.Process) { p.After(time.Minute, func() { panic("aground") }) })
	host.Start()
	defer func() {
		if cause := fmt.Sprint(recover()); !strings.Contains(cause, "aground") || whole.Running() != host {
			t.Errorf("on %v: %s", whole.Running(), cause)
		}
	}()
	whole.Run(time.Hour)
}
