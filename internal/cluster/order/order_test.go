package order

import (
	"strings"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestNewerFormatIsRefused(t *testing.T) {
	_, err := Decode[ToAgent](wire.Encode(envelope[ToAgent]{Format: format + 1}))
	if err == nil || !strings.Contains(err.Error(), "newer") {
		t.Errorf("got %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	version := NewVersion(digest.Of(nil), spec.DefaultApp(), 0)
	f.Add(Encode(ToAgent{Order: &Order{App: "web", Run: version}}))
	f.Add(Encode(FromAgent{Slots: []Slot{{App: "web", Detail: version}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		survives[ToAgent](t, data)
		survives[FromAgent](t, data)
	})
}

func survives[T any](t *testing.T, data []byte) {
	if value, err := Decode[T](data); err == nil {
		if _, err := Decode[T](Encode(value)); err != nil {
			t.Errorf("what was read cannot be read again: %v", err)
		}
	}
}
