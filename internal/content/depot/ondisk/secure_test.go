package ondisk

import (
	"testing"
	"time"

	"lodestar/internal/platform/nettest"
)

func TestASmallUploadReachesAnotherReplicaWithNothingAskedBack(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		ground, s := newSiteThatMayFreeze(t, 0), newSample(t, noise(1, 300_000))
		ground[0].ground.CopyUploadsEarly()
		ground[0].upload(t, s)
		ground[0].frozen.Store(true)
		ground[2].frozen.Store(true)
		ok(t, ground[0].secure(s.ID()))
		if time.Sleep(time.Second); !ground[1].whole(s) || ground[0].sent.Load() > 1000 {
			t.Errorf("copied: %v, after %d bytes of answers", ground[1].whole(s), ground[0].sent.Load())
		}
	})
}

func TestAnEarlyCopyAlsoBringsWhatTheUploadDidNot(t *testing.T) {
	ground := newSite(t, 0)
	base, s := newSample(t, noise(1, 300_000)), newSample(t, noise(1, 300_000), noise(2, 100))
	ground[0].ground.CopyUploadsEarly()
	ground[0].plant(t, base)
	ground[2].server.Close()
	ground[0].upload(t, s)
	if ok(t, ground[0].secure(s.ID())); !ground[1].whole(s) {
		t.Error("the release was secured with one copy")
	}
}

func TestAnEarlyCopyThatFailedSecuresNothing(t *testing.T) {
	ground, s := newSite(t, 0), newSample(t, noise(1, 1000))
	ground[0].ground.CopyUploadsEarly()
	ground[1].server.Close()
	ground[2].server.Close()
	ground[0].upload(t, s)
	if ground[0].secure(s.ID()) == nil {
		t.Error("the release was secured with one copy")
	}
}
