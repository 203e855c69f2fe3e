package spec

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"lodestar/internal/platform/yamlfile"
)

// MaxSecretsSize bounds the names and values of an app's secrets together.
const MaxSecretsSize = 16 << 10

// SecretSource says where the operator's machine keeps a secret, so that the
// app file never holds one.
type SecretSource struct {
	File string `yaml:"file" json:"file,omitempty"`
	Env  string `yaml:"env" json:"env,omitempty"`
}

// Secrets maps variables to their values, in the clear.
type Secrets map[string]string

// UnmarshalText refuses a secret that is written in the file, without quoting it.
func (*SecretSource) UnmarshalText([]byte) error { return errNoSource }

var errNoSource = errors.New("expected {file: PATH} or {env: VARIABLE}")

// Unread stands, in a dry run, for a secret that its caller does not have. The ground takes it to be unchanged, and saves no deploy with it.
const Unread = "(lodestar has not read this secret)"

var errUnset = errors.New("is not set")

func (s SecretSource) readIfThere(appFile string) (string, error) {
	value, err := s.read(appFile)
	if errors.Is(err, errUnset) || errors.Is(err, fs.ErrNotExist) || err == nil && value == "" { // a pipeline's missing secret is empty
		return Unread, nil
	}
	return value, err
}

func (s SecretSource) read(appFile string) (string, error) {
	if (s.File == "") == (s.Env == "") {
		return "", errNoSource
	}
	if value, ok := os.LookupEnv(s.Env); ok {
		return value, nil
	} else if s.Env != "" {
		return "", fmt.Errorf("%s %w", s.Env, errUnset)
	}
	file, err := os.Open(Beside(appFile, s.File))
	if err != nil {
		return "", err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, 2*MaxSecretsSize))
	// An editor's byte order mark and last line ending are no part of a password.
	return strings.TrimSuffix(strings.TrimSuffix(strings.TrimPrefix(string(data), "\ufeff"), "\n"), "\r"), err
}

// Validate returns the first mistake in an app's secrets, or in its references, which may name them. It never quotes a value.
func (s Secrets) Validate(app App) error { return ClusterSecrets{}.Validate(s, app) }

func (s Secrets) checkValues() error {
	size := 0
	for _, name := range slices.Sorted(maps.Keys(s)) {
		path := "spec.secrets." + name
		size += len(name) + len(s[name])
		if size > MaxSecretsSize {
			return yamlfile.Field(path, "the secrets take more than %d bytes", MaxSecretsSize)
		}
		if hasNUL(s[name]) || !utf8.ValidString(s[name]) {
			return yamlfile.Field(path, "the value is not text; encode it, for example in base64")
		}
	}
	return nil
}

func (s Secrets) checkNames(app App) error {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		path := "spec.secrets." + name
		if err := checkEnvName(path, name); err != nil {
			return err
		}
		inOverride := slices.ContainsFunc(app.Overrides, func(o Override) bool { _, ok := o.Env[name]; return ok })
		if _, inEnv := app.Env[name]; inEnv || inOverride {
			return yamlfile.Field(path, "it is under env too")
		}
	}
	return app.checkReferences(s)
}

// Seal returns the App.Sealed of an app, given a way to seal to one cluster.
func (s Secrets) Seal(app string, seal func(label string, secret []byte) ([]byte, error)) (map[string][]byte, error) {
	sealed := map[string][]byte{}
	for name, value := range s {
		var err error
		if sealed[name], err = seal(secretLabel(app, name), []byte(value)); err != nil {
			return nil, fmt.Errorf("sealing the secret %s: %w", name, err)
		}
	}
	return sealed, nil
}

// Unseal reverses Secrets.Seal.
func (a App) Unseal(app string, unseal func(label string, sealed []byte) ([]byte, error)) (Secrets, error) {
	secrets := Secrets{}
	for _, name := range slices.Sorted(maps.Keys(a.Sealed)) {
		value, err := unseal(secretLabel(app, name), a.Sealed[name])
		if err != nil {
			return nil, fmt.Errorf("opening the secret %s: %w", name, err)
		}
		secrets[name] = string(value)
	}
	return secrets, nil
}

// ErrKeyAwaited is wrapped by the error for a secret that may be sealed to a key which the node has yet to be handed.
var ErrKeyAwaited = errors.New("this node lacks a key that its site has had")

// secretLabel binds a secret to its app and name, so no other app can be given it.
func secretLabel(app, name string) string { return app + "/" + name }
