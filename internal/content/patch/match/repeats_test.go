package match

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMostlyRepeatsGoesByHalfOfTheTarget(t *testing.T) {
	const size = 1 << 18
	drawn := make([]byte, 2*size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(drawn)
	source, fresh := drawn[:size], drawn[size:]
	for name, c := range map[string]struct {
		source, target []byte
		want           bool
	}{
		"new":               {source, fresh, false},
		"moved":             {source, source[7:], true},
		"a third kept":      {source, slices.Concat(source[5:size/3], fresh[size/3:]), false},
		"two thirds kept":   {source, slices.Concat(fresh[:size/3], source[size/3+1:]), true},
		"new, alone":        {nil, fresh, false},
		"repeating itself":  {nil, bytes.Repeat(fresh[:1001], 100), true},
		"zeros":             {nil, make([]byte, size), true},
		"less than a probe": {source, source[:probeSize-1], false},
	} {
		if MostlyRepeats(slices.Concat(c.source, c.target), len(c.source)) != c.want {
			t.Errorf("%s: it does not give %t", name, c.want)
		}
	}
}
