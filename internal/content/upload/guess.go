package upload

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"

	"github.com/fxamacker/cbor/v2"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/wire"
)

// GuessPath is where a sample is compared with a base. Many such answers would reveal
// the base's bytes, so whoever mounts a Server must admit only those who may read them.
const GuessPath = "/guess"

// mostSample bounds a sample, with its paths.
const mostSample = 2 << 20

type guessRequest struct {
	Manifest []byte          `cbor:"1,keyasint"`
	Sample   cbor.RawMessage `cbor:"2,keyasint,omitempty"`
}

// Guess is about how large the patch from a base would be. It sends only a sample, and changes nothing.
// take gives that, encoded, of the chunks at some positions.
func (c Client) Guess(ctx context.Context, m *release.Manifest, base string, take func(lacked []uint32) ([]byte, error)) (int64, error) {
	query := "?base=" + url.QueryEscape(base)
	lacked, err := c.ask(ctx, "/lacked"+query, m)
	if err != nil {
		return 0, err
	}
	sample, err := take(lacked)
	if err != nil {
		return 0, err
	}
	answer, _, err := c.post(ctx, cmp.Or(c.Manifests, c.HTTP), GuessPath+query, wire.Encode(guessRequest{m.Encode(), sample}), "")
	if err != nil {
		return 0, err
	}
	return wire.Decode[int64](answer)
}

// readBase answers a request whose base cannot be found, and then returns nil.
func (s *Server) readBase(w http.ResponseWriter, r *http.Request) (base *release.Manifest) {
	var id digest.Sum
	err := id.UnmarshalText([]byte(r.URL.Query().Get("base")))
	if err == nil {
		base, err = s.Base(r.Context(), id)
	}
	if err != nil {
		http.Error(w, "base must be the id of a release that the ground has", http.StatusNotFound)
		return nil
	}
	return base
}

func (s *Server) serveLacked(w http.ResponseWriter, r *http.Request) {
	base := s.readBase(w, r)
	if base == nil {
		return
	}
	m := s.readManifest(w, r)
	if m == nil {
		return
	}
	has := release.SetOf(base.Chunks())
	var lacked []uint32
	for position, chunk := range m.Chunks() {
		if !has.Has(chunk) {
			lacked = append(lacked, uint32(position))
		}
	}
	_, _ = w.Write(wire.Encode(lacked))
}

func (s *Server) serveGuess(w http.ResponseWriter, r *http.Request) {
	if s.Guess == nil {
		http.NotFound(w, r)
		return
	}
	base := s.readBase(w, r)
	if base == nil {
		return
	}
	target, sample, err := s.readGuess(http.MaxBytesReader(w, r.Body, release.MaxManifest+mostSample))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	switch bytes, err := s.Guess(r.Context(), target, base, sample); {
	case errors.Is(err, release.ErrInvalid):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case err != nil:
		http.Error(w, "this replica cannot read the base: "+err.Error(), http.StatusNotFound)
	default:
		_, _ = w.Write(wire.Encode(bytes))
	}
}

func (s *Server) readGuess(body io.Reader) (*release.Manifest, []byte, error) {
	data, err := io.ReadAll(body)
	if err != nil {
		return nil, nil, err
	}
	request, err := wire.Decode[guessRequest](data)
	if err != nil {
		return nil, nil, err
	}
	target, err := s.store.Decode(request.Manifest)
	return target, request.Sample, err
}
