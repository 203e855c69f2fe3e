package release

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"
)

func TestACutZipIsNotTakenForOneThatItStores(t *testing.T) {
	for name, inner := range map[string][]byte{"a jar": zipOf(regular("Maps.class", []byte("code"))), "an empty one": zipOf()} {
		var buf bytes.Buffer
		w := zip.NewWriter(&buf)
		for _, m := range []member{regular("maps.jar", inner), regular("maps.dat", noise(1, 300))} {
			must(must(w.CreateHeader(&zip.FileHeader{Name: m.name, Method: zip.Store})).Write(m.data))
		}
		ok(t, w.Close())
		if _, m := unpacked(t, buf.Bytes()); len(m.Entries()) != 2 {
			t.Errorf("with %s, the whole zip has %v", name, m.Entries())
		}
		for end := bytes.Index(buf.Bytes(), inner) + len(inner); end < buf.Len(); end += 7 {
			refused(t, name, saved(t, buf.Bytes()[:end]), "truncated")
		}
	}
}

func TestANameInAWindowsCodePageIsReadOrRefused(t *testing.T) {
	const legacy, name = "caf\x82.txt", "café.txt"
	zipped := func(standsFor string) []byte {
		var buf bytes.Buffer
		w, header := zip.NewWriter(&buf), &zip.FileHeader{Name: legacy, NonUTF8: true}
		if standsFor != "" {
			header.Extra = binary.LittleEndian.AppendUint32([]byte{0x75, 0x70, byte(5 + len(name)), 0, 1}, crc32.ChecksumIEEE([]byte(standsFor)))
			header.Extra = append(header.Extra, name...)
		}
		must(w.CreateHeader(header))
		ok(t, w.Close())
		return buf.Bytes()
	}
	if _, m := unpacked(t, zipped(legacy)); m.Entries()[0].Path != name {
		t.Errorf("it has %v", m.Entries())
	}
	var buf bytes.Buffer
	w := zip.NewWriter(&buf)
	must(w.CreateHeader(&zip.FileHeader{Name: "\xcd\xbc\xc6\xac", NonUTF8: true}))
	ok(t, w.Close())
	refused(t, "in GBK that is also valid as UTF-8", saved(t, buf.Bytes()), "code page")
	refused(t, "with no other name", saved(t, zipped("")), "code page")
	refused(t, "renamed by a tool that left the other name", saved(t, zipped("old.txt")), "code page")
}
