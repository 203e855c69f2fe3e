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
	"cmp"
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

// Server is the ground's side.
type Server struct {
	http.Handler
	// Base finds the release that another is measured against. By default, only in the store.
	Base func(context.Context, digest.Sum) (*release.Manifest, error)
	// Guess, if set, judges a client's sample. One that is malformed gives release.ErrInvalid.
	Guess func(ctx context.Context, target, base *release.Manifest, sample []byte) (int64, error)
	// Plain invites no compression, which spares the client's processors.
	Plain bool
	// Stored, if set, is told of each release that is committed, with the positions of the chunks that its upload brought.
	Stored func(m *release.Manifest, brought []uint32)
	// Idle is how long an upload keeps its chunks without a request.
	Idle time.Duration
	// Admit, if set, may refuse an upload for the bytes that it would bring.
	Admit func(m *release.Manifest, lacking int64) error
	// Peers, if set, gives the servers to which each large upload's chunks are passed on.
	Peers func() []Client
	// Begun, if set, is told of each large upload, with a channel that is closed at its end. It returns the chunks that should come first.
	Begun func(ctx context.Context, m *release.Manifest, ended <-chan struct{}) []release.Chunk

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
	feeds    []*feed
	ended    chan struct{}
	activity
}

// NewServer puts chunks in chunks. It calls commit once a release's are all
// there, and abandoned when an upload has left some that no release names.
func NewServer(chunks *store.Store, commit func(*release.Manifest) error, abandoned func()) *Server {
	mux := http.NewServeMux()
	s := &Server{Handler: mux, Idle: 30 * time.Minute, store: chunks, commit: commit, abandoned: abandoned, uploads: map[string]*session{}}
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
	if begin && s.Admit != nil {
		if err := s.Admit(m, m.SizeAt(s.store.Missing(m))); err != nil {
			http.Error(w, err.Error(), http.StatusInsufficientStorage)
			return
		}
	}
	var begun *session
	if begin {
		begun = s.begin(m)
	}
	missing := s.store.Missing(m)
	s.noteLacked(m, missing)
	if begun != nil && s.Begun != nil && m.SizeAt(missing) >= leastForeseen {
		missing = putFirst(m, missing, s.Begun(r.Context(), m, begun.ended))
	}
	if begin && m.SizeAt(missing) >= leastResumed {
		_ = s.store.Unfinished.Keep(m) // Without it the upload only resumes for less long.
	}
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

// An upload that lacks leastResumed bytes can be resumed for hours, and after a restart. A smaller one is soon sent again.
const leastResumed = 64 << 20

// leastForeseen is the bytes of an upload that lasts long enough for other work to hide behind it.
const leastForeseen = 8 << 20

// putFirst reorders the positions that a client is asked for, which it sends in that order.
func putFirst(m *release.Manifest, positions []uint32, chunks []release.Chunk) []uint32 {
	var first, rest []uint32
	wanted := release.SetOf(chunks)
	for _, position := range positions {
		if wanted.Has(m.Chunks()[position]) {
			first = append(first, position)
		} else {
			rest = append(rest, position)
		}
	}
	return append(first, rest...)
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
		if s.Peers != nil && m.SizeAt(missing) > leastFed {
			for _, peer := range s.Peers() {
				upload.feeds = append(upload.feeds, newFeed(peer, m))
			}
		}
	}
}

// begin returns nil if the upload is under way already.
func (s *Server) begin(m *release.Manifest) *session {
	s.mu.Lock()
	defer s.mu.Unlock()
	if upload := s.uploads[m.ID().String()]; upload != nil {
		upload.note(0)
		return nil
	}
	upload := &session{manifest: m, lease: s.store.Lease(), ended: make(chan struct{})}
	upload.note(0)
	upload.expiry = time.AfterFunc(s.Idle, func() {
		s.end(upload)
		s.abandoned()
	})
	s.uploads[m.ID().String()] = upload
	return upload
}

func (s *Server) end(upload *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	upload.expiry.Stop()
	upload.lease.Close()
	if id := upload.manifest.ID().String(); s.uploads[id] == upload {
		delete(s.uploads, id)
		close(upload.ended)
	}
}

// withSession answers 409 whenever beginning again would help.
func (s *Server) withSession(serve func(*session, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		upload := s.uploads[r.PathValue("id")]
		if upload != nil {
			upload.expiry.Reset(s.Idle)
			upload.note(1)
		}
		s.mu.Unlock()
		if upload == nil {
			http.Error(w, "no such upload is in progress", http.StatusConflict)
			return
		}
		defer func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			upload.note(-1)
		}()
		s.store.Unfinished.Renew(upload.manifest.ID())
		switch err := serve(upload, r); {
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

func (s *Server) receive(upload *session, r *http.Request) error {
	given := newSharedBuffer()
	defer given.letGo()
	b, unread := readBatch(r, given.buffer)
	if unread == nil {
		s.mu.Lock()
		feeds := upload.feeds
		s.mu.Unlock()
		passOn(b, given, feeds)
	}
	inflated := buffers.Get().(*buffer)
	defer buffers.Put(inflated)
	// Of a request that broke off, the whole chunks are kept.
	plain, err := b.plain(inflated)
	if err == nil {
		err = s.storeAll(upload.manifest.Chunks(), plain)
	}
	return cmp.Or(unread, err)
}

func (s *Server) storeAll(chunks []release.Chunk, body []byte) error {
	for len(body) > 0 {
		if len(body) < positionSize {
			return io.ErrUnexpectedEOF
		}
		position, rest := binary.BigEndian.Uint32(body), body[positionSize:]
		if int(position) >= len(chunks) {
			return fmt.Errorf("%w: it has no position %d", errBadChunk, position)
		}
		chunk := chunks[position]
		if len(rest) < int(chunk.Size) {
			return io.ErrUnexpectedEOF
		}
		if release.ChunkOf(rest[:chunk.Size]) != chunk {
			return fmt.Errorf("%w: at position %d", errBadChunk, position)
		}
		if err := s.store.Put(chunk, rest[:chunk.Size]); err != nil {
			return err
		}
		body = rest[chunk.Size:]
	}
	return nil
}

func (s *Server) finish(upload *session, _ *http.Request) error {
	if err := s.commit(upload.manifest); err != nil {
		return err
	}
	s.end(upload)
	if s.Stored != nil {
		s.Stored(upload.manifest, upload.lacked)
	}
	return nil
}
