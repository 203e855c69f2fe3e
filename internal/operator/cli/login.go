package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	xterm "golang.org/x/term"

	"lodestar/api"
	"lodestar/internal/platform/disk/files"
)

func init() { register(newLogin) }

func newLogin(term *terminal) *cobra.Command {
	var sso bool
	command := &cobra.Command{
		Use: "login", Short: "Check a token, and remember it with the ground's address", GroupID: groupTools, Args: cobra.NoArgs,
		Example: "  lodestar login --addr https://ground-0:7403,https://ground-1:7403,https://ground-2:7403 --cacert ca.pem",
		RunE:    func(cmd *cobra.Command, _ []string) error { return login(cmd, term, sso) },
	}
	bindConnection(command)
	// Gives a person their group's roles with no lasting token. Off because it needs a provider and a browser; use
	// it once an admin has set one up. Its gain was not measured; see journal/console.md.
	command.Flags().BoolVar(&sso, "sso", false, "sign on in a browser, for 12 hours")
	return command
}

func login(cmd *cobra.Command, term *terminal, sso bool) error {
	resolved, err := resolveCredentials(cmd)
	if err != nil {
		return err
	}
	visitor, err := resolved.client()
	if err != nil {
		return err
	}
	defer visitor.Close()
	if sso {
		resolved.Token, err = signOn(cmd.Context(), term, visitor)
	} else if setting(cmd, "token") == "" {
		resolved.Token, err = askToken(term)
	}
	if err != nil {
		return err
	}
	client, err := resolved.client()
	if err != nil {
		return err
	}
	defer client.Close()
	caller, err := client.Caller(cmd.Context())
	if err != nil {
		return err
	}
	if err := resolved.save(); err != nil {
		return err
	}
	return term.print(caller, func(w io.Writer) {
		fmt.Fprintf(w, "Logged in as %s: %s.\n", plain(caller.Name), plain(api.GrantText(caller.Grants)))
	})
}

func askToken(term *terminal) (string, error) {
	if file, ok := term.in.(*os.File); ok && xterm.IsTerminal(int(file.Fd())) {
		fmt.Fprint(term.err, "Token: ")
		defer fmt.Fprintln(term.err)
		typed, err := xterm.ReadPassword(int(file.Fd()))
		return strings.TrimSpace(string(typed)), err
	}
	lines := bufio.NewScanner(term.in)
	lines.Scan()
	return strings.TrimSpace(strings.TrimPrefix(lines.Text(), "\uFEFF")), lines.Err()
}

func (c credentials) save() error {
	path, err := credentialsPath()
	if err != nil {
		return err
	}
	data, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return files.Replace(path, data, 0o600)
}
