package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/opencontainers/go-digest"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/gunzip"
	"lodestar/internal/content/release"
)

// layerType goes by a layer's first bytes, as docker does.
func layerType(layer io.ReaderAt) string {
	head := make([]byte, 4)
	_, _ = layer.ReadAt(head, 0) // a failure comes again when the layer is read
	switch {
	case bytes.HasPrefix(head, []byte{0x1f, 0x8b}):
		return oci.MediaTypeImageLayerGzip
	case release.IsZstd(head):
		return oci.MediaTypeImageLayerZstd
	}
	return oci.MediaTypeImageLayer
}

// IsCompressed reports whether a file is compressed as a layer can be.
func IsCompressed(head io.ReaderAt) bool { return layerType(head) != oci.MediaTypeImageLayer }

// describeLayer describes a docker archive's layer, whose tar has the digest content.
func describeLayer(file filetree.File, content digest.Digest) (oci.Descriptor, error) {
	reader, err := file.Open()
	if err != nil {
		return oci.Descriptor{}, err
	}
	defer reader.Close()
	layer := oci.Descriptor{MediaType: layerType(reader), Digest: content, Size: file.Size}
	if layer.MediaType != oci.MediaTypeImageLayer {
		layer.Digest, err = digest.FromReader(reader)
	}
	return layer, err
}

// Verify fails as Unpack would on a damaged layer, or past the limits. It reads those that memory lacks.
func (i *Image) Verify(memory Memory) error {
	failures, layers := make([]error, len(i.Layers)), make([]Facts, len(i.Layers))
	var total tally
	var group errgroup.Group
	group.SetLimit(layersAtOnce())
	for n := range i.Layers {
		group.Go(func() error {
			layers[n], failures[n] = i.facts(n, memory, &total)
			return nil
		})
	}
	_ = group.Wait() // the lowest layer's failure is told, whichever came first
	i.FileCapabilities = merged(layers, func(f Facts) map[string][]int { return f.Capabilities })
	i.Pointers = merged(layers, func(f Facts) map[string]string { return f.Pointers })
	for _, layer := range layers {
		if layer.Accounts != nil {
			i.Accounts = *layer.Accounts
		}
	}
	return cmp.Or(failures...)
}

// layersAtOnce bounds memory: a zstd layer's window may take 128 MiB.
func layersAtOnce() int { return min(4, runtime.GOMAXPROCS(0)) }

func eachIn(stream io.Reader, visit func(*tar.Header, io.Reader) error) error {
	for layer := tar.NewReader(stream); ; {
		header, err := layer.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(header, layer); err != nil {
			return fmt.Errorf("%q: %w", header.Name, err)
		}
	}
}

func inLayer(n int, err error) error {
	if err != nil {
		return fmt.Errorf("layer %d of the image: %w", n+1, err)
	}
	return nil
}

// readLayer gives use a layer's tar, and then checks both that and its blob. Each hash, the
// decompressor and use have a core of their own, so the slowest of them sets the time.
func (i *Image) readLayer(n int, decompress decompressor, use func(io.Reader) error) (err error) {
	defer func() {
		// The bytes are anyone's, and on this goroutine no caller could keep a decoder's fault from ending the process.
		if fault := recover(); fault != nil {
			err = fmt.Errorf("it cannot be read: %v", fault)
		}
		err = inLayer(n, err)
	}()
	blob, content := i.Layers[n].Digest, i.Config.RootFS.DiffIDs[n]
	reader, err := i.Blobs[blob].Stream()
	if err != nil {
		return err
	}
	defer reader.Close()
	outer := blob.Verifier()
	packed := readAhead(io.TeeReader(reader, outer))
	defer packed.Close()
	stream, inner := packed, outer
	if head := bytes.NewReader(packed.peek()); blob != content || IsCompressed(head) {
		decoder, err := decompress(head, packed)
		if err != nil {
			return err
		}
		defer decoder.Close()
		inflated := readAhead(io.LimitReader(decoder, MaxSize))
		defer inflated.Close()
		inner = content.Verifier()
		stream = readAhead(io.TeeReader(inflated, inner))
		defer stream.Close()
	}
	if err := use(stream); err != nil {
		return err
	}
	// A hash may be looked at only once its goroutine has come to the end.
	if _, err := io.Copy(io.Discard, io.MultiReader(stream, packed)); err != nil {
		return err
	}
	if !outer.Verified() || !inner.Verified() {
		return errMismatch
	}
	return nil
}

type decompressor func(head io.ReaderAt, stream io.Reader) (io.ReadCloser, error)

// decompressOnAllCores takes more memory than a machine may have to spare.
func decompressOnAllCores(head io.ReaderAt, stream io.Reader) (io.ReadCloser, error) {
	if layerType(head) == oci.MediaTypeImageLayerGzip {
		return gunzip.NewReader(stream), nil
	}
	return Decompress(head, stream)
}

// Decompress opens a stream that may be compressed as a layer can be. head has its first bytes.
func Decompress(head io.ReaderAt, stream io.Reader) (io.ReadCloser, error) {
	stream = bufio.NewReaderSize(stream, 256<<10)
	switch layerType(head) {
	case oci.MediaTypeImageLayerGzip:
		return gzip.NewReader(stream)
	case oci.MediaTypeImageLayerZstd:
		decoder, err := zstd.NewReader(stream, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(128<<20))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return io.NopCloser(stream), nil
}
