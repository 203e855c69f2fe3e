package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/runtime/health"
)

func (in *instance) watchHealth(ctx context.Context) {
	r, asked := in.runtime, in.Instance.Spec.Health
	var check func(context.Context) error
	if asked.HTTP != "" {
		check = in.fromOwnListener(in.get)
	} else if asked.TCP {
		check = in.fromOwnListener(in.connect)
	} else if len(asked.Exec) > 0 {
		check = in.checkCommand
	}
	health.Watch(ctx, in.Instance, r.config.Loop.Speed(), check, func(event agent.Event) {
		event.Port = in.Port
		r.emit(event)
	})
}

var errNoListener = errors.New("nothing listens on its PORT")

func (in *instance) connect(ctx context.Context) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", loopback(in.Port))
	if errors.Is(err, unix.ECONNREFUSED) {
		return errNoListener
	} else if err != nil {
		return err
	}
	return conn.Close()
}

var prober = &http.Client{
	Transport:     &http.Transport{DisableKeepAlives: true, MaxResponseHeaderBytes: 256 << 10},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func (in *instance) get(ctx context.Context) error {
	return in.fetch(ctx, prober, in.Instance.Spec.Health.HTTP, func(io.Reader) {})
}

func (in *instance) fetch(ctx context.Context, client *http.Client, path string, read func(body io.Reader)) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+loopback(in.Port)+path, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if errors.Is(err, unix.ECONNREFUSED) {
		return errNoListener
	} else if failure, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("GET %s: %w", path, failure.Err)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("GET %s answered %d", path, response.StatusCode)
	}
	read(response.Body)
	return nil
}

func (in *instance) checkCommand(ctx context.Context) error {
	if err := in.runtime.launcher.Check(ctx, in.launch()); err != nil {
		return fmt.Errorf("the health command: %w", err)
	}
	return nil
}
