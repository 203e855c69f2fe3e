package agent

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/spec"
)

// The masks are in the agent's state, and the logs are not.
func TestKnownBugAnOldHooksLogShowsAChangedSecretOnceTheStateIsLost(t *testing.T) {
	l := newLeak(t, 1)
	if !l.deploy(1, "first secret", true) {
		t.Fatal("the hook did not start")
	}
	hookLog := l.log
	sent := func() (text string) {
		l.log = hookLog // the fake has one log, where a runtime keeps the hook's apart
		l.agent.runtime(spec.Process).Tail("web", true, 100, func(tail []byte, _ int64) { text = string(tail) })
		return text
	}
	if text := sent(); text != "it is ***" {
		t.Fatalf("before the loss, the hook's log is %q", text)
	}
	l.host.Kill()
	l.host.Disk().Wipe()
	l.host.Start()
	l.Run(time.Second)
	if !l.deploy(2, "second secret", false) || l.sent() != "it is ***" {
		t.Fatalf("after the loss: steps %v, and the instance's log is %q", l.steps, l.sent())
	}
	knownbug.Shows(t, func() error {
		if text := sent(); strings.Contains(text, "first secret") {
			return fmt.Errorf("the hook's log is sent as %q", text)
		}
		return nil
	})
}
