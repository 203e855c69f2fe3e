package crew

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"lodestar/internal/cluster"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/wait"
)

const (
	// connectTimeout passes over a controller that is dead or frozen.
	connectTimeout = 2 * time.Second
	// electionWait is how long a command waits for the controllers to choose a leader.
	electionWait, electionPoll = 20 * time.Second, 200 * time.Millisecond
)

// Ask gives a command to whichever of the controllers leads. Each address is a
// host and port.
func Ask(ctx context.Context, controllers []string, secure *tls.Config, command Command) (Status, error) {
	return askThrough(ctx, newClient(secure), controllers, command)
}

func newClient(secure *tls.Config) *http.Client {
	transport := &http.Transport{
		TLSClientConfig: secure, DisableKeepAlives: true,
		DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext, TLSHandshakeTimeout: connectTimeout,
	}
	return &http.Client{Transport: transport, Timeout: 2 * patience}
}

func askThrough(ctx context.Context, client *http.Client, controllers []string, command Command) (Status, error) {
	command.ID = rand.Uint64() | 1
	// Commands are repeated through an election, and a revert must not then hit the next generation.
	if command.Verb == Revert {
		status, err := askLeader(ctx, client, controllers, Command{Verb: Look})
		if err != nil {
			return status, err
		}
		if at := slices.IndexFunc(status.Apps, func(app App) bool { return app.Name == command.App }); at >= 0 {
			command.Generation = status.Apps[at].Generation
		}
	}
	return askLeader(ctx, client, controllers, command)
}

func askLeader(ctx context.Context, client *http.Client, controllers []string, command Command) (Status, error) {
	sentOn := false
	for began := time.Now(); ; {
		var failures []error
		var leaderless *Status
		for index, address := range controllers {
			status, err := ask(ctx, client, address, command)
			// One that is cut off from a sound group answers too.
			if err == nil && !status.Leading && command.Verb == Look {
				leaderless = cmp.Or(leaderless, &status)
				continue
			}
			if _, refused := errors.AsType[refusal](err); err == nil || refused {
				return status, err
			}
			failures = append(failures, fmt.Errorf("controller %d: %w", index, err))
		}
		if leaderless != nil {
			return *leaderless, nil
		}
		err := errors.Join(failures...)
		// A standby that takes a place is out of reach while it starts again.
		sentOn = errors.Is(err, cluster.ErrNotLeader) || sentOn && command.Verb == Override
		if !sentOn || time.Since(began) > electionWait || !wait.For(ctx, electionPoll) {
			return Status{}, fmt.Errorf("%s\n%w", advice(command, failures), err)
		}
	}
}

// advice is for a command that no controller took. Of two, one is the other's standby, which only the crew can put in its place.
func advice(command Command, failures []error) string {
	answered := func(err error) bool { return errors.Is(err, cluster.ErrNotLeader) }
	if len(failures) != 2 || answered(failures[0]) == answered(failures[1]) || command.Verb == Override {
		return "no controller could answer; a change needs a leader"
	}
	standby := slices.IndexFunc(failures, answered)
	return fmt.Sprintf("computer %d does not answer, and computer %d cannot take over by itself; apps that run there go on. "+
		"If computer %[1]d is gone, switch it off, and run `lodestar site override -m WHY` on computer %[2]d", 1-standby, standby)
}

type refusal string

func (r refusal) Error() string       { return string(r) }
func (r refusal) ExitCode() exit.Code { return exit.Refused }

func ask(ctx context.Context, client *http.Client, address string, command Command) (status Status, err error) {
	body, err := json.Marshal(command)
	if err != nil {
		return status, err
	}
	if body, err = post(ctx, client, "https://"+address+Prefix, body); err != nil {
		return status, err
	}
	return status, json.Unmarshal(body, &status)
}

func post(ctx context.Context, client *http.Client, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return nil, err
	}
	switch text := strings.TrimSpace(string(body)); {
	case response.StatusCode == http.StatusOK:
		return body, nil
	case response.StatusCode == http.StatusServiceUnavailable:
		return nil, cluster.ErrNotLeader
	case response.StatusCode < http.StatusInternalServerError:
		return nil, refusal(text)
	default:
		return nil, errors.New(text)
	}
}
