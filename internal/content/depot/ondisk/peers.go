package ondisk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
)

// Timeouts are by the wall clock, as all on a LAN are.
const (
	probeTimeout = 3 * time.Second
	stallTimeout = 5 * time.Second
)

var (
	errStalled  = errors.New("the peer went silent")
	errNotFound = errors.New("the peer does not have it")
)

// request fails once the peer has kept it waiting for patience at a stretch.
func (d *Depot) request(ctx context.Context, patience time.Duration, peer lan.Peer, method, path string, body []byte) (*http.Response, error) {
	base := d.config.URL(peer)
	if base == "" {
		return nil, fmt.Errorf("%s has no address", peer)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	request, err := http.NewRequestWithContext(ctx, method, base+"/content/v1/"+path, bytes.NewReader(body))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	// This lets the transport retry on a connection that died while idle.
	request.Header["Idempotency-Key"] = nil
	watch := &watchedBody{patience: patience, cancel: cancel, timer: time.AfterFunc(patience, func() { cancel(errStalled) })}
	response, err := d.config.Client.Do(request)
	watch.timer.Stop()
	if err != nil {
		cancel(nil)
		return nil, fmt.Errorf("%s: %w", peer, err)
	}
	watch.body, response.Body = response.Body, watch
	if response.StatusCode < 300 {
		return response, nil
	}
	defer response.Body.Close()
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("%s: %w", peer, errNotFound)
	}
	return nil, fmt.Errorf("%s: %s: %s", peer, response.Status, strings.TrimSpace(string(reason)))
}

// call is request for an answer that fits in memory.
func (d *Depot) call(ctx context.Context, patience time.Duration, peer lan.Peer, method, path string, limit int64) ([]byte, error) {
	response, err := d.request(ctx, patience, peer, method, path, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(io.LimitReader(response.Body, limit))
}

type watchedBody struct {
	body     io.ReadCloser
	patience time.Duration
	timer    *time.Timer
	cancel   context.CancelCauseFunc
}

func (w *watchedBody) Read(p []byte) (int, error) {
	w.timer.Reset(w.patience)
	defer w.timer.Stop()
	return w.body.Read(p)
}

func (w *watchedBody) Close() error {
	defer w.cancel(nil)
	return w.body.Close()
}

func (d *Depot) otherReplicas() (peers []lan.Peer) {
	for i := range lan.Replicas {
		if lan.Replica(i) != d.config.Self && d.config.URL(lan.Replica(i)) != "" { // a group of one has no further places
			peers = append(peers, lan.Replica(i))
		}
	}
	return peers
}

// holders asks all peers at once whether they have something. It yields those
// that do as they answer, so a frozen peer delays nobody and a busy one is
// spared. Then it yields the others that answered, which may have a part.
func (d *Depot) holders(ctx context.Context, peers []lan.Peer, kind string, id digest.Sum) iter.Seq[lan.Peer] {
	return func(yield func(lan.Peer) bool) {
		type answer struct {
			peer lan.Peer
			err  error
		}
		answers := make(chan answer, len(peers))
		for _, peer := range peers {
			// A probe outlives the fetch, since cancelling it would cost its connection.
			go func() {
				_, err := d.call(d.ctx, probeTimeout, peer, http.MethodHead, kind+"/"+id.String(), 0)
				answers <- answer{peer, err}
			}()
		}
		var partial []lan.Peer
		for range peers {
			if a := <-answers; errors.Is(a.err, errNotFound) {
				partial = append(partial, a.peer)
			} else if a.err == nil && !yield(a.peer) {
				return
			}
		}
		for _, peer := range partial {
			if ctx.Err() != nil || !yield(peer) {
				return
			}
		}
	}
}

// sources yields whom to ask for a release: replicas, and then, for a
// controller, the agents, which hold the last copies if all three lost their disks.
func (d *Depot) sources(ctx context.Context, id digest.Sum) iter.Seq[lan.Peer] {
	return func(yield func(lan.Peer) bool) {
		groups := [2][]lan.Peer{d.otherReplicas()}
		if offered, ok := ctx.Value(offerKey{}).(offer); ok && slices.Contains(groups[0], offered.holder) {
			groups[0] = slices.DeleteFunc(groups[0], func(peer lan.Peer) bool { return peer == offered.holder })
			if !yield(offered.holder) {
				return
			}
		}
		for i := 0; i < d.config.Machines && !d.config.Self.Machine; i++ {
			groups[1] = append(groups[1], lan.Machine(i))
		}
		for _, group := range groups {
			for peer := range d.holders(ctx, group, "releases", id) {
				if !yield(peer) {
					return
				}
			}
		}
	}
}
