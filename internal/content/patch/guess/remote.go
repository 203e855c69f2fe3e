package guess

import (
	"context"
	"fmt"
	"slices"

	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/wire"
)

// Sample is all that a guess reads of its target: half a megabyte at most. With it,
// the holder of a base can guess the patch to a release that it has not been sent.
type Sample []sampledFile

type sampledFile struct {
	Path    string           `cbor:"1,keyasint"`
	Format  container.Format `cbor:"2,keyasint,omitempty"`
	Program bool             `cbor:"3,keyasint,omitempty"`
	Places  []sampledPlace   `cbor:"4,keyasint"`
}

type sampledPlace struct {
	Ratio   float64                           `cbor:"1,keyasint"`
	Span    int                               `cbor:"2,keyasint"`
	Floats  bool                              `cbor:"3,keyasint,omitempty"`
	Windows [windowsPerPlace][windowSize]byte `cbor:"4,keyasint"`
}

// ErrSample is returned for a sample that Take did not make.
var ErrSample = fmt.Errorf("%w: the sample is malformed", release.ErrInvalid)

// Take samples the target's chunks at some positions: those that a base lacks.
func Take(target *release.Manifest, lacked []uint32, source release.Source) (Sample, error) {
	changed := release.SetOf()
	for _, position := range lacked {
		changed.Add(&target.Chunks()[position])
	}
	s := newSurvey(target, slices.DeleteFunc(slices.Clone(target.Chunks()), changed.Has), source)
	if err := s.sample(); err != nil {
		return nil, err
	}
	var sample Sample
	for i, p := range s.places {
		if i == 0 || s.places[i-1].file != p.file {
			sample = append(sample, sampledFile{Path: p.file.path, Format: p.file.format, Program: p.file.program})
		}
		last := &sample[len(sample)-1]
		last.Places = append(last.Places, sampledPlace{p.ratio, p.span, p.floats, p.windows})
	}
	return sample, nil
}

// Patch gives what the function of that name would. source need serve only the base's chunks.
func (sample Sample) Patch(ctx context.Context, target, base *release.Manifest, source release.Source) (int64, error) {
	s := surveyAgainst(target, base, source)
	for _, sampled := range sample {
		f := &file{path: sampled.Path, format: sampled.Format, program: sampled.Program}
		s.files = append(s.files, f)
		for _, p := range sampled.Places {
			if inRange := p.Ratio >= 0 && p.Ratio <= 1 && p.Span > 0 && p.Span <= mostSpan; !inRange || len(s.places) > places {
				return 0, ErrSample
			}
			s.places = append(s.places, &place{file: f, ratio: p.Ratio, span: p.Span, floats: p.Floats, windows: p.Windows})
		}
		if len(sampled.Places) == 0 {
			return 0, ErrSample
		}
	}
	found, err := s.guess(ctx)
	return found.Bytes, err
}

// Judge gives Sample.Patch for samples as they are sent. An empty one is left out.
func Judge(source release.Source) func(ctx context.Context, target, base *release.Manifest, encoded []byte) (int64, error) {
	return func(ctx context.Context, target, base *release.Manifest, encoded []byte) (int64, error) {
		sample, err := wire.Decode[Sample](encoded)
		if err != nil && len(encoded) > 0 {
			return 0, ErrSample
		}
		return sample.Patch(ctx, target, base, source)
	}
}
