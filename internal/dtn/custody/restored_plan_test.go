package custody

import (
	"bytes"
	"fmt"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestKnownBugARelayIsWipedAfterARestoreInPlace(t *testing.T) {
	const relay, cluster contact.Node = 2, 10
	windows := []window{{a: ground, b: relay, start: 1, end: minutesADay}, {a: relay, b: cluster, start: 1, end: minutesADay}}
	net := newNetwork(t, 100e6, windows)
	publish := func(charter message.Charter) {
		net.nodes[ground].Post(message.KindCharter, message.Everyone, "", wire.Encode(charter))
	}
	wipe := func(node contact.Node) {
		net.hosts[node].Kill()
		net.hosts[node].Disk().Wipe()
		net.hosts[node].Start()
	}
	backup, newer := net.nodes[ground].Charter(), net.nodes[ground].Charter()
	backup.Version = 2
	newer.Version, newer.Plan = 3, planOf(t, append(windows, window{a: relay, b: cluster, start: 2000, end: 2010})).Encode()
	publish(newer)
	net.runUntil(29)
	wipe(ground)
	publish(backup)
	net.runUntil(69)
	wipe(relay)
	net.runUntil(99)
	hasNewer := func(node contact.Node) bool { return bytes.Equal(net.nodes[node].Plan().Encode(), newer.Plan) }
	if !hasNewer(cluster) {
		t.Fatal("the cluster lacks the newer plan")
	}
	knownbug.Shows(t, func() error {
		if !hasNewer(relay) {
			return fmt.Errorf("after half an hour in contact with its cluster, the relay has charter %d", net.nodes[relay].Charter().Version)
		}
		return nil
	})
	if net.runUntil(135); !hasNewer(relay) {
		t.Error("it still lacks the plan after an hour")
	}
}
