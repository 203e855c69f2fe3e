package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestar/internal/api"
	"lodestar/internal/exit"
	"lodestar/internal/units"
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
		// A script's unset variable must not stand for the default of one of these.
		for _, name := range []string{"artifact", "at", "epoch", "request-id", "to"} {
			if flag := cmd.Flag(name); flag != nil && flag.Changed && flag.Value.String() == "" {
				return exit.BadInput.Errorf("--%s is empty", name)
			}
		}
		client, err := dial(cmd)
		if err != nil {
			return err
		}
		defer client.Close()
		return run(cmd, client, args)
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
		Token:  cmp.Or(setting(cmd, "token"), saved.Token),
		CACert: saved.CACert,
	}
	if file := setting(cmd, "cacert"); file != "" {
		pem, err := os.ReadFile(file)
		if err != nil {
			return resolved, exit.BadInput.Errorf("reading the certificate authority: %w", err)
		}
		resolved.CACert = string(pem)
	}
	return resolved, nil
}

func (c credentials) client() (*api.Client, error) {
	return api.NewClient(api.ClientConfig{URLs: strings.Split(c.Addr, ","), Spread: true, Token: c.Token, CACert: []byte(c.CACert)})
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

// bindTargets adds the flags that pick clusters.
// durationFlag reads a span as a spec does, days included.
func durationFlag(command *cobra.Command, value *time.Duration, name, usage string) {
	command.Flags().Var((*duration)(value), name, usage)
	command.Flags().Lookup(name).DefValue = ""
}

type duration time.Duration

func (d *duration) String() string { return time.Duration(*d).String() }
func (d *duration) Type() string   { return "duration" }

func (d *duration) Set(text string) error {
	parsed, err := units.ParseDuration(text)
	if err == nil && parsed < 0 {
		return errors.New("it cannot be negative")
	}
	*d = duration(parsed)
	return err
}
