package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

func TestOnlyMachinesThatMayRunAnAppAreLentItsBytes(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.assign(message.Drain, 1)
	next, other := using(intent(2, "b"), model), intent(1, "secret")
	next.Spec.Machines = map[string]string{"zone": "a"}
	other.App, other.Spec.Machines = "vault", map[string]string{"tpm": "yes"}
	for _, in := range []message.Intent{next, other, filesOf(model, 1, "m1"), filesOf("unused", 1, "u1")} {
		s.send(in)
	}
	s.Run(time.Minute)
	for _, c := range s.controllers {
		c.config.Listening = 3
		needs := func(app, target, base string) string {
			shorts := []digest.Short{releaseOf(target).Short(), releaseOf(base).Short()}
			terms := lending{c.Controller}.terms(app, shorts[:1], message.Patch{Target: shorts[0], Bases: shorts[1:]})
			text := fmt.Sprint(slices.Sorted(slices.Values(terms.Machines)))
			for _, release := range shorts {
				labels, known := terms.Needs[release]
				text += map[bool]string{true: fmt.Sprint(" ", labels), false: " none"}[known]
			}
			return text
		}
		equal(t, "an upgrade", needs(web, "b", "a"), "[0 2] map[zone:a] map[zone:a]")
		equal(t, "a patch from another app's release", needs(web, "b", "secret"), "[0 2] map[zone:a] map[tpm:yes]")
		equal(t, "one from nobody's", needs(web, "b", "stray"), "[0 2] map[zone:a] none")
		equal(t, "Files", needs(model, "m1", "u1"), "[0 2] map[zone:a] none")
		equal(t, "an app with no intent here", needs("stranger", "x", "a"), "[] none none")
	}
	// Each machine has four cores, and the second is drained.
	for listening, cores := range []int{0, 6, 6, mostCores} {
		s.leader().config.Listening = listening
		equal(t, "the cores that are reported", s.leader().equipment().DecodeCores, cores)
	}
}

func TestOnlyTheControllersOwnMachinesLendNothing(t *testing.T) {
	t.Parallel()
	for controllers, want := range map[int]string{1: "[false true true true]", 3: "[false false false true]"} {
		c := smallSite(t, controllers, 4).controllers[0].Controller
		c.config.Listening, c.config.HostsAgent = 4, true
		equal(t, "the machines that lend", fmt.Sprint([]bool{lending{c}.lends(0), lending{c}.lends(1), lending{c}.lends(2), lending{c}.lends(3)}), want)
	}
}
