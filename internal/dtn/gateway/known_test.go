package gateway_test

import (
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/gateway"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/platform/loop/looptest"
)

func TestKnownBugAStrangerIsSentNoBundleOverAOneWayLink(t *testing.T) {
	lp := looptest.New(t, 1)
	listener := listen(t, lp, 1, func(c *gateway.Config) {
		c.Plan = must(contact.NewPlan(contact.Schedule{Contacts: []contact.Contact{contact.Always(1, 2, rate, 0)}}))
	})
	listener.queue(1, 100)
	stranger := collect(lp, listener.call(t))
	var served bool
	lp.Await(func() bool {
		served = stranger.bundles > 0
		return served || stranger.err != nil
	})
	knownbug.ShowsIf(t, served, "a caller that has proved nothing has the peer's bundle")
}
