package ondisk

import (
	"io"
	"net/http"
	"strconv"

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
	for _, chunk := range chunks {
		d.awaitChunk(w, r, id, chunk)
		if _, err := w.Write(buffers.recordOf(chunk, d.passing.get(chunk.Sum), d.store, asked)); err != nil {
			return
		}
	}
}

// awaitChunk holds an agent's answer while its own fetch may yet bring the
// chunk. Replicas never wait, since two of them could wait for each other.
func (d *Depot) awaitChunk(w http.ResponseWriter, r *http.Request, id digest.Sum, chunk release.Chunk) {
	if !d.config.Self.Machine || d.store.Arrival(chunk) == nil {
		return
	}
	fetching := d.fetches.current(id)
	if fetching == nil {
		return
	}
	_ = http.NewResponseController(w).Flush()
	for arrival := d.store.Arrival(chunk); arrival != nil; arrival = d.store.Arrival(chunk) {
		select {
		case <-arrival:
		case <-fetching:
			return
		case <-r.Context().Done():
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
