package ondisk

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/wire"
)

// Handler serves /content/ to the site's other members. Whoever mounts it
// must admit only them.
func (d *Depot) Handler() http.Handler { return d.routes() }

func (d *Depot) routes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("HEAD /content/v1/releases/{id}", withID(d.serveHas))
	mux.Handle("GET /content/v1/manifests/{id}", withID(d.serveManifest))
	mux.Handle("POST /content/v1/chunks/{id}", withID(d.serveChunks))
	mux.Handle("POST /content/v1/swarms/{id}/{machine}/{lacking}", withID(d.serveJoin))
	mux.Handle("GET /content/v1/drafts/{id}/{machine}/{from}", withID(d.serveDraft))
	return mux
}

func withID(serve func(http.ResponseWriter, *http.Request, digest.Sum)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var id digest.Sum
		if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		serve(w, r, id)
	}
}

func (d *Depot) serveHas(w http.ResponseWriter, r *http.Request, id digest.Sum) {
	if !d.store.Has(id) {
		http.NotFound(w, r)
	}
}

func (d *Depot) serveManifest(w http.ResponseWriter, r *http.Request, id digest.Sum) {
	m, err := d.store.Manifest(id)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	d.markUrgent(w, id)
	_, _ = w.Write(m.Encode())
}

// serveChunks answers each chunk asked for with a record.
func (d *Depot) serveChunks(w http.ResponseWriter, r *http.Request, id digest.Sum) {
	body, _ := io.ReadAll(io.LimitReader(r.Body, 64*batchChunks))
	chunks, err := wire.Decode[[]release.Chunk](body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if d.config.Self.Machine {
		d.passing.asked()
	}
	buffers, asked := bufferPool.Get().(*buffers), packing(r.URL.Query().Get(packingKey))
	defer bufferPool.Put(buffers)
	out := answerPool.Get().(*bufio.Writer)
	defer answerPool.Put(out)
	out.Reset(w)
	defer out.Reset(nil)
	flush := func() { _, _ = out.Flush(), http.NewResponseController(w).Flush() } // the next write meets any failure
	for _, chunk := range chunks {
		d.awaitChunk(r.Context(), id, chunk, flush)
		if _, err := out.Write(buffers.recordOf(chunk, d.passing.take(chunk.Sum, buffers.packed), d.store, asked)); err != nil {
			return
		}
	}
	_ = out.Flush() // the asker has gone
}

// answerPool gathers records, since each write to a response takes two system calls.
var answerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 240<<10) }}

// awaitChunk holds an agent's answer while its own fetch may yet bring the
// chunk. Replicas never wait, since two of them could wait for each other.
func (d *Depot) awaitChunk(ctx context.Context, id digest.Sum, chunk release.Chunk, flush func()) {
	if !d.config.Self.Machine || d.store.Arrival(chunk) == nil {
		return
	}
	fetching := d.fetches.current(id)
	if fetching == nil {
		return
	}
	flush()
	for arrival := d.store.Arrival(chunk); arrival != nil; arrival = d.store.Arrival(chunk) {
		select {
		case <-arrival:
		case <-fetching:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (d *Depot) serveJoin(w http.ResponseWriter, r *http.Request, id digest.Sum) {
	machine, err := strconv.Atoi(r.PathValue("machine"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	_, _ = w.Write(wire.Encode(d.swarms.join(id, machine)))
}
