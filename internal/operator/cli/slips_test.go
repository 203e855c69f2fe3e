package cli

import (
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

// typed runs a command line, and gives what it printed on each stream.
func typed(t *testing.T, line string) (out, problems string, code exit.Code) {
	var stdout, stderr strings.Builder
	code = Run(t.Context(), strings.Fields(line), nil, &stdout, &stderr)
	return stdout.String(), stderr.String(), code
}

// logInTo saves a login to a server, in a home of the test's own.
func logInTo(t *testing.T, server *httptest.Server) {
	t.Helper()
	t.Cleanup(server.Close)
	for _, name := range []string{"LODESTAR_ADDR", "LODESTAR_TOKEN", "LODESTAR_CACERT"} {
		t.Setenv(name, "")
	}
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	if err := (credentials{Addr: server.URL, Token: "good", CACert: string(authority)}).save(); err != nil {
		t.Fatal(err)
	}
}

func TestASlipIsAnsweredWithWhatWasMeant(t *testing.T) {
	logInTo(t, httptest.NewTLSServer(http.NotFoundHandler()))
	dir := t.TempDir()
	file := filepath.Join(dir, "fleet.yaml")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for line, want := range map[string]string{
		"deploy app.yaml":                    "`lodestar deploy -f app.yaml`",
		"deploy nav":                         `it does not take "nav"`,
		"ground node.yaml":                   "`lodestar ground --config node.yaml`",
		"rollback nav 1":                     "`lodestar rollback nav --to 1`",
		"wait nav 7":                         "`lodestar wait nav --generation 7`",
		"logs nav mars":                      "`lodestar logs nav --cluster mars`",
		"machines":                           "`lodestar machines CLUSTER`",
		"fleet apply " + file:                file + ": the file is empty",
		"rollout paus nav":                   `did you mean "pause"?`,
		"pause nav --cluster mars":           "`lodestar rollout pause`",
		"promote nav":                        "`lodestar queue promote` or `lodestar rollout promote`",
		"delete nav":                         "mean `lodestar remove`?",
		"status --clusters mars":             "did you mean --cluster?",
		"restore ground.bak --config " + dir: filepath.Join(dir, "node.yaml"),
		"help nosuch":                        `unknown command "nosuch"`,
		"help rollout nosuch":                `unknown command "nosuch"`,
	} {
		if _, said, code := typed(t, line); code != exit.BadInput || !strings.Contains(said, want) {
			t.Errorf("%s: exit %d, with %s", line, code, said)
		}
	}
	if out, _, code := typed(t, "help rollout pause"); code != exit.Done || !strings.Contains(out, "rollout pause APP") {
		t.Errorf("help exits with %d: %s", code, out)
	}
}

func TestARevokedTokenThatHidesALoginIsNamed(t *testing.T) {
	logInTo(t, httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusUnauthorized)
		_ = json.NewEncoder(w).Encode(api.Errorf(api.Unauthenticated, "revoked"))
	})))
	if _, said, _ := typed(t, "relays"); strings.Contains(said, "unset") {
		t.Errorf("with no variable: %s", said)
	}
	t.Setenv("LODESTAR_TOKEN", "old")
	if _, said, code := typed(t, "relays"); code != exit.Refused || !strings.Contains(said, "unset LODESTAR_TOKEN") {
		t.Errorf("exit %d, with %s", code, said)
	}
}

func TestANodesOtherPortIsNamedAsSuch(t *testing.T) {
	within, monitoring := httptest.NewUnstartedServer(http.NotFoundHandler()), httptest.NewServer(http.NotFoundHandler())
	defer monitoring.Close()
	within.TLS, within.Config.ErrorLog = &tls.Config{ClientAuth: tls.RequireAnyClientCert}, log.New(io.Discard, "", 0)
	within.StartTLS()
	tunnels := httptest.NewTLSServer(http.NotFoundHandler())
	defer tunnels.Close()
	logInTo(t, within)
	for _, server := range []*httptest.Server{within, monitoring, tunnels} {
		if _, said, _ := typed(t, "relays --addr "+server.Listener.Addr().String()); !strings.Contains(said, "7403") || strings.Contains(said, "did not answer") {
			t.Errorf("it says: %s", said)
		}
	}
}

func TestAGroundThatLacksAnOperationIsCalledTooOld(t *testing.T) {
	logInTo(t, httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.ReplicaHeader, "0")
		http.NotFound(w, r)
	})))
	for _, line := range []string{"apps", "links", "builders", "contacts behind"} {
		if _, said, _ := typed(t, line); !strings.Contains(said, "too old") || strings.Contains(said, "7403") {
			t.Errorf("%s: %s", line, said)
		}
	}
}
