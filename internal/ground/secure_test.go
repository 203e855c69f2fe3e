package ground

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/loop"
)

// copyingDepot takes a while over the first copy of each release, and no time over a repeat.
type copyingDepot struct {
	depot.Ground
	loop loop.Loop
	copy time.Duration
	// collects is set if a release goes as soon as its grace ends.
	collects bool
	secured  map[digest.Sum]time.Duration
	calls    int
}

func (d *copyingDepot) Secure(id digest.Sum, done func(error)) {
	d.calls++
	takes := d.copy
	if last, copied := d.secured[id]; copied && d.collects && d.loop.Elapsed()-last > depot.Grace {
		done(depot.ErrAbsent)
		return
	} else if copied {
		takes = 0
	}
	d.loop.After(takes, func() {
		d.secured[id] = d.loop.Elapsed()
		done(nil)
	})
}

// secureThree secures a deploy of three releases, and gives the least grace that any then has left.
func (d *copyingDepot) secureThree(t *testing.T) (left time.Duration, err error) {
	a, b, c := digest.Of([]byte("a")), digest.Of([]byte("b")), digest.Of([]byte("c"))
	submission := api.Submission{Action: api.Deploy, Release: a, Releases: map[string]digest.Sum{"a": a, "b": b, "c": c}}
	w, answers := world.New(1), 0
	w.NewHost("replica", func(p *world.Process) {
		d.loop, d.secured = p, map[digest.Sum]time.Duration{}
		g := &Ground{loop: p, config: Config{Depot: d}}
		g.secureAll(ledger.Submit{Submission: submission}, g.replicate, func(_ ledger.Submit, failure error) {
			answers++
			left, err = min(d.secured[a], d.secured[b], d.secured[c])+depot.Grace-p.Elapsed(), failure
		})
	}).Start()
	if w.Run(24 * time.Hour); answers != 1 {
		t.Fatalf("it answered %d times", answers)
	}
	return left, err
}

func TestASlowSubmissionLeavesEachReleaseTimeForItsIntent(t *testing.T) {
	for _, each := range []time.Duration{time.Second, 3 * time.Minute, 4 * time.Minute, time.Hour} {
		if left, err := (&copyingDepot{copy: each}).secureThree(t); err != nil || left < depot.Grace/2 {
			t.Errorf("with copies of %v, a release has %v of its grace left: %v", each, left, err)
		}
	}
}

func TestASubmissionThatOutlastsOneOfItsReleasesIsNotSaved(t *testing.T) {
	if _, err := (&copyingDepot{copy: time.Hour, collects: true}).secureThree(t); err == nil || api.KindOf(err) != api.Incomplete {
		t.Errorf("it gave %v", err)
	}
}

func TestAQuickSubmissionSecuresEachReleaseOnce(t *testing.T) {
	d := &copyingDepot{copy: time.Second}
	if _, err := d.secureThree(t); err != nil || d.calls != 3 {
		t.Errorf("three releases were secured %d times: %v", d.calls, err)
	}
}
