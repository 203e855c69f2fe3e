package ondisk

import (
	"bufio"
	"io"

	"lodestar/internal/content/depot/chunkpatch"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/release"
)

// A patch's first byte names its format: one of these, which every version of
// Lodestar reads, or else a patch.Version.
const (
	formatChunks = 0x80
	formatRepair = 0x81
)

// decode gives a patch's new chunks to sink. A repair has no manifest to return.
func (d *Depot) decode(r io.Reader, bases []*release.Manifest, source release.Source, sink release.Sink) (*release.Manifest, error) {
	in := bufio.NewReader(r)
	format, err := in.ReadByte()
	if err != nil {
		return nil, err
	}
	switch format {
	case formatChunks:
		return chunkpatch.Apply(d.ctx, in, bases, sink)
	case formatRepair:
		return nil, chunkpatch.ApplyRepair(d.ctx, in, sink)
	}
	_ = in.UnreadByte()
	return patch.Apply(d.ctx, in, bases, source, sink, patch.ApplyOptions{TempDir: d.config.Dir, Memory: d.memory})
}
