package mask

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/platform/knownbug"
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
		var out buffer
		w := m.Writer(&out)
		for rest := text; len(rest) > 0; {
			n, _ := w.Write(rest[:min(len(rest), random.IntN(7))])
			rest = rest[n:]
		}
		if want := m.Apply(text, 0); !bytes.Equal(out.Bytes(), want) {
			t.Fatalf("%q under %v gives %q before any flush, not %q", text, m, out.Bytes(), want)
		}
	}
}

func TestASecretIsMaskedAsOtherLanguagesEncodeIt(t *testing.T) {
	const password = "P@ss w/rd!<ß~😀"
	token := strings.Repeat("0123456789abcdef", 4)
	const head = "MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWYwMTIzNDU2Nzg5YWJjZGVm"
	m := Of(password, token, "q7Zr+1mK0c=", `say "more"`)
	for writer, text := range map[string]string{
		"encodeURIComponent": "P%40ss%20w%2Frd!%3C%C3%9F~%F0%9F%98%80",
		"encodeURI":          "P@ss%20w/rd!%3C%C3%9F~%F0%9F%98%80",
		"URLSearchParams":    "P%40ss+w%2Frd%21%3C%C3%9F%7E%F0%9F%98%80",
		".NET's UrlEncode":   "P%40ss+w%2frd!%3c%c3%9f%7e%f0%9f%98%80",
		"Python's quote":     "P%40ss%20w/rd%21%3C%C3%9F~%F0%9F%98%80",
		"Python's JSON":      `P@ss w/rd!<\u00df~\ud83d\ude00`,
		"PHP's JSON":         `P@ss w\/rd!<\u00df~\ud83d\ude00`,
		"JavaScript's URL":   "q7Zr+1mK0c%3D",
		"Gson":               `q7Zr+1mK0c\u003d`,
		".NET":               `q7Zr\u002B1mK0c=`,
		"JSON in JSON":       `say \\\"more\\\"`,
		"base64":             head + "MDEyMzQ1Njc4\nOWFiY2RlZg",
		"echo and openssl":   head + "\nMDEyMzQ1Njc4OWFiY2RlZgo",
	} {
		if got := string(m.Apply([]byte("["+text+"]"), 0)); got != "[***]" {
			t.Errorf("from %s, it gives %q", writer, got)
		}
	}
}

func TestASecretIsMaskedWhereverItLiesInLongerBase64(t *testing.T) {
	const password = "correct?horse>battery~staple???"
	m := Of(password)
	for _, encoding := range []*base64.Encoding{base64.StdEncoding, base64.URLEncoding} {
		for _, lineEnd := range []string{"", "\n", "\r\n", "\n    "} {
			for before := range 120 {
				encoded := encoding.AppendEncode(nil, []byte(strings.Repeat("u", before)+password+"@host"))
				text := bytes.Join(slices.Collect(slices.Chunk(encoded, 76)), []byte(lineEnd))
				var out buffer
				w := m.Writer(&out)
				for piece := range slices.Chunk(append(text, '.'), 1+before%5) {
					_, _ = w.Write(piece)
				}
				shown := len(strings.Join(strings.Fields(strings.ReplaceAll(out.String(), Stars, "")), "")) - len(".")
				if hidden := len(encoded) - shown; hidden < len(password)*4/3-1 || hidden > len(password)*4/3+1 {
					t.Fatalf("%q gives %q", text, out.String())
				}
			}
		}
	}
}

func TestAnInnocentLineIsNotHeldBack(t *testing.T) {
	var out buffer
	w := Of("postgres://admin:sesame@db").Writer(&out)
	for _, line := range []string{"waiting for postgres\n", "in sync\n"} { // its base64 begins with c
		if _, _ = w.Write([]byte(line)); !strings.HasSuffix(out.String(), line) {
			t.Errorf("after %q, the log is %q", line, out.String())
		}
	}
}

func TestALineOfBase64MayEndAnywhereInASecret(t *testing.T) {
	const password = "correct horse battery staple"
	encoded := base64.RawStdEncoding.EncodeToString([]byte(password))
	for at := 1; at < len(encoded); at++ {
		lines := []string{"key: " + encoded[:at] + "\n", encoded[at:] + "."}
		var streamed buffer
		w := Of(password).Writer(&streamed)
		for _, line := range lines {
			_, _ = w.Write([]byte(line))
		}
		if whole := Of(password).Apply([]byte(strings.Join(lines, "")), 0); string(whole) != "key: ***." || streamed.String() != string(whole) {
			t.Errorf("%q gives %q, and as a stream %q", lines, whole, streamed.String())
		}
	}
}

func TestAValueIsMaskedAsGoWritesItInAURL(t *testing.T) {
	const value = "a !\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~é"
	for _, text := range []string{url.PathEscape(value), url.User(value).String(), url.QueryEscape(value)} {
		if got := string(Of(value).Apply([]byte(text), 0)); got != Stars {
			t.Errorf("%s became %s", text, got)
		}
	}
}

type buffer struct{ bytes.Buffer }

func (b *buffer) Retract(size int) { b.Truncate(b.Len() - size) }

func TestBase64ThatIsGluedToAWordMayBeDividedAnywhere(t *testing.T) {
	const password = "correct horse battery staple"
	encoded := base64.RawStdEncoding.EncodeToString([]byte(password))
	for at := 1; at < len(encoded); at++ {
		for _, end := range []string{"\n", "\r\n", "\n    "} {
			text := "key" + encoded[:at] + end + encoded[at:] + ".\n"
			for _, writes := range [][]string{strings.SplitAfter(text, "\n"), strings.Split(text, "")} {
				var out buffer
				w := Of(password).Writer(&out)
				for _, data := range writes {
					_, _ = w.Write([]byte(data))
				}
				if out.String() != "key***.\n" {
					t.Errorf("%q gives %q", writes, out.String())
				}
			}
		}
	}
}

func TestAnInnocentEndIsWrittenOnce(t *testing.T) {
	for _, lines := range [][]string{{"in sync\n"}, {"in sync\n", "      "}, {"in sync\n", "in sync\n", "done\n"}} {
		var out buffer
		w := Of("postgres://admin:sesame@db").Writer(&out)
		for _, line := range lines {
			_, _ = w.Write([]byte(line))
		}
		if _ = w.Flush(); out.String() != strings.Join(lines, "") {
			t.Errorf("%q gives %q", lines, out.String())
		}
	}
}

// shownOfGlued is what a log has of a secret's base64, once a line has ended with some characters of it.
func shownOfGlued(characters int) string {
	const password = "correct horse battery staple"
	var out buffer
	_, _ = Of(password).Writer(&out).Write([]byte("key" + base64.RawStdEncoding.EncodeToString([]byte(password))[:characters] + "\n"))
	return strings.TrimPrefix(out.String(), "key")
}

func TestGluedBase64IsNotShownWhileItsNextLineIsAwaited(t *testing.T) {
	for characters := 2; characters < 20; characters++ {
		if shown := shownOfGlued(characters); shown != "" {
			t.Errorf("the log shows %q", shown)
		}
	}
}

func TestKnownBugTheFirstCharacterOfGluedBase64IsNeverShown(t *testing.T) {
	knownbug.Shows(t, func() error {
		if shown := shownOfGlued(1); shown != "" {
			return fmt.Errorf("the log shows %q", shown)
		}
		return nil
	})
}
