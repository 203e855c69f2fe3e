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

	"github.com/spf13/cobra"

	"lodestar/internal/api"
	"lodestar/internal/exit"
)

// connection holds the flags that say how to reach the ground.
type connection struct {
	addr, token, caFile string
}

// credentials is the file that `login` writes.
type credentials struct {
	Addr   string `json:"addr"`
	Token  string `json:"token"`
	CACert string `json:"caCert,omitempty"` // PEM
}

// operatorCommand gives a command the connection flags, and runs it with a client.
func operatorCommand(command *cobra.Command, run func(cmd *cobra.Command, client *api.Client, args []string) error) *cobra.Command {
	var flags connection
	flags.bind(command)
	command.RunE = func(cmd *cobra.Command, args []string) error {
		client, err := flags.dial()
		if err != nil {
			return err
		}
		defer client.Close()
		return run(cmd, client, args)
	}
	return command
}

func (c *connection) bind(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&c.addr, "addr", "", "the ground's URLs, comma-separated (default $LODESTAR_ADDR)")
	flags.StringVar(&c.token, "token", "", "your token (default $LODESTAR_TOKEN)")
	flags.StringVar(&c.caFile, "cacert", "", "the fleet's certificate authority, a PEM file (default $LODESTAR_CACERT)")
}

func (c *connection) dial() (*api.Client, error) {
	resolved, err := c.resolve()
	if err != nil {
		return nil, err
	}
	return resolved.client()
}

// resolve prefers flags to the environment, and that to the login file.
func (c *connection) resolve() (credentials, error) {
	saved, err := readCredentials()
	if err != nil {
		return saved, err
	}
	resolved := credentials{
		Addr:   cmp.Or(c.addr, os.Getenv("LODESTAR_ADDR"), saved.Addr),
		Token:  cmp.Or(c.token, os.Getenv("LODESTAR_TOKEN"), saved.Token),
		CACert: saved.CACert,
	}
	if file := cmp.Or(c.caFile, os.Getenv("LODESTAR_CACERT")); file != "" {
		pem, err := os.ReadFile(file)
		if err != nil {
			return resolved, exit.BadInput.Errorf("reading the certificate authority: %w", err)
		}
		resolved.CACert = string(pem)
	}
	return resolved, nil
}

func (c credentials) client() (*api.Client, error) {
	return api.NewClient(api.ClientConfig{URLs: strings.Split(c.Addr, ","), Token: c.Token, CACert: []byte(c.CACert)})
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
func bindTargets(command *cobra.Command, targets *api.Targets) {
	command.Flags().StringSliceVar(&targets.Clusters, "cluster", nil, "clusters by name, comma-separated")
	command.Flags().StringToStringVarP(&targets.Labels, "selector", "l", nil, "clusters with these labels, as key=value")
	command.MarkFlagsMutuallyExclusive("cluster", "selector")
}
