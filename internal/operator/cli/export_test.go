package cli

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestAnExportThatIsCutShortIsCalledOff(t *testing.T) {
	journeys := make(chan string, 2)
	ground := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/exports" {
			journeys <- r.URL.Query().Get("journeySeconds")
		}
		fmt.Fprint(w, "{}")
	}))
	defer ground.Close()
	dir := t.TempDir()
	authority := filepath.Join(dir, "ca.pem")
	if err := os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: ground.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{"XDG_CONFIG_HOME": dir, "LODESTAR_ADDR": ground.URL, "LODESTAR_TOKEN": "secret", "LODESTAR_CACERT": authority} {
		t.Setenv(name, value)
	}
	command := new(cobra.Command)
	bindConnection(command)
	command.SetContext(t.Context())
	_, err := exportOptions{journey: time.Hour}.export(command, "moon", filepath.Join(dir, "moon.media"))
	if err == nil || len(journeys) != 2 || <-journeys != "3600" || <-journeys != "0" {
		t.Fatalf("the export ended with %v, and was not called off", err)
	}
}
