package wire

import "testing"

func TestTextThatIsNotUTF8IsDecoded(t *testing.T) {
	const name = "caf\xe9"
	if got, err := Decode[map[string]string](Encode(map[string]string{name: name})); err != nil || got[name] != name {
		t.Fatalf("%q, %v", got, err)
	}
}

func TestOwnListsHaveNoLimit(t *testing.T) {
	long := make([]bool, 1<<22+1)
	if got, err := DecodeOwn[[]bool](Encode(long)); err != nil || len(got) != len(long) {
		t.Fatalf("%d items, %v", len(got), err)
	}
}
