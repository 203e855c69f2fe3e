package cluster

import (
	"testing"

	"lodestar/internal/protocol/message"
)

func TestAVeiledIntentIsCarriedOut(t *testing.T) {
	s := installed(t, 3)
	s.deploy(intent(2, "b").Veil())
	s.expect(2, message.Running)
}
