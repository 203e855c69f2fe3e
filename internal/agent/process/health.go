package process

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"golang.org/x/sys/unix"

	"lodestar/internal/agent"
	"lodestar/internal/agent/health"
)

func (in *instance) watchHealth(ctx context.Context) {
	r, asked := in.runtime, in.Instance.Spec.Health
	var check func(context.Context) error
	if asked.HTTP != "" {
		check = in.get
	} else if len(asked.Exec) > 0 {
		check = in.checkCommand
	}
	health.Watch(ctx, in.Instance, r.config.Loop.Speed(), check, func(event agent.Event) {
		event.Port = in.Port
		r.emit(event)
	})
}

var prober = &http.Client{
	Transport:     &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func (in *instance) get(ctx context.Context) error {
	path := in.Instance.Spec.Health.HTTP
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+loopback(in.Port)+path, nil)
	if err != nil {
		return err
	}
	response, err := prober.Do(request)
	if errors.Is(err, unix.ECONNREFUSED) {
		return errors.New("nothing listens on its PORT")
	} else if failure, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("GET %s: %w", path, failure.Err)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("GET %s answered %d", path, response.StatusCode)
	}
	return nil
}

func (in *instance) checkCommand(ctx context.Context) error {
	if err := in.runtime.launcher.Check(ctx, in.job()); err != nil {
		return fmt.Errorf("the health command: %w", err)
	}
	return nil
}
