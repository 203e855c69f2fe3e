package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/opencontainers/go-digest"
	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/filetree"
)

// layerType goes by a layer's first bytes, as docker does.
func layerType(layer io.ReaderAt) string {
	head := make([]byte, 4)
	_, _ = layer.ReadAt(head, 0) // a failure comes again when the layer is read
	switch {
	case bytes.HasPrefix(head, []byte{0x1f, 0x8b}):
		return oci.MediaTypeImageLayerGzip
	case bytes.Equal(head, []byte{0x28, 0xb5, 0x2f, 0xfd}):
		return oci.MediaTypeImageLayerZstd
	}
	return oci.MediaTypeImageLayer
}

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

// Verify reads every layer, and fails as Unpack would on a damaged one.
func (i *Image) Verify() error {
	return i.eachLayer(func(layer *tar.Reader) error {
		return eachEntry(layer, func(*tar.Header) error { return nil })
	})
}

func eachEntry(layer *tar.Reader, visit func(*tar.Header) error) error {
	for {
		header, err := layer.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(header); err != nil {
			return fmt.Errorf("%q: %w", header.Name, err)
		}
	}
}

func (i *Image) eachLayer(use func(*tar.Reader) error) error {
	for n, layer := range i.Layers {
		if err := readLayer(i.Blobs[layer.Digest], layer.Digest, i.Config.RootFS.DiffIDs[n], use); err != nil {
			return fmt.Errorf("layer %d of the image: %w", n+1, err)
		}
	}
	return nil
}

// readLayer checks both a layer's blob and its tar, once use has read it.
func readLayer(file filetree.File, blob, content digest.Digest, use func(*tar.Reader) error) error {
	reader, err := file.Open()
	if err != nil {
		return err
	}
	defer reader.Close()
	outer, inner := blob.Verifier(), content.Verifier()
	var stream io.Reader = bufio.NewReaderSize(io.TeeReader(reader, outer), 256<<10)
	switch layerType(reader) {
	case oci.MediaTypeImageLayerGzip:
		if stream, err = gzip.NewReader(stream); err != nil {
			return err
		}
	case oci.MediaTypeImageLayerZstd:
		decoder, err := zstd.NewReader(stream, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(128<<20))
		if err != nil {
			return err
		}
		defer decoder.Close()
		stream = decoder
	}
	stream = io.TeeReader(io.LimitReader(stream, MaxSize), inner)
	if err := use(tar.NewReader(stream)); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, stream); err != nil {
		return err
	}
	if !outer.Verified() || !inner.Verified() {
		return errMismatch
	}
	return nil
}
