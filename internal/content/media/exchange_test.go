package media

import (
	"errors"
	"slices"
	"testing"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// The exchange has no loop, and would panic if it used one.
func TestAFloodOfNoticesIsRefusedOffTheLoop(t *testing.T) {
	unsigned := wire.Encode([]any{1, wire.Encode(message.Notice{}), []byte{}})
	if err := (Exchange{}).Inject(t.Context(), slices.Repeat([][]byte{unsigned}, maxNotices+1)); !errors.Is(err, ErrRefused) {
		t.Fatal(err)
	}
}
