package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"hash"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

// UploaderPath is where a replica tells the other two whether an operator has shown it a release.
const UploaderPath = "/access/v1/uploaders/"

// BuiltPath is where it tells them what an operator's archive had beside its release.
const BuiltPath = UploaderPath + "built/"

// leastRemembered is how many uploads a replica remembers. It forgets none before as many more have come.
const leastRemembered = 50_000

// keepArchives is far longer than an upload is kept for its deploy.
const keepArchives = 24 * time.Hour

// Uploaders remembers who has shown a release's archive or manifest. Viewers know its
// id, but only one who has its files can show either. What is forgotten is asked for again.
type Uploaders struct {
	Peers Peers
	// Dir keeps what archives had, since a release outlives a restart and could then be deployed unjudged.
	Dir string

	mu            sync.Mutex
	recent, older map[digest.Sum]shown
}

// shown is an operator's latest upload of a release.
type shown struct {
	// Built is nil unless that was a whole archive. Otherwise the operator's own program has judged it.
	Built *release.Built `json:"built,omitempty"`
}

func uploadKey(by string, release digest.Sum) digest.Sum { return digest.Of(append(release[:], by...)) }

func (u *Uploaders) note(by string, built *release.Built, releases ...digest.Sum) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.recent == nil || len(u.recent) >= leastRemembered {
		u.recent, u.older = map[digest.Sum]shown{}, u.recent
	}
	for _, release := range releases {
		u.recent[uploadKey(by, release)] = shown{built}
	}
}

// noteArchive blocks. It also forgets the archives whose releases are long gone, unless they were deployed.
func (u *Uploaders) noteArchive(by string, built *release.Built, releases ...digest.Sum) error {
	data, err := json.Marshal(shown{built})
	err = cmp.Or(err, os.MkdirAll(u.Dir, 0o700))
	kept, _ := os.ReadDir(u.Dir) // the next archive tries again
	for _, entry := range kept {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > keepArchives {
			_ = os.Remove(filepath.Join(u.Dir, entry.Name()))
		}
	}
	for _, release := range releases {
		err = cmp.Or(err, renameio.WriteFile(filepath.Join(u.Dir, uploadKey(by, release).String()), data, 0o600, renameio.WithTempDir(u.Dir)))
	}
	u.note(by, built, releases...)
	return err
}

// find blocks, and gives nil for an upload that it does not remember.
func (u *Uploaders) find(key digest.Sum) *shown {
	found := u.recall(key)
	if found != nil {
		return found
	}
	if data, err := os.ReadFile(filepath.Join(u.Dir, key.String())); err != nil || json.Unmarshal(data, &found) != nil {
		return nil
	}
	return found
}

func (u *Uploaders) recall(key digest.Sum) *shown {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, uploads := range []map[digest.Sum]shown{u.recent, u.older} {
		if found, ok := uploads[key]; ok {
			return &found
		}
	}
	return nil
}

func (u *Uploaders) has(key digest.Sum) bool { return u.find(key) != nil }

// Built blocks, and gives what the archive had in which an operator sent a release to any replica in reach. It is nil if there was none.
func (u *Uploaders) Built(by string, id digest.Sum) *release.Built {
	key := uploadKey(by, id)
	if found := u.find(key); found != nil {
		return found.Built
	}
	ctx, cancel := context.WithTimeout(context.Background(), peerPatience)
	defer cancel()
	urls := u.Peers.urls()
	answers := make(chan *shown, len(urls))
	for _, base := range urls {
		go func() {
			found, _ := askPeer[*shown](ctx, u.Peers, base+BuiltPath+key.String())
			answers <- found
		}()
	}
	for range urls {
		if found := <-answers; found != nil {
			return found.Built
		}
	}
	return nil
}

// Uploaded blocks, and reports whether an operator has shown a release to any replica in reach.
func (u *Uploaders) Uploaded(by string, release digest.Sum) bool {
	key := uploadKey(by, release)
	if u.has(key) {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), peerPatience)
	defer cancel()
	urls := u.Peers.urls()
	answers := make(chan bool, len(urls))
	for _, base := range urls {
		go func() {
			shown, status := askPeer[bool](ctx, u.Peers, base+UploaderPath+key.String())
			// A replica of the first level may have taken the upload, and cannot say.
			answers <- shown || status == http.StatusNotFound
		}()
	}
	for range urls {
		if <-answers {
			return true
		}
	}
	return false
}

// ServeHTTP serves UploaderPath and BuiltPath. Whoever mounts it must admit only the site's replicas.
func (u *Uploaders) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var key digest.Sum
	_ = key.UnmarshalText([]byte(path.Base(r.URL.Path))) // no upload has a bad key
	var answer any = u.has(key)
	if strings.HasPrefix(r.URL.Path, BuiltPath) {
		answer = u.find(key)
	}
	_ = json.NewEncoder(w).Encode(answer) // the asker has gone
}

// notingManifests notes the manifests with which uploads begin. A release's id is the hash of one.
func (s *Server) notingManifests(uploads http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/missing" || r.URL.Path == "/begin" {
			by := callerOf(r.Context()).Name
			r.Body = &hashedBody{ReadCloser: r.Body, hash: sha256.New(), ended: func(id digest.Sum) { s.config.Uploaders.note(by, nil, id) }}
		}
		uploads.ServeHTTP(w, r)
	})
}

// hashedBody gives its hash as it ends. The handler cannot take it, since work
// that it has left behind may still be reading.
type hashedBody struct {
	io.ReadCloser
	hash  hash.Hash
	ended func(digest.Sum)
}

func (b *hashedBody) Read(data []byte) (int, error) {
	n, err := b.ReadCloser.Read(data)
	b.hash.Write(data[:n])
	if errors.Is(err, io.EOF) {
		b.ended(digest.Sum(b.hash.Sum(nil)))
	}
	return n, err
}
