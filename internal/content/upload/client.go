package upload

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"lodestar/internal/content/release"
	"lodestar/internal/protocol/wire"
)

// Doer sends requests, as an *http.Client does.
type Doer interface {
	Do(*http.Request) (*http.Response, error)
}

// Client is the operator's side, talking to one replica.
type Client struct {
	HTTP Doer
	// Manifests, unless nil, sends those in its place. They may be over MaxBody.
	Manifests Doer
	// URL is where that replica's Server is mounted.
	URL string
	// Whole has Send send every chunk. The replica then need not ask its peers before it answers.
	Whole bool

	// compress is set once the replica has said that it reads compressed chunks.
	compress bool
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
	mostStreams = 12
	// batchesPerWindow keeps the line busy while an answer is on its way back.
	batchesPerWindow = 4
	// positionSize is what each chunk adds to a request.
	positionSize = 4
)

// Missing is how many of a release's bytes the replica lacks. It changes nothing.
func (c Client) Missing(ctx context.Context, m *release.Manifest) (int64, error) {
	positions, err := c.ask(ctx, "/missing", m)
	return m.SizeAt(positions), err
}

// Added is how many of a release's bytes a base lacks.
func (c Client) Added(ctx context.Context, m *release.Manifest, base string) (int64, error) {
	answer, _, err := c.post(ctx, cmp.Or(c.Manifests, c.HTTP), "/added?base="+url.QueryEscape(base), m.Encode(), "")
	if err != nil {
		return 0, err
	}
	return wire.Decode[int64](answer)
}

// Send returns once the release is durable on the replica. progress, if not
// nil, is called with counts of the bytes lacking.
func (c Client) Send(ctx context.Context, m *release.Manifest, source release.Source, progress func(sent, total int64)) error {
	for attempt := 1; ; attempt++ {
		err := c.send(ctx, m, source, progress)
		if status, ok := errors.AsType[*StatusError](err); !ok || status.Code != http.StatusConflict || attempt == 10 {
			return err
		}
	}
}

func (c Client) send(ctx context.Context, m *release.Manifest, source release.Source, progress func(sent, total int64)) error {
	begin := "/begin"
	if c.Whole {
		begin += "?" + wholeQuery
	}
	positions, err := c.ask(ctx, begin, m)
	if err != nil {
		return err
	}
	if progress == nil {
		progress = func(int64, int64) {}
	}
	if err := c.sendChunks(ctx, m, source, positions, progress); err != nil {
		return err
	}
	_, _, err = c.post(ctx, c.HTTP, "/"+m.ID().String()+"/commit", nil, "")
	return err
}

// sendChunks keeps a window of batches under way. After a failure it lets the
// others end, since the replica keeps whatever reaches it.
func (c Client) sendChunks(ctx context.Context, m *release.Manifest, source release.Source, positions []uint32, progress func(sent, total int64)) (failure error) {
	type outcome struct {
		bytes         int64
		packing, took time.Duration
		err           error
	}
	var window Window
	way := gear{began: time.Now()}
	var streams, underWay, sent int64
	outcomes, total := make(chan outcome), m.SizeAt(positions)
	for progress(0, total); streams > 0 || len(positions) > 0 && failure == nil; {
		if len(positions) > 0 && failure == nil && streams < mostStreams && underWay < window.Size() {
			some, compress := firstBatch(m, positions, min(window.Size()/batchesPerWindow, MaxBody)), c.compress && !way.plain
			positions, streams, underWay = positions[len(some):], streams+1, underWay+m.SizeAt(some)
			go func() {
				began := time.Now()
				packing, err := c.sendBatch(ctx, m, source, some, compress)
				outcomes <- outcome{m.SizeAt(some), packing, time.Since(began), err}
			}()
			continue
		}
		done := <-outcomes
		streams, underWay, failure = streams-1, underWay-done.bytes, cmp.Or(failure, done.err)
		if done.err == nil {
			window.Note(done.bytes, done.took)
			way.note(time.Now(), done.bytes, done.packing, done.took-done.packing)
			sent += done.bytes
			progress(sent, total)
		}
	}
	return failure
}

// firstBatch is as many positions as fit in a size, and at least one.
func firstBatch(m *release.Manifest, positions []uint32, size int64) []uint32 {
	for i, position := range positions {
		size -= int64(m.Chunks()[position].Size) + positionSize
		if size < 0 {
			return positions[:max(i, 1)]
		}
	}
	return positions
}

// sendBatch also gives the time that it spent compressing.
func (c Client) sendBatch(ctx context.Context, m *release.Manifest, source release.Source, positions []uint32, compress bool) (packing time.Duration, err error) {
	plain, packed := buffers.Get().(*buffer), buffers.Get().(*buffer)
	b := batch{body: plain[:0]}
	for _, position := range positions {
		if b.body, err = source.Append(binary.BigEndian.AppendUint32(b.body, position), m.Chunks()[position]); err != nil {
			return 0, err
		}
	}
	if compress {
		began := time.Now()
		b = b.compressed(packed)
		packing = time.Since(began)
	}
	if err := c.postBatch(ctx, m, b); err != nil {
		return 0, err // the transport may still be reading the body
	}
	buffers.Put(plain)
	buffers.Put(packed)
	return packing, nil
}

func (c Client) postBatch(ctx context.Context, m *release.Manifest, b batch) error {
	_, _, err := c.post(ctx, c.HTTP, "/"+m.ID().String()+"/chunks", b.body, b.coding)
	return err
}

func (c *Client) ask(ctx context.Context, path string, m *release.Manifest) ([]uint32, error) {
	answer, header, err := c.post(ctx, cmp.Or(c.Manifests, c.HTTP), path, m.Encode(), "")
	if err != nil {
		return nil, err
	}
	c.compress = header.Get("Accept-Encoding") == encoding
	positions, err := wire.Decode[[]uint32](answer)
	if err == nil && slices.ContainsFunc(positions, func(position uint32) bool { return int(position) >= len(m.Chunks()) }) {
		return nil, errors.New("upload: the replica asked for a chunk that the release does not have")
	}
	return positions, err
}

func (c Client) post(ctx context.Context, doer Doer, path string, body []byte, coding string) ([]byte, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set("Content-Type", "application/octet-stream")
	if coding != "" {
		request.Header.Set("Content-Encoding", coding)
	}
	response, err := doer.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, release.MaxManifest))
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, nil, &StatusError{Code: response.StatusCode, Reason: strings.TrimSpace(string(answer))}
	}
	return answer, response.Header, err
}
