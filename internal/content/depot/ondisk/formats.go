package ondisk

import (
	"bufio"
	"context"
	"io"

	"lodestar/internal/content/depot/chunkpatch"
	"lodestar/internal/content/digest"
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
func (d *Depot) decode(ctx context.Context, r io.Reader, bases []*release.Manifest, source release.Source, sink release.Sink) (*release.Manifest, error) {
	in := bufio.NewReader(r)
	format, err := in.ReadByte()
	if err != nil {
		return nil, err
	}
	switch format {
	case formatChunks:
		return chunkpatch.Apply(ctx, in, bases, sink)
	case formatRepair:
		return nil, chunkpatch.ApplyRepair(ctx, in, sink)
	}
	_ = in.UnreadByte()
	options := patch.ApplyOptions{TempDir: d.config.Dir, Memory: d.memory}
	if pieces, ok := r.(*pieceStream); ok {
		head, _ := in.Peek(in.Buffered())
		end, err := d.tries.begin(digest.Of(head))
		if err != nil {
			return nil, err
		}
		defer end()
		options.Await = pieces.await
		if pieces.loan != nil {
			options.Delegate = pieces.loan
		}
	}
	if cluster, ok := sink.(*rehearsal); ok {
		options.Decoded = cluster.decoded
	}
	return patch.Apply(ctx, in, bases, source, sink, options)
}
