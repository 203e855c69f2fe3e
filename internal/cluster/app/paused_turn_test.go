package app

import (
	"slices"
	"testing"

	"lodestar/internal/protocol/message"
)

func TestAHeldIntentGivesWayToNoneThatIsDueLater(t *testing.T) {
	for name, hold := range map[string]func(*message.Intent){
		"paused": func(i *message.Intent) { i.Paused = true },
		"gated":  func(i *message.Intent) { i.Wave.Gate = slices.Grow(i.Wave.Gate, 1)[:1] },
	} {
		for _, laterHeld := range []bool{false, true} {
			for _, apart := range []int64{0, 100} {
				var r Record
				for n := range int64(2 * mostWaiting) {
					intent := message.Intent{Generation: uint64(n + 1), NotBefore: 10 + n*apart}
					if n == 0 || laterHeld {
						hold(&intent)
					}
					r.file(intent, 1)
				}
				if kept := r.Waiting[0].Generation == 1; kept != (apart > 0) || apart == 0 && len(r.Waiting) > mostWaiting {
					t.Errorf("%s, later ones held %v and %d s apart: %d wait, from generation %d", name, laterHeld, apart, len(r.Waiting), r.Waiting[0].Generation)
				}
			}
		}
	}
}
