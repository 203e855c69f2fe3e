package ondisk

import (
	"errors"
	"io"
	"testing"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
)

func TestASecondBuilderChecksAllButUrgentPatches(t *testing.T) {
	ground := newSite(t, 0)[0]
	builder, checker := newRemote(t, ground), newRemote(t, ground)
	order, _, _ := upgradeOn(t, ground)
	own := ground.build(t, order)
	order.Builder, order.Checker = builder.address, checker.address
	for _, order.Urgent = range []bool{false, true} {
		if made := ground.build(t, order); made.ID != own.ID || checker.Checked.Load() != 1 {
			t.Errorf("it made %+v, and %d were checked", made, checker.Checked.Load())
		}
	}
}

func TestAReplicaChecksWhatASecondBuilderDoesNotPass(t *testing.T) {
	ground := newSite(t, 0)[0]
	builder, checker := newRemote(t, ground), newRemote(t, ground)
	order, _, _ := upgradeOn(t, ground)
	order.Builder, order.Checker = builder.address, checker.address
	flip := func(w io.Writer, made []byte) { made[len(made)-9] ^= 1; _, _ = w.Write(made) }
	for name, answer := range map[string]*verdict{"a refusal": {Error: "no"}, "nothing": {}, "another patch's hash": {Passed: digest.Sum{1}}} {
		checker.verdict.Store(answer)
		builder.forge.Store(nil)
		var fault string
		err := await(func(done func(error)) {
			ground.ground.Build(order, func(built depot.Built, err error) {
				fault = built.CheckerFault
				done(err)
			})
		})
		if err != nil || fault == "" {
			t.Errorf("after %s, a good patch gave %v and the fault %q", name, err, fault)
		}
		builder.forge.Store(&flip)
		if err := ground.tryBuild(order); !errors.Is(err, depot.ErrBuilder) {
			t.Errorf("after %s, a bad patch gave %v", name, err)
		}
	}
}
