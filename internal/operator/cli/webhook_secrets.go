package cli

import (
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"lodestar/internal/platform/exit"
)

// webhookSecrets are the flags that a receiver knows the ground by.
type webhookSecrets struct {
	headers    []string
	routingKey string
}

func (s *webhookSecrets) addFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&s.headers, "header", nil, "send 'NAME: VALUE' with every post, or each line of @FILE; repeatable")
	flags.StringVar(&s.routingKey, "routing-key", "", "the key of a PagerDuty integration, or @FILE")
}

func (s *webhookSecrets) read() (headers map[string]string, routingKey string, err error) {
	for _, flag := range s.headers {
		text, err := textOrFile("--header", flag)
		if err != nil {
			return nil, "", err
		}
		for line := range strings.Lines(text) {
			if strings.TrimSpace(line) == "" {
				continue
			}
			name, value, found := strings.Cut(line, ":")
			name = http.CanonicalHeaderKey(strings.TrimSpace(name))
			if _, twice := headers[name]; twice || !found {
				return nil, "", exit.BadInput.Errorf("give each --header once, as 'NAME: VALUE'")
			}
			if headers == nil {
				headers = map[string]string{}
			}
			headers[name] = strings.TrimSpace(value)
		}
	}
	if s.routingKey != "" {
		routingKey, err = textOrFile("--routing-key", s.routingKey)
	}
	return headers, routingKey, err
}

// textOrFile reads @FILE, which keeps a secret out of the shell's history and the list of processes.
func textOrFile(flag, text string) (string, error) {
	const longest = 1 << 17
	if path, named := strings.CutPrefix(text, "@"); named {
		file, err := os.Open(path)
		if err != nil {
			return "", exit.BadInput.Errorf("%s: %v", flag, err)
		}
		defer file.Close()
		data, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), longest))
		if err != nil {
			return "", exit.BadInput.Errorf("%s: %v", flag, err)
		}
		text = string(data)
	}
	if len(text) >= longest || strings.TrimSpace(text) == "" {
		return "", exit.BadInput.Errorf("%s is empty, or over 128 KiB", flag)
	}
	return strings.TrimSpace(text), nil
}
