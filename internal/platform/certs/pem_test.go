package certs

import (
	"bytes"
	"encoding/pem"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAPEMFileIsReadHoweverItWasSaved(t *testing.T) {
	want := &pem.Block{Type: "LODESTAR TICKET", Headers: map[string]string{"Format": "1"}, Bytes: bytes.Repeat([]byte{1, 250, 7}, 99)}
	text := string(pem.EncodeToMemory(want))
	windows := strings.ReplaceAll(text, "\n", "\r\n")
	utf16 := func(order unicode.Endianness) string {
		saved, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(windows)
		return saved
	}
	behind := func(margin string) string {
		return strings.ReplaceAll("Here it is:\n\n"+text, "\n", " \n"+margin)
	}
	for name, saved := range map[string]string{
		"as written": text, "with a byte order mark": "\ufeff" + windows, "little-endian": utf16(unicode.LittleEndian), "big-endian": utf16(unicode.BigEndian),
		"double-spaced": behind("\r\n"), "indented": behind("\t\u00a0 "), "quoted twice": behind("> > "), "glued": "Here it is: \ufeff" + text,
	} {
		if got, _ := pem.Decode(PlainPEM([]byte(saved))); got == nil || string(pem.EncodeToMemory(got)) != text {
			t.Errorf("%s, it is read as %v", name, got)
		}
	}
}
