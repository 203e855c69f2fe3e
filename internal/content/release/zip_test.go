package release

import (
	"archive/zip"
	"bytes"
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
