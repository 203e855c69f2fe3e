package upload

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/release"
	"lodestar/internal/wire"
)

// Doer sends requests, as an *http.Client does.
type Doer interface {
	Do(*http.Request) (*http.Response, error)
}

// Client is the operator's side, talking to one replica.
type Client struct {
	HTTP Doer
	// URL is where that replica's Server is mounted.
	URL string
}

// StatusError is a replica's refusal.
type StatusError struct {
	Code   int
	Reason string
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("upload: %s: %s", http.StatusText(e.Code), e.Reason)
}

const (
	streams     = 4
	batchBytes  = 2 << 20
	batchChunks = 4096
)

// Missing is how many of a release's bytes the replica lacks. It changes nothing.
func (c Client) Missing(ctx context.Context, m *release.Manifest) (int64, error) {
	positions, err := c.ask(ctx, "/missing", m)
	return m.SizeAt(positions), err
}

// Send returns once the release is durable on the replica. progress, if not
// nil, is called by one goroutine at a time with counts of the bytes lacking.
func (c Client) Send(ctx context.Context, m *release.Manifest, source release.Source, progress func(sent, total int64)) error {
	for attempt := 1; ; attempt++ {
		err := c.send(ctx, m, source, progress)
		if status, ok := errors.AsType[*StatusError](err); !ok || status.Code != http.StatusConflict || attempt == 10 {
			return err
		}
	}
}

func (c Client) send(ctx context.Context, m *release.Manifest, source release.Source, progress func(sent, total int64)) error {
	positions, err := c.ask(ctx, "/begin", m)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	sent, total := int64(0), m.SizeAt(positions)
	report := func(more int64) {
		mu.Lock()
		defer mu.Unlock()
		if sent += more; progress != nil {
			progress(sent, total)
		}
	}
	report(0)
	senders, sending := errgroup.WithContext(ctx)
	senders.SetLimit(streams)
	for batch := range m.Batches(positions, batchBytes, batchChunks) {
		senders.Go(func() error {
			err := c.sendBatch(sending, m, source, batch)
			if err == nil {
				report(m.SizeAt(batch))
			}
			return err
		})
	}
	if err := senders.Wait(); err != nil {
		return err
	}
	_, err = c.post(ctx, "/"+m.ID().String()+"/commit", nil)
	return err
}

func (c Client) sendBatch(ctx context.Context, m *release.Manifest, source release.Source, batch []uint32) (err error) {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	body := make([]byte, 0, int(m.SizeAt(batch))+4*len(batch))
	for _, position := range batch {
		if body, err = source.Append(binary.BigEndian.AppendUint32(body, position), m.Chunks()[position]); err != nil {
			return err
		}
	}
	_, err = c.post(ctx, "/"+m.ID().String()+"/chunks", body)
	return err
}

func (c Client) ask(ctx context.Context, path string, m *release.Manifest) ([]uint32, error) {
	answer, err := c.post(ctx, path, m.Encode())
	if err != nil {
		return nil, err
	}
	positions, err := wire.Decode[[]uint32](answer)
	if err == nil && slices.ContainsFunc(positions, func(position uint32) bool { return int(position) >= len(m.Chunks()) }) {
		return nil, errors.New("upload: the replica asked for a chunk that the release does not have")
	}
	return positions, err
}

func (c Client) post(ctx context.Context, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/octet-stream")
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, release.MaxManifest))
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, &StatusError{Code: response.StatusCode, Reason: strings.TrimSpace(string(answer))}
	}
	return answer, err
}
