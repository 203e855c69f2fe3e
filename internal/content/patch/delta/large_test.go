package delta

import (
	"errors"
	"testing"

	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

func TestOnlyFormatFourHasSwiftUnitsOfOver512MB(t *testing.T) {
	// Nothing touches the source's pages.
	const source = 600 << 20
	var arena offheap.Arena
	defer arena.Free()
	data := offheap.Make[byte](&arena, source+1)
	delta := []byte{0, swiftPlain, 2, 0, 0, 0, 0, 0, 1, 2, 1, 0, 0, 'x'}
	for v, fits := range map[version.Number]bool{version.Third: false, version.Fourth: true} {
		err := Decode(t.Context(), Unit{Version: v, Data: data, Sources: []int{source}, Targets: []int{1}}, delta)
		if (Options{Rough: true}).swift(v, len(data)) != fits || fits && (err != nil || data[source] != 'x') || !fits && !errors.Is(err, ErrMalformed) {
			t.Errorf("format %d gave %v", v, err)
		}
	}
}
