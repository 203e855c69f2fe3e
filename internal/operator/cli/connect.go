package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/api/sampler"
	"lodestar/internal/platform/certs"
	"lodestar/internal/platform/exit"
)

// credentials is the file that `login` writes.
type credentials struct {
	Addr   string `json:"addr"`
	Token  string `json:"token"`
	CACert string `json:"caCert,omitempty"` // PEM
}

// operatorCommand gives a command the connection flags, and runs it with a client.
func operatorCommand(command *cobra.Command, run func(cmd *cobra.Command, client *api.Client, args []string) error) *cobra.Command {
	bindConnection(command)
	command.RunE = func(cmd *cobra.Command, args []string) error {
		used, err := resolveCredentials(cmd)
		if err != nil {
			return err
		}
		client, err := used.client()
		if err != nil {
			return err
		}
		defer client.Close()
		return explainAccess(cmd, used, suggestCluster(cmd.Context(), client, run(cmd, client, args)))
	}
	return command
}

func bindConnection(command *cobra.Command) {
	flags := command.Flags()
	flags.String("addr", "", "the ground's URLs, comma-separated (default $LODESTAR_ADDR)")
	flags.String("token", "", "your token (default $LODESTAR_TOKEN)")
	flags.String("cacert", "", "the fleet's certificate authority, a PEM file (default $LODESTAR_CACERT)")
}

// setting is a connection flag's value, or else its variable's.
func setting(cmd *cobra.Command, flag string) string {
	return cmp.Or(cmd.Flag(flag).Value.String(), os.Getenv("LODESTAR_"+strings.ToUpper(flag)))
}

func dial(cmd *cobra.Command) (*api.Client, error) {
	resolved, err := resolveCredentials(cmd)
	if err != nil {
		return nil, err
	}
	return resolved.client()
}

// resolveCredentials prefers flags to the environment, and that to the login file.
func resolveCredentials(cmd *cobra.Command) (credentials, error) {
	saved, err := readCredentials()
	if err != nil {
		return saved, err
	}
	resolved := credentials{
		Addr:   cmp.Or(setting(cmd, "addr"), saved.Addr),
		Token:  setting(cmd, "token"),
		CACert: saved.CACert,
	}
	if file := setting(cmd, "cacert"); file != "" {
		pem, err := os.ReadFile(file)
		if err != nil {
			return resolved, exit.BadInput.Errorf("reading the certificate authority: %w", err)
		}
		resolved.CACert = string(certs.PlainPEM(pem))
	}
	if resolved.Token == "" && saved.reaches(resolved) {
		resolved.Token = saved.Token
	}
	return resolved, nil
}

// reaches reports whether other settings lead to the ground of a login. Any other
// server would be handed its token. Only that ground has a certificate of the
// fleet's authority; where an organisation's or the system's serve, only the address tells.
func (c credentials) reaches(other credentials) bool {
	if certs.AreFleets([]byte(c.CACert)) && strings.TrimSpace(c.CACert) == strings.TrimSpace(other.CACert) {
		return true
	}
	known := strings.Split(c.Addr, ",")
	return !slices.ContainsFunc(strings.Split(other.Addr, ","), func(address string) bool { return !slices.Contains(known, address) })
}

func (c credentials) client() (*api.Client, error) {
	return api.NewClient(api.ClientConfig{URLs: strings.Split(c.Addr, ","), Spread: true, Token: c.Token, CACert: []byte(c.CACert), Sampler: sampler.New()})
}

func credentialsPath() (string, error) {
	dir, err := os.UserConfigDir()
	return filepath.Join(dir, "lodestar", "login.json"), err
}

func readCredentials() (credentials, error) {
	var saved credentials
	path, err := credentialsPath()
	if err != nil {
		return saved, nil //nolint:nilerr // With no home directory there is no login.
	}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil {
		return saved, fmt.Errorf("reading %s (delete it and log in again): %w", path, err)
	}
	return saved, nil
}
