package server

import (
	"testing"
	"testing/synctest"
	"time"

	"lodestar/api"
)

func TestADeviceFlowOutlastsAnElectionButNoOutage(t *testing.T) {
	// This ground has no single sign-on, which only a majority can say.
	for away, want := range map[time.Duration]api.Kind{90 * time.Second: api.NotFound, 24 * time.Hour: api.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			for _, host := range r.hosts {
				if host.Process() != r.process {
					host.Pause()
					r.world.After(away, host.Resume)
				}
			}
			s := New(Config{Loop: r.loop(), Ground: r.ground})
			if err := s.openDeviceSession(t.Context(), "", nil); api.KindOf(err) != want {
				t.Errorf("with two replicas away for %v: got %v", away, err)
			}
		})
	}
}
