// Package layers spares everyone from reading an image's layer that the ground has read.
//
// A replica keeps what it learnt of each layer, and tells the other two. All of that may be
// lost: the layer is then read again. No operator's word about a layer is ever taken.
package layers

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/image"
	"lodestar/internal/protocol/wire"
)

// Path is where a replica is told of a layer that another has read.
const Path = "/layers/v1/"

const (
	// mostBytes bounds the directory. A layer takes 9 bytes for each of its files, and leastCharge keeps them few enough to list.
	mostBytes, leastCharge = 128 << 20, 32 << 10
	tellPatience           = 30 * time.Second
)

// Memory is an image.Memory on disk, with a file for each name:
//
//	sha256(name facts) facts
//
// Nothing is synced, since a file that is torn fails its hash.
type Memory struct {
	Dir string
	// Client reaches the other replicas, whose URLs Peers gives.
	Client *http.Client
	Peers  func() []string
}

func (m Memory) path(name digest.Sum) string { return filepath.Join(m.Dir, name.String()) }

func sealOf(name digest.Sum, facts []byte) []byte {
	sum := digest.Of(slices.Concat(name[:], facts))
	return sum[:]
}

// Recall implements image.Memory.
func (m Memory) Recall(name digest.Sum) (image.Facts, bool) {
	record, _ := os.ReadFile(m.path(name)) // it then fails its hash
	if len(record) < len(name) || !bytes.HasPrefix(record, sealOf(name, record[len(name):])) {
		return image.Facts{}, false
	}
	_ = os.Chtimes(m.path(name), time.Time{}, time.Now()) // it is only forgotten sooner
	facts, err := wire.Decode[image.Facts](record[len(name):])
	return facts, err == nil
}

// Remember implements image.Memory. It does not wait for the other replicas.
func (m Memory) Remember(name digest.Sum, facts image.Facts) {
	encoded := wire.Encode(facts)
	record := append(sealOf(name, encoded), encoded...)
	m.keep(name, record)
	for _, peer := range m.Peers() {
		go m.tell(peer+Path+name.String(), record)
	}
}

func (m Memory) tell(url string, record []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), tellPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, bytes.NewReader(record))
	if err != nil {
		return
	}
	if response, err := m.Client.Do(request); err == nil {
		_ = response.Body.Close() // a replica that was not told reads the layer itself
	}
}

// ServeHTTP serves Path. Whoever mounts it must admit only the site's replicas.
func (m Memory) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var name digest.Sum
	record, err := io.ReadAll(io.LimitReader(r.Body, mostBytes))
	if err != nil || name.UnmarshalText([]byte(strings.TrimPrefix(r.URL.Path, Path))) != nil {
		http.Error(w, "this is not a layer's record", http.StatusBadRequest)
		return
	}
	m.keep(name, record)
}

// keep also forgets the layers that were recalled longest ago. Any failure only makes it forget.
func (m Memory) keep(name digest.Sum, record []byte) {
	_ = os.MkdirAll(m.Dir, 0o700)
	_ = os.WriteFile(m.path(name), record, 0o600)
	entries, _ := os.ReadDir(m.Dir)
	var kept []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			kept = append(kept, info)
		}
	}
	slices.SortFunc(kept, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	var total int64
	for _, info := range kept {
		total += max(info.Size(), leastCharge)
		if total > mostBytes {
			_ = os.Remove(filepath.Join(m.Dir, info.Name()))
		}
	}
}
