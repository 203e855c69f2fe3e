package custody

import (
	"errors"
	"math/rand/v2"
	"testing"

	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

func TestANoticeThatOvertakesTheNewsOfItsKeyIsTakenWhenThatComes(t *testing.T) {
	t.Parallel()
	net, random := newNetwork(t, ample, chain()), rand.NewChaCha8([32]byte{})
	net.runUntil(1)
	cluster := net.nodes[10]
	ring := cluster.config.Trust.(*keys.Ring)
	cluster.config.Ring = ring
	cluster.Keys = newKeys(cluster)

	sender := keys.OpenRing(net.authority.Private(net.fleet.Ground), net.installed[ground],
		keys.Keeping{Own: keys.NewOwn(random, "replica"), Random: random, Save: func(keys.Own) error { return nil }})
	sender.Learn([]signing.Statement{net.authority.State(signing.Claim{Keys: new(sender.Roll().Rotate())})})
	drawn, err := sender.Drawing(cluster.Now())()
	if err != nil || !sender.Learn(drawn) {
		t.Fatalf("the ground has no new key: %v", err)
	}
	notice := message.Notice{Slot: message.Slot{Kind: message.KindIntent, From: ground, To: 10, Key: "a"}, Stamp: message.Stamp{Epoch: 1, Term: 9}, Body: []byte("early")}
	cluster.endpoint.Checker.Receive(message.Sign(notice, sender), nil, func(refusal error) { err = refusal })
	net.runUntil(2)
	if !errors.Is(err, message.ErrUnverified) || net.got(10) != "" {
		t.Fatalf("before the key, the notice gave %v, and the cluster has %q", err, net.got(10))
	}
	ring.Learn(sender.Kept())
	net.runUntil(3)
	if net.got(10) != "early" {
		t.Errorf("the cluster has %q", net.got(10))
	}
}
