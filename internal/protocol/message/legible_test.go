package message_test

import (
	"bytes"
	"testing"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestWhatAClusterSaysIsUTF8(t *testing.T) {
	const odd = "caf\xe9"
	report := message.Report{
		Hold: odd, Version: odd, Problems: []string{odd}, Override: message.Override{Reason: odd},
		Apps: []message.AppStatus{{App: "a", Note: odd, Hold: odd, Outcomes: []message.Outcome{{Note: odd}}}},
	}
	for _, said := range []any{report, message.EpochRequest{Report: report}, message.Answer{Problem: odd}} {
		if bytes.Contains(wire.Encode(said), []byte(odd)) {
			t.Errorf("release 1.0 would refuse this %T", said)
		}
	}
	if read, err := wire.Decode[message.Report](wire.Encode(report)); err != nil || read.Apps[0].Note != "caf\uFFFD" || report.Problems[0] != odd {
		t.Errorf("%+v, %v", read, err)
	}
}
