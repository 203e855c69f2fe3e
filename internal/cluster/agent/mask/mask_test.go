package mask

import (
	"bytes"
	"testing"

	"lodestar/internal/protocol/wire"
)

func TestASecretIsMaskedInTheFormsThatProgramsPrint(t *testing.T) {
	const password, key = `p@ss "w/rd"`, "-----BEGIN KEY-----\nMIIEvQIBADAN\n}\nBgkqhkiG9w0B"
	stored := wire.Encode(Of(password, key, "pin", ""))
	m, err := wire.Decode[Mask](stored)
	if err != nil || bytes.Contains(stored, []byte("MIIEvQ")) {
		t.Fatalf("the stored mask holds its secret, or is unreadable: %v", err)
	}
	for text, want := range map[string]string{
		"nothing {here}":                        "nothing {here}",
		"login " + password + " refused":        "login *** refused",
		"postgres://app:p%40ss%20%22w%2Frd%22@": "postgres://app:***@",
		"?password=p%40ss+%22w%2Frd%22&":        "?password=***&",
		`{"password":"p@ss \"w/rd\""}`:          `{"password":"***"}`,
		"cEBzcyAidy9yZCI=":                      "***=",
		"key: " + key + "!":                     "key: ***!",
		"E MIIEvQIBADAN\r\nE BgkqhkiG9w0B\r\n":  "E ***\r\nE ***\r\n",
		"pinpin, pin":                           "***, ***",
	} {
		if got := string(m.Apply([]byte(text), 0)); got != want {
			t.Errorf("%q gives %q, not %q", text, got, want)
		}
	}
	if got := string(m.Apply([]byte(password+" refused"), 4)); got != "*** refused" {
		t.Errorf("cut within a secret: %q", got)
	}
}
