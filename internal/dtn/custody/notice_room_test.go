package custody

import (
	"bytes"
	"fmt"
	"testing"

	"lodestar/internal/dtn/flood"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/protocol/message"
)

func TestIntentsForAnAbsentClusterKeepWithinARelaysStorageAndAllArrive(t *testing.T) {
	t.Parallel()
	const storage, count = 2 * mb, 200
	for _, size := range []int{8_000, 28_000} {
		for _, restarts := range []bool{false, true} {
			net := newNetwork(t, storage, []window{{a: 1, b: 2, start: 1, end: 60}, {a: 2, b: 10, start: 30, end: 40}})
			for i := range count {
				net.nodes[ground].PostWithPriority(message.KindIntent, 10, fmt.Sprint(i), bytes.Repeat([]byte{byte(i)}, size), message.Routine)
			}
			net.runUntil(15)
			var stored int64
			for signed := range flood.Stored(net.nodes[2].config.KV) {
				stored += int64(len(signed))
			}
			if stored > pieces.ControlSpace(storage) || stored < pieces.NoticeSpace(storage)/4 {
				t.Errorf("with intents of %d bytes, a relay of %d stores %d bytes of notices", size, storage, stored)
			}
			if restarts {
				net.hosts[2].Kill()
				net.hosts[2].Start()
			}
			net.runUntil(41)
			distinct := map[string]bool{}
			for _, body := range net.delivered[10] {
				distinct[body] = true
			}
			if len(distinct) != count {
				t.Errorf("of %d intents of %d bytes, %d arrived in the first window (restart: %v)", count, size, len(distinct), restarts)
			}
		}
	}
}
