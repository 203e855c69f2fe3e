package mask

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestASecretIsMaskedInTheFormsThatProgramsPrint(t *testing.T) {
	const password, key = `p@ss "w/rd"`, "-----BEGIN KEY-----\nMIIEvQIBADAN\n}\nBgkqhkiG9w0B"
	m := Of(password, key, "pin", "")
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

func TestAStreamIsMaskedAsItsWholeTextIsHoweverItIsDivided(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func(size int) []byte {
		text := make([]byte, size)
		for i := range text {
			text[i] = "aab\n"[random.IntN(4)]
		}
		return text
	}
	for range 5000 {
		m, text := Of(string(draw(1+random.IntN(8))), string(draw(3+random.IntN(6)))), append(draw(60), '.')
		var out bytes.Buffer
		w := m.Writer(&out)
		for rest := text; len(rest) > 0; {
			n, _ := w.Write(rest[:min(len(rest), random.IntN(7))])
			rest = rest[n:]
		}
		if want := m.Apply(text, 0); !bytes.Equal(out.Bytes(), want) {
			t.Fatalf("%q under %q gives %q before any flush, not %q", text, m, out.Bytes(), want)
		}
	}
}
