package custody

import (
	"fmt"
	"testing"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

// Until it does, it cannot know of levels that were raised after its backup, and sends in the clear.
func TestAGroundThatLostItsCharterGetsItBack(t *testing.T) {
	net := newNetwork(t, ample, repeated(60, 6, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 20, end: 30}))
	net.recharter(func(*message.Charter) {})
	net.runUntil(100)
	net.hosts[ground].PowerOff()
	net.hosts[ground].Disk().Wipe()
	net.hosts[ground].Start()
	if net.runUntil(6 * 60); net.nodes[10].Charter().Version != 2 {
		t.Fatal("the cluster never got the charter")
	}
	knownbug.Shows(t, func() error {
		if has := net.nodes[ground].Charter().Version; has != 2 {
			return fmt.Errorf("the ground has charter %d", has)
		}
		return nil
	})
}
