package link_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
)

func TestAClusterBehindARelayLearnsTheTimeForItsReports(t *testing.T) {
	t.Parallel()
	r, stations := chain(t)
	s := stations[2]
	s.host.Kill()
	s.host.Skew(4 * time.Minute)
	s.host.Start()
	r.Run(48 * time.Hour)
	knownbug.Shows(t, func() error {
		if off := s.links.TrustedNow().Sub(at(r.Now())); off.Abs() > 10*time.Second {
			return fmt.Errorf("after two days its time is %v off", off)
		}
		return nil
	})
}
