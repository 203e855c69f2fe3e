package keys_test

import (
	"bytes"
	"reflect"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// read is a notice's body as a site gets it.
func read(reader *keys.Ring, sealed []byte) ([]byte, error) {
	opened, err := message.Verify(sealed, reader)
	if err == nil {
		opened, err = opened.Decrypt(reader)
	}
	return opened.Body, err
}

// marsAt is the charter in which mars has a level and a key version.
func marsAt(at level.Level, version uint32) message.Charter {
	site := mars
	site.KeyVersion = version
	next := authority.Charter(spec.Fleet{Ground: ground, Relays: []spec.Relay{{Site: relay}}, Clusters: []spec.Cluster{{Site: site}}}, nil)
	next.Members[2].Level = at
	return next
}

func TestOnlyItsAddresseeReadsANotice(t *testing.T) {
	body := wire.Encode(message.Intent{App: "navigation", Spec: spec.App{Env: map[string]string{"URL": "swordfish"}}})
	// 15 is a kind that this version lacks: a later one is private unless it is listed.
	for _, kind := range []message.Kind{message.KindIntent, message.KindEpoch, message.KindRequest, 15} {
		sealed := notice(kind, body, ring(ground))
		if bytes.Contains(sealed, []byte("swordfish")) || bytes.Contains(sealed, []byte("navigation")) {
			t.Errorf("kind %d is in the clear", kind)
		}
		if got, err := read(ring(mars), sealed); err != nil || !bytes.Equal(got, body) {
			t.Errorf("kind %d gives %x, %v", kind, got, err)
		}
		if _, err := read(ring(relay), sealed); err == nil || !accepts(ring(relay), sealed) {
			t.Errorf("a relay must verify kind %d, and fail to read it: %v", kind, err)
		}
	}
}

func TestWhatAnOlderProgramMustReadIsInTheClear(t *testing.T) {
	for name, c := range map[string]struct {
		kind   message.Kind
		body   any
		sender *keys.Ring
	}{
		"the upgrade":                         {message.KindIntent, message.Intent{App: spec.SelfApp}, ring(ground)},
		"the upgrade's shipment":              {message.KindShipment, message.Shipment{Jobs: []message.Job{{App: spec.SelfApp}}}, ring(ground)},
		"the answer to a clear epoch request": {message.KindEpoch, message.Epoch{Public: true}, ring(ground)},
	} {
		opened, err := message.ParseNotice(notice(c.kind, wire.Encode(c.body), c.sender))
		if err != nil || opened.Encrypted != nil || !bytes.Equal(opened.Body, wire.Encode(c.body)) {
			t.Errorf("%s: %+v, %v", name, opened, err)
		}
	}
}

func TestARelayLearnsOnlyHowToCarryAShipment(t *testing.T) {
	key := ring(ground).PatchKey(digest.Sum{1})
	private := message.Patch{ID: digest.Sum{2}, Size: 9, Target: 7, Bases: []digest.Short{5, 6}, Key: key}
	shipment := message.Shipment{Jobs: []message.Job{
		{App: "navigation", Team: "guidance", Priority: message.Bulk, Since: 3, Waiting: 2, Patches: []message.Patch{private}},
		{App: spec.SelfApp, Patches: []message.Patch{{ID: digest.Sum{3}, Size: 1, Target: 8}}},
		{App: "navigation", Goal: true, Patches: []message.Patch{private}},
	}}
	// The second sender's charter is behind its planner's.
	for _, sender := range []*keys.Ring{ring(ground), keys.NewRing(authority.Private(ground), marsAt(level.First, 0))} {
		sealed := notice(message.KindShipment, wire.Encode(shipment), sender)
		for _, secret := range [][]byte{[]byte("navigation"), []byte("guidance"), key[:]} {
			if bytes.Contains(sealed, secret) {
				t.Errorf("%q is in the clear", secret)
			}
		}
		opened, _ := message.ParseNotice(sealed)
		seen, _ := wire.Decode[message.Shipment](opened.Body)
		want := message.Job{
			App: seen.Jobs[2].App, Team: seen.Jobs[0].Team, Priority: message.Bulk, Since: 3, Waiting: 2,
			Patches: []message.Patch{{ID: private.ID, Size: 9, Bases: []digest.Short{0}}},
		}
		if !reflect.DeepEqual(seen.Jobs[0], want) || !reflect.DeepEqual(seen.Jobs[1], shipment.Jobs[1]) {
			t.Errorf("a relay sees %+v", seen)
		}
		body, err := read(ring(mars), sealed)
		if got, _ := wire.Decode[message.Shipment](body); err != nil || !reflect.DeepEqual(got, shipment) {
			t.Errorf("the cluster gets %+v, %v", got, err)
		}
	}
}

func TestAReplacedKeyReadsNothingNew(t *testing.T) {
	renewed := mars
	renewed.KeyVersion = 1
	next := marsAt(level.Top, 1)
	sender, thief, owner := keys.NewRing(authority.Private(ground), next), keys.NewRing(authority.Private(mars), next), keys.NewRing(authority.Private(renewed), next)
	opens := func(sender, reader *keys.Ring) [2]bool {
		secret, _ := sender.Seal(mars.Node, "label", []byte("swordfish"))
		_, noticeErr := read(reader, notice(message.KindIntent, []byte("body"), sender))
		_, secretErr := reader.Unseal("label", secret)
		return [2]bool{noticeErr == nil, secretErr == nil}
	}
	if got := opens(sender, thief); got[0] || got[1] {
		t.Errorf("the old key opens a notice and a secret: %v", got)
	}
	for name, sender := range map[string]*keys.Ring{
		"the new key": sender, "the old key": ring(ground), "the first level": keys.NewRing(authority.Private(ground), marsAt(level.First, 0)),
	} {
		if got := opens(sender, owner); !got[0] || !got[1] {
			t.Errorf("of a notice and a secret for %s, the cluster opens %v", name, got)
		}
	}
}

// An export repeats a stamp, and so does a node on an old disk.
func TestOneStampGivesTwoBodiesNoCommonKeystream(t *testing.T) {
	first, _ := ring(ground).Encrypt(mars.Node, []byte("stamp"), []byte("the same start, and then 1"))
	second, _ := ring(ground).Encrypt(mars.Node, []byte("stamp"), []byte("the same start, and then 2"))
	if bytes.Equal(first[16:24], second[16:24]) {
		t.Errorf("%x and %x", first, second)
	}
	if _, err := ring(mars).Decrypt(ground.Node, []byte("other"), first); err == nil {
		t.Error("it decrypts in another context")
	}
}
