package lend

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"lodestar/internal/content/patch"
)

var (
	errSilent = errors.New("it went silent")
	errGaveUp = errors.New("it gave the unit up")
)

func (p *Pool) send(ctx context.Context, index int, method, query string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, p.config.URL(index)+Path+query, body)
	if err != nil {
		return nil, err
	}
	response, err := p.config.Client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(errors.New(response.Status), response.Body.Close())
	}
	return response.Body, nil
}

// borrow has a machine do an errand. That beats from the start, so it is never silent for a wait of this side's making.
func (p *Pool) borrow(ctx context.Context, m *machine, e *patch.Errand, claim patch.Claim) (err error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	request, w := io.Pipe()
	defer request.Close()
	asking.Go(func() { w.CloseWithError(e.Ask(w)) })

	watch := time.AfterFunc(p.timing.silence, func() { cancel(errSilent) })
	defer watch.Stop()
	response, err := p.send(ctx, m.index, http.MethodPost, fmt.Sprintf("?lanes=%d&memory=%d", e.Lanes, e.Memory), request)
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	defer response.Close()
	reply := bufio.NewReader(readerFunc(func(buf []byte) (int, error) {
		watch.Reset(p.timing.silence)
		defer watch.Stop()
		return response.Read(buf)
	}))
	mark := byte(working)
	for mark == working && err == nil {
		mark, err = reply.ReadByte()
	}
	if err != nil || mark != answered {
		return errors.Join(errGaveUp, context.Cause(ctx))
	}
	return e.Take(reply, claim)
}
