package ondisk

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/growing"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/urgency"
	"lodestar/internal/protocol/wire"
)

// rehearse applies a patch as a cluster with only its bases would. A bad one would otherwise
// be found out only there, and cost a round trip. passed, unless it is nil,
// is a patch.ApplyOptions.Decoded that falls silent at the first chunk which is not the target's.
func rehearse(ctx context.Context, d *Depot, written io.Reader, target *release.Manifest, bases []*release.Manifest, wanted []release.Chunk, passed func(bytes int64, sunk bool)) error {
	cluster := &rehearsal{source: d.store, wanted: release.SetOf(wanted), has: release.ChunksOf(bases...), passed: passed}
	built, err := d.decode(ctx, written, bases, cluster, cluster)
	if err != nil {
		return fmt.Errorf("checking the patch: %w", err)
	}
	if built != nil && built.ID() != target.ID() || slices.ContainsFunc(wanted, func(chunk release.Chunk) bool { return !cluster.has.Has(chunk) }) {
		return fmt.Errorf("the patch does not give release %s", target.ID().Short())
	}
	return nil
}

// rehearsal stands in for a cluster's store. It need keep no bytes, since the
// ground has every chunk that a good patch gives.
type rehearsal struct {
	source      release.Source
	mu          sync.Mutex
	wanted, has *release.Set
	// strayed is set once the patch has given a chunk that is in neither.
	strayed bool
	passed  func(bytes int64, sunk bool)
}

func (r *rehearsal) decoded(bytes int64, sunk bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.passed != nil && !r.strayed {
		r.passed(bytes, sunk)
	}
}

func (r *rehearsal) Put(chunk release.Chunk, _ []byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if kept, wanted := r.wanted.Find(chunk); wanted {
		r.has.Add(kept)
	} else if r.has.Add(new(chunk)) {
		r.strayed = true
	}
	return nil
}

func (r *rehearsal) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	r.mu.Lock()
	has := r.has.Has(chunk)
	r.mu.Unlock()
	if !has {
		return buf, errors.New("the patch reads a chunk that its bases lack")
	}
	return r.source.Append(buf, chunk)
}

// A builder checks another's patch as it is made. The request is:
//
//	length(4), commission, patch
//
// and the answer a verdict.
type verdict struct {
	Error string `cbor:"1,keyasint,omitempty"`
	// Passed is the hash of all the bytes that it applied. Only who has read the whole patch can give it.
	Passed digest.Sum `cbor:"2,keyasint,omitzero"`
}

// checkElsewhere has the order's Checker check a patch, and reports whether that passed it. If not, the caller
// must check it, and only if it is then good does the fault mean anything. An urgent patch is left to the caller.
func (j job) checkElsewhere(ctx context.Context, order depot.Order, written *growing.File) (passed bool, fault error) {
	turn := urgency.Of(ctx)
	if order.Checker == "" || turn.Urgent() {
		return false, nil
	}
	ctx, stop := turn.UntilHurried(ctx)
	defer stop()
	b := j.builderAt(order.Checker)
	fault = b.attend(ctx, func(ctx context.Context, name string) error {
		if err := j.supply(ctx, b); err != nil {
			return err
		}
		return b.check(ctx, commission{Recipe: j.recipeOf(order), Name: name}, written.Reader(ctx))
	})
	if turn.Urgent() {
		return false, nil
	}
	return fault == nil, fault
}

func (b builderAt) check(ctx context.Context, c commission, written io.Reader) error {
	head, sent := wire.Encode(c), &summing{Reader: written, hash: sha256.New()}
	body, err := b.request(ctx, http.MethodPost, "/checks", io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint32(nil, uint32(len(head)))), bytes.NewReader(head), sent))
	if err != nil {
		return err
	}
	defer body.Close()
	v, err := readAnswer[verdict](body)
	switch whole := sent.whole.Load(); {
	case err != nil:
		return err
	case v.Error != "":
		return fmt.Errorf("it refused a good patch: %s", v.Error)
	case whole == nil || *whole != v.Passed:
		return errors.New("it passed a patch that it had not read")
	}
	return nil
}

// summing hashes what is read through it. whole is set at the end.
type summing struct {
	io.Reader
	hash  hash.Hash
	whole atomic.Pointer[digest.Sum]
}

func (s *summing) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	s.hash.Write(p[:n])
	if errors.Is(err, io.EOF) {
		s.whole.Store(new(digest.Sum(s.hash.Sum(nil))))
	}
	return n, err
}

func (b *Builder) serveCheck(w http.ResponseWriter, r *http.Request) {
	var length uint32
	var c commission
	err := binary.Read(r.Body, binary.BigEndian, &length)
	if err == nil {
		c, err = readAnswer[commission](io.LimitReader(r.Body, int64(length)))
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	var v verdict
	if v.Passed, err = b.check(r.Context(), c.Recipe, r.Body); err != nil {
		v.Error = err.Error()
	}
	_, _ = w.Write(wire.Encode(v))
}

func (b *Builder) check(ctx context.Context, r recipe, made io.Reader) (passed digest.Sum, err error) {
	ids := append([]digest.Sum{r.Target}, r.Bases...)
	defer b.store.Hold(ids...)()
	ctx, job := b.gate.Begin(ctx, false)
	defer job.End()
	all, err := b.manifests(ids)
	read := &summing{Reader: made, hash: sha256.New()}
	if err == nil {
		err = rehearse(ctx, b.Depot, read, all[0], all[1:], all[0].Chunks(), nil)
	}
	if err != nil {
		examineIfDamaged(b.Depot, ids, err)
		return passed, err
	}
	b.Checked.Add(1)
	return digest.Sum(read.hash.Sum(nil)), nil
}
