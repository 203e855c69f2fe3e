// Package upload moves a release from an operator's machine to a ground
// replica, sending only the chunks that the replica lacks.
//
//	POST /missing        a manifest; answers the positions of the chunks lacking
//	POST /begin          the same, and pins the chunks present until the commit
//	POST /begin?whole    the same, but answers every position, and so tells nothing of the store
//	POST /added?base=ID  a manifest; answers the bytes of its chunks that a release lacks
//	POST /lacked?base=ID the same; answers their positions
//	POST /guess?base=ID  a manifest and a sample of those chunks; answers about how large the patch would be
//	POST /{id}/chunks    for each chunk, its position (4 bytes) and its bytes
//	POST /{id}/commit    makes the release durable
//
// An answer with "Accept-Encoding: zstd" invites that Content-Encoding for chunks.
// The server keeps every chunk that it gets, so starting again resumes.
package upload

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/store"
	"lodestar/internal/protocol/wire"
)

// idleLimit is how long an upload keeps its chunks without a request.
const idleLimit = 30 * time.Minute

// Server is the ground's side.
type Server struct {
	http.Handler
	// Base finds the release that another is measured against. By default, only in the store.
	Base func(context.Context, digest.Sum) (*release.Manifest, error)
	// Plain invites no compression, which spares the client's processors.
	Plain bool
	// Stored, if set, is told of each release that is committed, with the positions of the chunks that its upload brought.
	Stored func(m *release.Manifest, brought []uint32)

	store     *store.Store
	commit    func(*release.Manifest) error
	abandoned func()

	mu      sync.Mutex
	uploads map[string]*session
}

// session is shared by everyone who is uploading one release.
type session struct {
	manifest *release.Manifest
	lacked   []uint32
	lease    *store.Lease
	expiry   *time.Timer
}

// NewServer puts chunks in chunks. It calls commit once a release's are all
// there, and abandoned when an upload has left some that no release names.
func NewServer(chunks *store.Store, commit func(*release.Manifest) error, abandoned func()) *Server {
	mux := http.NewServeMux()
	s := &Server{Handler: mux, store: chunks, commit: commit, abandoned: abandoned, uploads: map[string]*session{}}
	s.Base = func(_ context.Context, id digest.Sum) (*release.Manifest, error) { return chunks.Manifest(id) }
	mux.HandleFunc("POST /missing", func(w http.ResponseWriter, r *http.Request) { s.serveMissing(w, r, false) })
	mux.HandleFunc("POST /begin", func(w http.ResponseWriter, r *http.Request) { s.serveMissing(w, r, true) })
	mux.HandleFunc("POST /added", s.serveAdded)
	mux.HandleFunc("POST /lacked", s.serveLacked)
	mux.HandleFunc("POST "+GuessPath, s.serveGuess)
	mux.HandleFunc("POST /{id}/chunks", s.withSession(s.receive))
	mux.HandleFunc("POST /{id}/commit", s.withSession(s.finish))
	return s
}

// readManifest answers a request that has none, and then returns nil.
func (s *Server) readManifest(w http.ResponseWriter, r *http.Request) (m *release.Manifest) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, release.MaxManifest))
	if err == nil {
		m, err = s.store.Decode(body)
	} else if !errors.As(err, new(*http.MaxBytesError)) {
		http.Error(w, "this replica cannot read the manifest: "+err.Error(), http.StatusServiceUnavailable)
		return nil
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return nil
	}
	return m
}

// serveAdded takes a base that cannot be found to lack everything, as a submission does.
func (s *Server) serveAdded(w http.ResponseWriter, r *http.Request) {
	var id digest.Sum
	if err := id.UnmarshalText([]byte(r.URL.Query().Get("base"))); err != nil {
		http.Error(w, "base must be a release's id", http.StatusBadRequest)
	} else if m := s.readManifest(w, r); m != nil {
		var bases []*release.Manifest
		if base, err := s.Base(r.Context(), id); err == nil {
			bases = append(bases, base)
		}
		_, _ = w.Write(wire.Encode(m.UniqueSize(bases...)))
	}
}

