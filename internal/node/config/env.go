package config

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
)

// URLs are those of the ground's API.
func (in *Installation) URLs() []string {
	var urls []string
	for _, address := range in.Fleet.Ground.Addresses {
		urls = append(urls, "https://"+address.Plus(APIPort).String())
	}
	return urls
}

// Env is the environment with which the command line acts as the first operator.
func (in *Installation) Env() []string {
	return []string{
		"LODESTAR_ADDR=" + strings.Join(in.URLs(), ","),
		"LODESTAR_TOKEN=" + in.Authority.AdminToken(),
		"LODESTAR_CACERT=" + filepath.Join(in.Dir, CAFile),
	}
}

// WriteEnv writes Env, and any further variables, into dir, for a shell to source.
func (in *Installation) WriteEnv(dir string, further ...string) error {
	var script []byte
	for _, variable := range append(in.Env(), further...) {
		name, value, _ := strings.Cut(variable, "=")
		if !plainWord.MatchString(value) {
			value = "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
		}
		script = fmt.Appendf(script, "export %s=%s\n", name, value)
	}
	return replaceChanged(filepath.Join(dir, EnvFile), script, 0o600)
}

// plainWord matches what a shell needs no quotes around.
var plainWord = regexp.MustCompile(`^[\w,./:-]*$`)
