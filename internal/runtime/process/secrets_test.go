package process

import (
	"bytes"
	"encoding/base64"
	"os"
	"strings"
	"testing"

	"lodestar/internal/cluster/agent"
)

const password = "correct-horse-battery-staple"

func withPassword(instance agent.Instance) agent.Instance {
	instance.Spec.Sealed, instance.Env["DB"] = map[string][]byte{"DB": nil}, password
	return instance
}

func TestNoLogHoldsASecretHoweverItIsPrinted(t *testing.T) {
	r := newRig(t)
	const prints = `echo "$GREETING $DB"; printf %.9s "$DB"; sleep 0.1; echo "${DB#?????????}" >&2; printf "cut at %.20s" "$DB"`
	r.prints(withPassword(script("a", prints)), "hi ***\n***\ncut at ***")
	r.prints(withPassword(hook("b", prints)), "hi ***\n***\ncut at ***")
}

func TestAFlippedBitInALogUncoversNoSecret(t *testing.T) {
	r := newRig(t)
	r.Start(withPassword(script("a", `echo "it is $DB"`)))
	r.awaitExit("a")
	r.Close()
	r.open()
	path := r.LogPath("web", false)
	whole := must(os.ReadFile(path))
	for at := range whole {
		damaged := bytes.Clone(whole)
		damaged[at] ^= 1
		must(0, os.WriteFile(path, damaged, 0))
		if text := r.output(); strings.Contains(text, "horse") || strings.Contains(text, "staple") || !strings.Contains(text, "*") {
			t.Fatalf("with byte %d damaged, the log is %q", at, text)
		}
	}
}

func TestAnUnmaskedLogIsReadOnlyByAnAgentThatAdoptedItsWriter(t *testing.T) {
	r := newRig(t)
	r.Close()
	r.startAsReleased("a", "echo "+password+"; exec sleep 100")
	must(0, os.Chmod(r.LogPath("web", false), 0o600))
	r.open()
	r.loop.Await(func() bool { return r.output() == password+"\n" })
	r.Stop("a")
	if r.awaitExit("a"); r.output() != password+"\n" {
		t.Errorf("its last words are %q", r.output())
	}
	r.Close()
	if r.open(); !strings.HasPrefix(r.output(), "lodestar: this log stays on its machine") {
		t.Errorf("the next agent reads %q", r.output())
	}
	r.prepare(testRelease)
	r.Start(script("b", "echo next"))
	if r.awaitExit("b"); r.output() != "next\n" {
		t.Errorf("the next instance's log is %q", r.output())
	}
}

func TestTheLogOfAnInstanceThatEndedWithNoAgentIsMaskedByThisReleasesRules(t *testing.T) {
	r := newRig(t)
	app := script("a", "echo $$; exec sleep 600")
	app.Spec.Sealed, app.Env["PASSWORD"] = map[string][]byte{"PASSWORD": {1}}, password
	r.Start(app)
	r.pids()
	r.Close()
	must(0, StopAll(r.dir))
	header := base64.StdEncoding.EncodeToString([]byte("admin:" + password))
	must(0, os.WriteFile(r.LogPath("web", false), []byte("Basic "+header+"\n"), 0)) // as release 2.0 leaves it
	if r.open(); !strings.HasPrefix(r.output(), "Basic YWRtaW46***") {
		t.Errorf("the next agent reads %q", r.output())
	}
}
