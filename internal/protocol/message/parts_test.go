package message

import (
	"reflect"
	"slices"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/wire"
)

type noCipher struct{}

func (noCipher) Encrypt(_ contact.Node, _, plain []byte) ([]byte, error) { return plain, nil }
func (noCipher) Decrypt(_ contact.Node, _, plain []byte) ([]byte, error) { return plain, nil }
func (noCipher) Alias(string) string                                     { return "alias" }

func TestAClusterJoinsThePartsThatTheGroundShips(t *testing.T) {
	cut := func(target digest.Short, count int, more bool) Patch {
		patch := Patch{Target: target, Bases: []digest.Short{target - 1}}
		for k := range count {
			id := digest.Of([]byte{byte(target), byte(k)})
			patch = patch.With(PatchPart{ID: id, Size: PieceSize, Key: PatchKey(id[:16])}, more)
		}
		return patch
	}
	whole := Patch{ID: digest.Of(nil), Size: 5, Target: 3, Bases: []digest.Short{2}, Key: PatchKey{1}}
	want := [][]Patch{{cut(2, 3, false), whole, cut(4, 2, false)}, {cut(5, 1, true)}, {cut(9, 2, true)}, {whole}}
	var sent Shipment
	for _, patches := range want {
		job := Job{App: "web"}
		for _, patch := range patches {
			job.Patches = slices.Concat(job.Patches, patch.Carried())
		}
		sent.Jobs = append(sent.Jobs, job)
	}
	notice, err := Notice{Slot: Slot{Kind: KindShipment}, Body: wire.Encode(sent)}.encrypt(noCipher{}).Decrypt(noCipher{})
	if err != nil {
		t.Fatal(err)
	}
	got, err := wire.Decode[Shipment](notice.Body)
	if err != nil || len(got.Jobs) != len(want) {
		t.Fatal(got, err)
	}
	for i, job := range got.Joined().Jobs {
		if !reflect.DeepEqual(job.Patches, want[i]) {
			t.Errorf("job %d has %v, not %v", i, job.Patches, want[i])
		}
	}
}
