package message_test

import (
	"reflect"
	"testing"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestCausesSurviveTheWire(t *testing.T) {
	sent := message.Report{Apps: []message.AppStatus{
		{App: "a", Generation: 3, State: message.RollingOut, Reverting: true, Cause: message.ByCrew, Outcomes: []message.Outcome{
			{Generation: 1, State: message.Failed, Cause: message.InHook, Intent: 7}, {Generation: 2, State: message.Running},
		}},
		{App: "b", Generation: 1, State: message.Failed, Cause: message.Untried},
	}}
	if got, err := wire.Decode[message.Report](wire.Encode(sent)); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestANotesWordsCountOnlyWithoutACause(t *testing.T) {
	for outcome, want := range map[message.Outcome]message.Cause{
		{State: message.Failed, Note: "the hook exited with 1"}:                            message.InHook,
		{State: message.Failed, Note: "the hookah service died", Cause: message.InRollout}: message.InRollout,
		{State: message.Failed, Note: "reverted by the crew: slow"}:                        message.ByCrew,
		{State: message.Failed, Note: "exited with 1"}:                                     message.InRollout,
		{State: message.Running}:                                                           0,
	} {
		if got := outcome.Why(); got != want {
			t.Errorf("%+v has the cause %q", outcome, got)
		}
	}
}
