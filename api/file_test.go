package api_test

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lodestar/api"
)

func TestADownloadIsCheckedAgainstItsMachinesHash(t *testing.T) {
	const taken = "the machine's file"
	file := api.File{Size: int64(len(taken)), SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(taken)))}
	for _, served := range []string{taken, "the machine's fill", taken[1:], taken + " and more"} {
		ground := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			packer := gzip.NewWriter(w)
			_, _ = packer.Write([]byte(served)) // The client leaves its first download unread.
			_ = packer.Close()
		}))
		t.Cleanup(ground.Close)
		client, err := api.NewClient(api.ClientConfig{URLs: []string{ground.URL}, CACert: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: ground.Certificate().Raw})})
		if err != nil {
			t.Fatal(err)
		}
		var got bytes.Buffer
		err = client.Download(t.Context(), 1, "mars", file, &got)
		if served == taken && (err != nil || got.String() != taken) || served != taken && !strings.Contains(fmt.Sprint(err), "is damaged") {
			t.Errorf("%q came as %q: %v", served, &got, err)
		}
	}
}
