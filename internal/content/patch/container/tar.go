package container

import (
	"bufio"
	"bytes"
	"crypto/subtle"
	"fmt"
	"io"
	"strconv"

	"lodestar/internal/content/patch/scratch"
)

// A tar's parts are its skeleton, each regular file, and the tail from where
// it stops making sense, normally its closing zeros. The skeleton has every
// header, and the contents of entries such as long names.

const (
	tarBlock   = 512
	maxMembers = 1 << 19
)

type tarHeader [tarBlock]byte

func (h *tarHeader) sizeField() []byte { return h[124:136] }

func (h *tarHeader) sumField() []byte { return h[148:156] }

func (h *tarHeader) isRegular() bool { return h[156] == '0' || h[156] == 0 }

func (h *tarHeader) size() (int64, bool) {
	n, err := strconv.ParseUint(string(bytes.Trim(h.sizeField(), " \x00")), 8, 40)
	return int64(n), err == nil
}

func (h *tarHeader) name() string {
	name, _, _ := bytes.Cut(h[:100], []byte{0})
	prefix, _, _ := bytes.Cut(h[345:500], []byte{0})
	if len(prefix) > 0 && h[262] == 0 {
		return string(prefix) + "/" + string(name)
	}
	return string(name)
}

// toggleSum XORs the checksum with what it should be.
func (h *tarHeader) toggleSum() {
	sum := 8 * int(' ')
	for i, b := range h {
		if i < 148 || i >= 156 {
			sum += int(b)
		}
	}
	subtle.XORBytes(h.sumField(), h.sumField(), fmt.Appendf(nil, "%06o\x00 ", sum))
}

func (h *tarHeader) toggleSize(size int64) {
	subtle.XORBytes(h.sizeField(), h.sizeField(), fmt.Appendf(nil, "%012o\x00", size)[1:])
}

func tarPadding(size int64) int64 { return -size & (tarBlock - 1) }

var zeroBlock [tarBlock]byte

func (o Opener) openTar(data scratch.Blob) ([]Part, error) {
	skeleton := o.Store.NewWriter()
	parts := []Part{{Name: ":skeleton"}}
	at, longName := int64(0), ""
	for at+tarBlock <= data.Size() && len(parts) < maxMembers {
		if len(parts) == leastAsked/perTarMember {
			if err := o.Room.ask(perTarMember * maxMembers); err != nil {
				return nil, err
			}
		}
		block, err := readRange(data, at, at+tarBlock, tarBlock)
		if err != nil {
			return nil, err
		}
		h := (*tarHeader)(block)
		size, ok := h.size()
		start := at + tarBlock
		end := start + size + tarPadding(size)
		if !ok || end > data.Size() || !h.isRegular() && size > maxField {
			break
		}
		h.toggleSum()
		if !h.isRegular() {
			contents, err := readRange(data, start, end, end-start)
			if err != nil {
				return nil, err
			}
			block, longName = append(block, contents...), extendedName(h[156], contents[:size])
		} else {
			if padding, err := readRange(data, start+size, end, tarBlock); err != nil {
				return nil, err
			} else if !bytes.Equal(padding, zeroBlock[:len(padding)]) {
				break
			}
			if longName == "" {
				longName = h.name()
			}
			parts, longName = append(parts, Part{Name: longName, Data: slice(data, start, start+size)}), ""
			h.toggleSize(size)
		}
		if _, err := skeleton.Write(block); err != nil {
			return nil, err
		}
		at = end
	}
	if at == 0 {
		return nil, ErrUnsuitable
	}
	var err error
	parts[0].Data, err = skeleton.Blob()
	return append(parts, Part{Name: ":tail", Data: slice(data, at, data.Size())}), err
}

// extendedName finds the next file's name in a GNU or PAX header's contents.
func extendedName(kind byte, contents []byte) string {
	const maxName = 4096
	contents, end := contents[:min(len(contents), maxName)], byte(0)
	if kind == 'x' {
		_, contents, _ = bytes.Cut(contents, []byte(" path="))
		end = '\n'
	} else if kind != 'L' {
		return ""
	}
	name, _, _ := bytes.Cut(contents, []byte{end})
	return string(name)
}

func closeTar(w io.Writer, skeleton *bufio.Reader, members []scratch.Blob) error {
	for {
		var h tarHeader
		if _, err := io.ReadFull(skeleton, h[:]); err == io.EOF {
			return scratch.Copy(w, members[0])
		} else if err != nil {
			return err
		}
		if h.isRegular() {
			if len(members) < 2 {
				return ErrUnsuitable
			}
			h.toggleSize(members[0].Size())
		}
		h.toggleSum()
		size, _ := h.size()
		_, err := w.Write(h[:])
		switch {
		case err != nil:
		case !h.isRegular():
			_, err = io.CopyN(w, skeleton, size+tarPadding(size))
		default:
			if err = scratch.Copy(w, members[0]); err == nil {
				_, err = w.Write(zeroBlock[:tarPadding(size)])
			}
			members = members[1:]
		}
		if err != nil {
			return err
		}
	}
}
