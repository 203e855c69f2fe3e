package crew

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"lodestar/internal/exit"
)

// connectTimeout passes over a controller that is dead or frozen.
const connectTimeout = 2 * time.Second

// Ask gives a command to whichever of the controllers leads. Each address is a
// host and port. Every command is safe to repeat.
func Ask(ctx context.Context, controllers []string, secure *tls.Config, command Command) (Status, error) {
	transport := &http.Transport{
		TLSClientConfig: secure, DisableKeepAlives: true,
		DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext, TLSHandshakeTimeout: connectTimeout,
	}
	client := &http.Client{Transport: transport, Timeout: 2 * patience}
	var failures []error
	for index, address := range controllers {
		status, err := ask(ctx, client, address, command)
		if _, refused := errors.AsType[refusal](err); err == nil || refused {
			return status, err
		}
		failures = append(failures, fmt.Errorf("controller %d: %w", index, err))
	}
	return Status{}, fmt.Errorf("no controller could answer; without a leader, one gives the status after about two minutes\n%w", errors.Join(failures...))
}

type refusal string

func (r refusal) Error() string       { return string(r) }
func (r refusal) ExitCode() exit.Code { return exit.Refused }

func ask(ctx context.Context, client *http.Client, address string, command Command) (status Status, err error) {
	body, err := json.Marshal(command)
	if err != nil {
		return status, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+Prefix, bytes.NewReader(body))
	if err != nil {
		return status, err
	}
	response, err := client.Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return status, err
	}
	switch text := strings.TrimSpace(string(body)); {
	case response.StatusCode == http.StatusOK:
		return status, json.Unmarshal(body, &status)
	case response.StatusCode < http.StatusInternalServerError:
		return status, refusal(text)
	default:
		return status, errors.New(text)
	}
}
