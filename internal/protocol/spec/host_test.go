package spec_test

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestTheKeysOfThePreviousReleaseNeedNoHigherLevel(t *testing.T) {
	for line, want := range map[string]string{
		"rollout: {maxUnavailable: 3}":                      "",
		`health: {exec: [sh, -c, "echo $(date) $$ $PORT"]}`: "",
		"rollout: {maxUnavailable: 25%}":                    "spec.rollout.maxUnavailable",
		"health: {exec: [probe, $(PORT)]}":                  "spec.health.exec",
		"health: {tcp: true}":                               "spec.health.tcp",
		"stop: {grace: 1m}":                                 "spec.stop",
		"files: {a: {text: b}}":                             "spec.files",
		"volumes: [{host: /mnt}]":                           "spec.volumes",
		"devices: [/dev/fuse]":                              "spec.devices",
		"capabilities: [SYS_NICE]":                          "spec.capabilities",
	} {
		file, err := readApp(t, leastApp+"  "+line+"\n")
		if needed, field := file.Spec.Level(); err != nil || needed != level.Second {
			t.Errorf("%s needs level %v for %q: %v", line, needed, field, err)
		}
		privileged := slices.Contains([]string{"spec.volumes", "spec.devices", "spec.capabilities"}, want)
		if got := file.Spec.Privilege(); (got != "") != privileged {
			t.Errorf("%s has the privilege %q", line, got)
		}
	}
}

func TestAPercentageIsKeptAndReadsAsOneToAnOlderProgram(t *testing.T) {
	rollout := spec.Rollout{MaxUnavailable: spec.Percent(25), OnFailure: spec.Hold}
	if got := []int{rollout.Batch(1), rollout.Batch(7), rollout.Batch(200)}; !slices.Equal(got, []int{1, 1, 50}) {
		t.Errorf("batches: %v", got)
	}
	var fromJSON spec.Rollout
	text, _ := json.Marshal(rollout)
	fromWire, _ := wire.Decode[spec.Rollout](wire.Encode(rollout))
	if err := json.Unmarshal(text, &fromJSON); err != nil || !reflect.DeepEqual(fromJSON, rollout) || !reflect.DeepEqual(fromWire, rollout) {
		t.Errorf("got %+v and %+v: %v", fromJSON, fromWire, err)
	}
	if older, err := wire.Decode[map[int]any](wire.Encode(rollout)); err != nil || older[1] != uint64(1) {
		t.Errorf("an older program reads %v: %v", older, err)
	}
	if got := wire.Encode(spec.Rollout{MaxUnavailable: 2}); string(got) != "\xa1\x01\x02" {
		t.Errorf("a number is stored as %x", got)
	}
}

func TestOnlyKnownReferencesAreFilledIn(t *testing.T) {
	env := map[string]string{"PORT": "81", "LODESTAR_DATA": "$(PORT)", "KEY": "secret"}
	const text = "$(PORT) $$(PORT) $(LODESTAR_DATA) [$(LODESTAR_ROLLBACK)] $(KEY) $(date) $$(date) $$ $PORT $((1+2))"
	const want = "81 $(PORT) $(PORT) [] $(KEY) $(date) $$(date) $$ $PORT $((1+2))"
	if got := spec.ExpandCommand([]string{text}, env)[0]; got != want {
		t.Errorf("a command: %s", got)
	}
	files, _ := spec.App{Files: map[string]spec.File{"f": {Text: text}}}.ExpandFiles(env)
	if got := files["f"]; got != strings.Replace(want, "$(KEY)", "secret", 1) {
		t.Errorf("a file: %s", got)
	}
}

func TestAFileIsReadBesideItsAppAndOnlyByItsOwner(t *testing.T) {
	const app = leastApp + "  files: {a.conf: {file: ./source}}\n"
	if file, err := readApp(t, app, "source", "\ufeffone\ntwo\n"); err != nil || file.Spec.Files["a.conf"] != (spec.File{Text: "one\ntwo\n"}) {
		t.Errorf("got %+v, %v", file.Spec.Files, err)
	}
	for content, want := range map[string]string{"\xff\xfea\x00": "not UTF-8", strings.Repeat("x", spec.MaxAppSize): "the limit", strings.Repeat("x", 1<<20): "larger than"} {
		if _, err := readApp(t, app, "source", content); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if _, err := spec.ParseApp("app.yaml", []byte(app)); err == nil || !strings.Contains(err.Error(), "app.yaml:5") {
		t.Errorf("on another's behalf: %v", err)
	}
}

func TestSignalsAreReadAsDockerReadsThem(t *testing.T) {
	for text, want := range map[string]int{
		"SIGINT": 2, "quit": 3, "9": 9, "SIGWINCH": 28, "SIGRTMIN": 34, "SIGRTMIN+3": 37, "RTMAX-1": 63, "SIGRTMAX+1": 0, "SIGRTMIN-1": 0, "0": 0, "": 0,
	} {
		if got, err := spec.ParseSignal(text); int(got) != want || (err != nil) != (want == 0) {
			t.Errorf("%q: got %d, %v", text, got, err)
		}
	}
}
