package cli

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"lodestar/internal/platform/certs"
)

func authorityNamed(t *testing.T, name string) string {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}}
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
}

func TestALoginsTokenGoesToNoOtherGround(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv("LODESTAR_TOKEN", "")
	ours, firms := authorityNamed(t, certs.IssuerPrefix+"1"), authorityNamed(t, "A firm")
	for _, c := range []struct{ savedAuthority, address, authority, want string }{
		{ours, "", "", "secret"},
		{ours, "proxy", "", "secret"},
		{ours, "proxy", ours + "\n", "secret"},
		{ours, "b", "renewed", "secret"},
		{ours, "c", "theirs", ""},
		{firms, "b", firms, "secret"},
		{firms, "wiki", firms, ""},
		{firms, "wiki", "", ""},
		{ours + firms, "wiki", "", ""},
		{"", "b,a", "", "secret"},
		{"", "a,c", "", ""},
	} {
		file := ""
		if c.authority != "" {
			file = filepath.Join(t.TempDir(), "ca.pem")
			if err := os.WriteFile(file, []byte(c.authority), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		t.Setenv("LODESTAR_ADDR", c.address)
		t.Setenv("LODESTAR_CACERT", file)
		if err := (credentials{Addr: "a,b", Token: "secret", CACert: c.savedAuthority}).save(); err != nil {
			t.Fatal(err)
		}
		command := new(cobra.Command)
		bindConnection(command)
		if got, err := resolveCredentials(command); err != nil || got.Token != c.want {
			t.Errorf("%+v: got %q, %v", c, got.Token, err)
		}
	}
}
