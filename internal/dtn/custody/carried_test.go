package custody

import (
	"strings"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestACarriedNoticeWaitsForALeaderThoughTheGroundSpeaksMeanwhile(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, chain())
	net.Run(2 * time.Hour)
	net.nodes[10].Deactivate()
	carried := message.Notice{Slot: message.Slot{Kind: message.KindIntent, From: ground, To: 10, Key: "a"}, Stamp: message.Stamp{Epoch: 1, Term: 1}, Body: []byte("carried")}
	if err := net.nodes[10].Inject(message.Sign(carried, net.nodes[ground].config.Trust)); err != nil {
		t.Fatal(err)
	}
	net.nodes[ground].Post(message.KindEpoch, 10, "", []byte("epoch"))
	for _, signed := range net.nodes[ground].Carry(10) {
		if err := net.nodes[10].Inject(signed); err != nil {
			t.Fatal(err)
		}
	}
	net.nodes[10].Activate(2, 1)
	if net.Run(time.Second); !strings.Contains(net.got(10), "carried") {
		t.Fatalf("the new leader got %q", net.got(10))
	}
}
