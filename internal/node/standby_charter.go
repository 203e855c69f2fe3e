package node

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// A standby hears no link. With the charter of its installation it would take over with
// no bearer that was added since, and call a ground that has moved. So it copies the voters'.

const (
	charterPath = "/charter/v1"
	// These are wall time. A question that has no news is answered after charterPatience.
	charterPatience, charterRetry = time.Minute, time.Second
	longestCharter                = 256 << 20
)

// charterBoard offers a voter's charter. Its zero value has none.
type charterBoard struct {
	mu      sync.Mutex
	encoded []byte
	changed chan struct{}
}

func (b *charterBoard) post(charter message.Charter) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.encoded = wire.Encode(charter)
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

func (b *charterBoard) read() (encoded []byte, changed <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	return b.encoded, b.changed
}

// ServeHTTP waits for another charter than the one whose hash is the query. Its answer is empty if none comes.
func (b *charterBoard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), charterPatience)
	defer cancel()
	_ = http.NewResponseController(w).Flush() // the asker has gone
	for ctx.Err() == nil {
		encoded, changed := b.read()
		if encoded != nil && digest.Of(encoded).String() != r.URL.RawQuery {
			_, _ = w.Write(encoded) // the asker has gone
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// copyCharters keeps each of another controller's beside node.yaml, unless that has a newer one.
func (p *process) copyCharters(ctx context.Context, url string) {
	client := p.siteClient()
	defer client.CloseIdleConnections()
	var last digest.Sum
	for again := true; again; again = wait.For(ctx, charterRetry) {
		encoded, err := awaitCharter(ctx, client, url, last)
		if err != nil || len(encoded) == 0 {
			continue
		}
		if charter, err := wire.DecodeOwn[message.Charter](encoded); err == nil {
			last = digest.Of(encoded)
			p.loop.Post(func() { p.keepCharter(charter) })
		}
	}
}

func awaitCharter(ctx context.Context, client *http.Client, url string, last digest.Sum) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*charterPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+charterPath+"?"+last.String(), nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s", url, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, longestCharter))
}