func (s *Server) serveMissing(w http.ResponseWriter, r *http.Request, begin bool) {
	m := s.readManifest(w, r)
	if m == nil {
		return
	}
	if begin {
		s.begin(m)
	}
	missing := s.store.Missing(m)
	s.noteLacked(m, missing)
	if IsWhole(r) {
		missing = make([]uint32, len(m.Chunks()))
		for position := range missing {
			missing[position] = uint32(position)
		}
	}
	if !s.Plain {
		w.Header().Set("Accept-Encoding", encoding)
	}
	_, _ = w.Write(wire.Encode(missing))
}

const wholeQuery = "whole"

// IsWhole reports whether a request begins an upload of all a release's chunks.
func IsWhole(r *http.Request) bool { return r.URL.Query().Has(wholeQuery) }

// noteLacked keeps what an upload was first asked for.
func (s *Server) noteLacked(m *release.Manifest, missing []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if upload := s.uploads[m.ID().String()]; upload != nil && upload.lacked == nil {
		upload.lacked = missing
	}
}

func (s *Server) begin(m *release.Manifest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.uploads[m.ID().String()] != nil {
		return
	}
	upload := &session{manifest: m, lease: s.store.Lease()}
	upload.expiry = time.AfterFunc(idleLimit, func() {
		s.end(upload)
		s.abandoned()
	})
	s.uploads[m.ID().String()] = upload
}

func (s *Server) end(upload *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	upload.expiry.Stop()
	upload.lease.Close()
	if id := upload.manifest.ID().String(); s.uploads[id] == upload {
		delete(s.uploads, id)
	}
}

// withSession answers 409 whenever beginning again would help.
func (s *Server) withSession(serve func(*session, io.Reader) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		upload := s.uploads[r.PathValue("id")]
		if upload != nil {
			upload.expiry.Reset(idleLimit)
		}
		s.mu.Unlock()
		if upload == nil {
			http.Error(w, "no such upload is in progress", http.StatusConflict)
			return
		}
		body, err := decoded(r)
		if err == nil {
			err = serve(upload, body)
		}
		switch {
		case errors.Is(err, release.ErrMissing):
			http.Error(w, err.Error(), http.StatusConflict)
		case errors.Is(err, errBadChunk):
			http.Error(w, err.Error(), http.StatusBadRequest)
		case errors.As(err, new(*fs.PathError)):
			// On a full disk, the upload's pins must not stand in the way of collection.
			s.end(upload)
			s.abandoned()
			fallthrough
		case err != nil:
			http.Error(w, "this replica cannot store the release: "+err.Error(), http.StatusServiceUnavailable)
		}
	}
}

var errBadChunk = errors.New("a chunk does not match the manifest")

func (s *Server) receive(upload *session, body io.Reader) error {
	chunks := upload.manifest.Chunks()
	in, buf := bufio.NewReader(body), make([]byte, release.MaxChunk)
	for {
		if _, err := io.ReadFull(in, buf[:4]); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		position := binary.BigEndian.Uint32(buf)
		if int(position) >= len(chunks) {
			return fmt.Errorf("%w: it has no position %d", errBadChunk, position)
		}
		data := buf[:chunks[position].Size]
		if _, err := io.ReadFull(in, data); err != nil {
			return err
		}
		if release.ChunkOf(data) != chunks[position] {
			return fmt.Errorf("%w: at position %d", errBadChunk, position)
		}
		if err := s.store.Put(chunks[position], data); err != nil {
			return err
		}
	}
}

func (s *Server) finish(upload *session, _ io.Reader) error {
	if err := s.commit(upload.manifest); err != nil {
		return err
	}
	s.end(upload)
	if s.Stored != nil {
		s.Stored(upload.manifest, upload.lacked)
	}
	return nil
}
