package ondisk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/upload"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/wire"
)

// offer is what a replica that sends for a copy tells the other, in a context under offerKey. Each part saves a round trip.
type offer struct {
	holder lan.Peer
	// manifest is left out if it is larger than mostOffered. So are chunks, which are those that its upload brought.
	manifest []byte
	chunks   [][]byte
}

type offerKey struct{}

const (
	mostOffered = 1 << 20
	// earlyLife is how long after an upload its early copy stands for a new one.
	earlyLife = time.Second
)

// earlyCopy is a copy to a second replica that began as its upload ended. err is set before done is closed.
type earlyCopy struct {
	done chan struct{}
	err  error
}

// CopyUploadsEarly has each small upload copied while its submission is being authenticated. A larger one's chunks are passed on as
// they come, but it is kept only at Secure, since the ground may yet find that the others have no room for it. Call it before Uploads.
func (g *Ground) CopyUploadsEarly() {
	g.uploads.Stored, g.uploads.Peers = g.copyEarly, func() []upload.Client { return feedPeers(g) }
}

func (g *Ground) copyEarly(m *release.Manifest, brought []uint32) {
	if len(brought) == 0 || m.SizeAt(brought) > mostOffered {
		return
	}
	id, early := m.ID(), &earlyCopy{done: make(chan struct{})}
	g.early.Store(id, early)
	time.AfterFunc(earlyLife, func() { g.early.CompareAndDelete(id, early) })
	go func() {
		defer close(early.done)
		chunks := make([][]byte, len(brought))
		for i, position := range brought {
			chunks[i], early.err = g.store.Append(nil, m.Chunks()[position])
			if early.err != nil {
				return
			}
		}
		early.err = g.copyToOne(id, chunks)
	}()
}

// Secure implements depot.Ground. It returns with the faster of the other two
// replicas, and the slower carries on.
func (g *Ground) Secure(id digest.Sum, done func(error)) {
	var err error
	g.config.Loop.Go(func() { err = g.keepFor(id, func() error { return g.secure(id) }) }, func() { done(err) })
}

func (g *Ground) secure(id digest.Sum) error {
	if err := g.fetch(g.ctx, id); err != nil {
		return err
	}
	if found, ok := g.early.LoadAndDelete(id); ok {
		early := found.(*earlyCopy) //nolint:forcetypeassert // nothing else is stored
		<-early.done
		if early.err == nil {
			return nil
		}
	}
	return g.copyToOne(id, nil)
}

// copyToOne asks both the other replicas to copy a release, and returns once one has. The request's body is
// the manifest, and then any chunks as CBOR. Release 2.0 takes it all for the manifest, and asks for one that is wrong.
func (g *Ground) copyToOne(id digest.Sum, chunks [][]byte) error {
	var body []byte
	if m, err := g.store.Manifest(id); err == nil {
		body = m.Encode()
		if len(body) > mostOffered {
			body = nil
		}
	}
	path := fmt.Sprintf("copies/%s?from=%d", id, g.config.Self.Index)
	if len(chunks) > 0 {
		path, body = fmt.Sprintf("%s&chunksAt=%d", path, len(body)), slices.Concat(body, wire.Encode(chunks))
	}
	peers := g.otherReplicas()
	answers := make(chan error, len(peers))
	for _, peer := range peers {
		go func() {
			response, err := g.request(g.ctx, stallTimeout, peer, http.MethodPost, path, body)
			if err == nil {
				err = awaitCopy(response)
			}
			answers <- err
		}()
	}
	var failures error
	for range peers {
		err := <-answers
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return fmt.Errorf("no other replica could store release %s: %w", id.Short(), failures)
}

// A replica that is asked to copy a release sends copyBusy every second, so
// that a long copy can be told from a frozen replica, and then copyDone or why not.
const (
	copyBusy = "."
	copyDone = "done"
)

func (g *Ground) serveCopy(w http.ResponseWriter, r *http.Request, id digest.Sum) {
	ctx, result := g.ctx, make(chan error, 1)
	if index, err := strconv.Atoi(r.URL.Query().Get("from")); err == nil {
		ctx = context.WithValue(ctx, offerKey{}, readOffer(r, lan.Replica(index)))
	}
	go func() { result <- g.keepFor(id, func() error { return g.fetch(ctx, id) }) }()
	for tick := time.Tick(time.Second); ; {
		select {
		case err := <-result:
			if err != nil {
				_, _ = fmt.Fprintf(w, "%s: %v", g.config.Self, err)
			} else {
				_, _ = fmt.Fprint(w, copyDone)
			}
			return
		case <-tick:
			_, _ = fmt.Fprint(w, copyBusy)
			_ = http.NewResponseController(w).Flush()
		}
	}
}

// readOffer lets any damage pass, since what is wrong or missing is asked for.
func readOffer(r *http.Request, holder lan.Peer) offer {
	body, _ := io.ReadAll(io.LimitReader(r.Body, 3*mostOffered))
	at, err := strconv.Atoi(r.URL.Query().Get("chunksAt"))
	if err != nil || at < 0 || at > len(body) {
		return offer{holder: holder, manifest: body}
	}
	chunks, _ := wire.Decode[[][]byte](body[at:])
	return offer{holder, body[:at], chunks}
}

// takeOffered stores the chunks that came with a request for a copy.
func (d *Depot) takeOffered(ctx context.Context) error {
	offered, _ := ctx.Value(offerKey{}).(offer)
	for _, data := range offered.chunks {
		if len(data) == 0 || len(data) > release.MaxChunk {
			continue
		}
		if err := d.store.Put(release.ChunkOf(data), data); err != nil {
			return storeError{err}
		}
	}
	return nil
}

func awaitCopy(response *http.Response) error {
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if outcome := strings.TrimLeft(string(answer), copyBusy); err == nil && outcome != copyDone {
		return errors.New(outcome)
	}
	return err
}
