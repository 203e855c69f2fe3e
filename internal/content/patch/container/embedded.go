package container

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"lodestar/internal/content/patch/deflate"
	"lodestar/internal/content/patch/elf64"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
)

// Programs carry compressed strings and assets among their constants. The host
// is the program with zeros in their place, so that its addresses still hold.
// Then come the places, each a gap after the last, and the bare deflate streams.

// HostName is the name of an Embedded container's first part.
const HostName = ":host"

const (
	mostEmbedded = 1 << 12
	// Shorter streams cost more to list than they save. Go programs hold hundreds of short gzip files.
	leastZlib, leastGzip = 512, 8 << 10
)

// Embeds reports whether an ELF file's data holds a zlib or gzip stream that is worth opening.
func Embeds(v version.Number, name string, data scratch.Blob) (bool, error) {
	if v < version.Second || name == HostName {
		return false, nil
	}
	places, err := findEmbedded(v, data, 1)
	return len(places) > 0, err
}

type place struct{ from, to int64 }

// findEmbedded returns up to most streams, in order.
func findEmbedded(v version.Number, data scratch.Blob, most int) (places []place, err error) {
	f := elf64.Parse(v, data, data.Size())
	s := streamSearch{data: data, allowance: 16*data.Size() + 1<<20}
	for i := 0; f != nil && i < len(f.Sections); i++ {
		section := &f.Sections[i]
		if section.Type != elf.SHT_PROGBITS || section.Flags&(elf.SHF_ALLOC|elf.SHF_EXECINSTR) != elf.SHF_ALLOC || section.Name == ".gopclntab" {
			continue
		}
		for s.at = max(s.at, section.Offset); len(places) < most; {
			found, err := s.next(section.Offset + section.Size)
			if err != nil {
				return nil, err
			} else if found.to == 0 {
				break
			}
			places = append(places, found)
		}
	}
	return places, nil
}

type streamSearch struct {
	data scratch.Blob
	at   int64
	// allowance is how much more may be inflated, which bounds the time on any file.
	allowance int64
}

func (s *streamSearch) Write(p []byte) (int, error) {
	s.allowance -= int64(len(p))
	return len(p), nil
}

// next returns the next stream before end, or a zero place.
func (s *streamSearch) next(end int64) (place, error) {
	const step, overlap = 256 << 10, 512
	for ; s.at < end && s.allowance > 0; s.at = min(s.at+step, end) {
		block, err := readRange(s.data, s.at, min(s.at+step+overlap, end), step+overlap)
		if err != nil {
			return place{}, err
		}
		for i := 0; i < min(len(block), step) && s.allowance > 0; i++ {
			if block[i] != 'x' && block[i] != gzipMagic[0] {
				continue
			}
			header, least := streamHeader(block[i:])
			if header == 0 {
				continue
			}
			const trial = 64 << 10
			from := s.at + int64(i+header)
			s.allowance -= trial
			n, err := deflate.Unpack(s, nil, slice(s.data, from, end), s.allowance)
			if err == nil && n >= least {
				s.at = from + n
				return place{from, from + n}, nil
			} else if err == nil {
				s.allowance += trial
			} else if !errors.Is(classify(err), ErrUnsuitable) {
				return place{}, err
			}
		}
	}
	return place{}, nil
}

// streamHeader returns the length of the zlib or gzip header that starts data, if a likely block follows, or else 0.
func streamHeader(data []byte) (length int, least int64) {
	const blockHeader = 12
	switch {
	case len(data) < 2+blockHeader:
		return 0, 0
	case data[0] == 'x' && binary.BigEndian.Uint16(data)%31 == 0 && data[1]&0x20 == 0:
		length, least = 2, leastZlib
	case bytes.HasPrefix(data, gzipMagic):
		header, _ := gzipHeader(bytes.NewReader(data), 0) // memory cannot fail
		length, least = len(header), leastGzip
	}
	if length == 0 || len(data) < length+blockHeader || data[length]>>1&3 != 2 {
		return 0, 0
	}
	// The lengths of a dynamic block's first code must fill its space exactly.
	space, lengths := 0, le.Uint64(data[length+2:])>>1
	for range 4 + le.Uint32(data[length:])>>13&15 {
		space, lengths = space+128>>(lengths&7)&127, lengths>>3
	}
	if space != 128 {
		return 0, 0
	}
	return length, least
}

func (o Opener) openEmbedded(data scratch.Blob) ([]Part, error) {
	places, err := findEmbedded(o.Version, data, mostEmbedded)
	if len(places) == 0 {
		return nil, errors.Join(ErrUnsuitable, err)
	}
	var host []scratch.Blob
	var gaps []byte
	parts, at := make([]Part, 2), int64(0)
	for i, p := range places {
		host, gaps = append(host, slice(data, at, p.from), zeros(p.to-p.from)), binary.AppendUvarint(gaps, uint64(p.from-at))
		parts, at = append(parts, Part{Name: fmt.Sprint(":stream ", i+1), Data: slice(data, p.from, p.to), Deflated: true}), p.to
	}
	parts[0] = Part{Name: HostName, Data: scratch.Join(append(host, slice(data, at, data.Size()))...)}
	parts[1] = Part{Name: ":places", Data: bytes.NewReader(gaps)}
	return parts, nil
}

func closeEmbedded(w io.Writer, parts []scratch.Blob) error {
	host, gaps := parts[0], buffered(parts[1])
	var pieces []scratch.Blob
	at := int64(0)
	for _, stream := range parts[2:] {
		gap, err := readNumber(gaps, host.Size())
		if err != nil || at+gap+stream.Size() > host.Size() {
			return errors.Join(ErrUnsuitable, err)
		}
		pieces, at = append(pieces, slice(host, at, at+gap), stream), at+gap+stream.Size()
	}
	return scratch.Copy(w, scratch.Join(append(pieces, slice(host, at, host.Size()))...))
}
