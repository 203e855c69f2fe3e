package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
)

func TestALoginsTokenGoesToNoOtherGround(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv("LODESTAR_TOKEN", "")
	for _, c := range []struct{ savedAuthority, address, authority, want string }{
		{"ours", "", "", "secret"},
		{"ours", "proxy", "", "secret"},
		{"ours", "proxy", "ours\n", "secret"},
		{"ours", "b", "renewed", "secret"},
		{"ours", "c", "theirs", ""},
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
