package mix

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestTheAssemblyComputesWhatTheGoDoes(t *testing.T) {
	if !vectorized {
		t.Skip("this processor uses the Go")
	}
	rapid.Check(t, func(t *rapid.T) {
		shape := Shape{Contexts: rapid.IntRange(1, MaxWide).Draw(t, "inputs")}
		var cells [2]bucket
		networks := [2]*network{newNetwork(shape), newNetwork(shape)}
		fast, plain := networks[0], networks[1]
		for _, draw := range rapid.SliceOfN(rapid.Uint32(), 200, 200).Draw(t, "bits") {
			for side, w := range networks {
				w.final = w.finals
				for i := range w.count {
					w.rows[i], w.index[i] = &cells[side][0], uint8(int(draw>>4)*i%16)
				}
				for mixer := range mixers {
					w.choose(mixer, 0)
				}
			}
			if (gather(&fast.kernel)^plain.gatherInGo())<<(MaxWide-shape.Contexts) != 0 || blend(&fast.kernel) != plain.blendInGo() {
				t.Fatal("the predictions differ")
			}
			bit := min(draw&7, 1)
			train(&fast.kernel, bit, 0.001)
			plain.learnInGo(bit, 0.001)
			if cells[0] != cells[1] || !slices.Equal(fast.weights, plain.weights) || fast.outlooks != plain.outlooks {
				t.Fatal("what they learnt differs")
			}
		}
	})
}
