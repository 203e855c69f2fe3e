package cli

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"lodestar/internal/platform/exit"
)

func TestJSONDrivesNoTerminalAndKeepsItsMeaning(t *testing.T) {
	const controls = "\x1b\x7f\u009b\u009d\u009c\u202e\u2066\u2028"
	text := "<é 数\n" + controls + `\u009b>`
	var out strings.Builder
	if err := (&terminal{out: &out, format: formatJSON}).print(map[string]string{text: text}, nil); err != nil {
		t.Fatal(err)
	}
	var read map[string]string
	if err := json.Unmarshal([]byte(out.String()), &read); err != nil || read[text] != text || strings.ContainsAny(out.String(), controls) {
		t.Errorf("printed %q: %v", out.String(), err)
	}
}

func TestACommandWhoseOutputIsLostFails(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer full.Close()
	var errs strings.Builder
	if code := Run(t.Context(), []string{"--help"}, nil, full, &errs); code != exit.Error || !strings.Contains(errs.String(), "output is lost") {
		t.Errorf("exit %d: %s", code, errs.String())
	}
}
