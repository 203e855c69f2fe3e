package ondisk

import (
	"context"
	"fmt"
	"io"

	"lodestar/internal/depot/chunkpatch"
	"lodestar/internal/release"
)

// A patch's first byte names its format. The numbers are part of the wire format.
const (
	formatChunks = 0x80
	formatRepair = 0x81
)

// decode gives a patch's new chunks to sink. A repair has no manifest to return.
func decode(ctx context.Context, patch io.Reader, bases []*release.Manifest, _ release.Source, sink release.Sink) (*release.Manifest, error) {
	var format [1]byte
	if _, err := io.ReadFull(patch, format[:]); err != nil {
		return nil, err
	}
	switch format[0] {
	case formatChunks:
		return chunkpatch.Apply(ctx, patch, bases, sink)
	case formatRepair:
		return nil, chunkpatch.ApplyRepair(ctx, patch, sink)
	}
	return nil, fmt.Errorf("it has format %d, which this version of Lodestar does not read", format[0])
}
