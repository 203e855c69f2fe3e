package container

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"slices"

	"lodestar/internal/content/patch/scratch"
)

// A Carved container is one whose files lie in it as they are, whole or in pieces.
// Its parts are the rest, a skeleton and the files. Putting it together takes no
// knowledge of its format, so one that was misread still comes back as it was.
//
// The skeleton has the alignment, and for each piece in turn:
//
//	the bytes of the rest before it, times 16, plus its flags
//	how many files ago its file began     if not isNew
//	where in its file it starts           if not follows
//	its length                            if not endsFile
const (
	isNew = 1 << iota
	follows
	endsFile
	padded // zeros follow, up to the alignment
)

const (
	restName     = ":rest"
	maxFiles     = 1 << 16
	maxPieces    = 1 << 19
	maxAlignment = 64 << 10
)

// A piece of a file lies at some place in an image.
type piece struct{ at, offset, length int }

type file struct {
	name   string
	size   int
	pieces []piece // by rising offset
}

// add joins a piece to the last if it can, and leaves out what is past the file's end.
func (f *file) add(p piece) {
	last := &piece{}
	if len(f.pieces) > 0 {
		last = &f.pieces[len(f.pieces)-1]
	}
	switch p.length = min(p.length, f.size-p.offset); {
	case p.length <= 0, p.offset < last.offset+last.length:
	case last.length > 0 && p.offset == last.offset+last.length && p.at == last.at+last.length:
		last.length += p.length
	default:
		f.pieces = append(f.pieces, p)
	}
}

func wholeFile(name string, at, size int) file { return file{name, size, []piece{{at, 0, size}}} }

// contents fills the file's holes with zeros, which keeps a program's offsets true. If they are vast it closes them.
func (f *file) contents(data scratch.Blob) scratch.Blob {
	held := 0
	for _, p := range f.pieces {
		held += p.length
	}
	sparse := f.size > 8*held+maxAlignment
	var blobs []scratch.Blob
	at := 0
	for i := range f.pieces {
		p := &f.pieces[i]
		if sparse {
			p.offset = at
		} else if p.offset > at {
			blobs = append(blobs, zeros(p.offset-at))
		}
		blobs, at = append(blobs, slice(data, int64(p.at), int64(p.at+p.length))), p.offset+p.length
	}
	if sparse {
		f.size = at
	} else if f.size > at {
		blobs = append(blobs, zeros(f.size-at))
	}
	return scratch.Join(blobs...)
}

// zeros is a blob of that many.
type zeros int64

func (z zeros) Size() int64 { return int64(z) }

func (z zeros) ReadAt(p []byte, at int64) (int, error) {
	n := int(min(max(int64(z)-at, 0), int64(len(p))))
	clear(p[:n])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

type ownedPiece struct {
	*piece
	file *file
}

// disjoint lists, by place, the pieces of the files that lie within an image and overlap no other. Of too many it keeps the largest.
func disjoint(files []file, size int) (pieces []ownedPiece) {
	slices.SortStableFunc(files, func(a, b file) int { return cmp.Compare(b.size, a.size) })
	for i := range files[:min(len(files), maxFiles)] {
		for k := 0; k < len(files[i].pieces) && len(pieces)+len(files[i].pieces)-k <= maxPieces; k++ {
			pieces = append(pieces, ownedPiece{&files[i].pieces[k], &files[i]})
		}
	}
	slices.SortStableFunc(pieces, func(a, b ownedPiece) int { return cmp.Compare(a.at, b.at) })
	dropped, end := map[*file]bool{}, 0
	for _, p := range pieces {
		if p.at < end || p.length <= 0 || p.length > size-p.at {
			dropped[p.file] = true
		} else if !dropped[p.file] {
			end = p.at + p.length
		}
	}
	return slices.DeleteFunc(pieces, func(p ownedPiece) bool { return dropped[p.file] })
}

// carve returns the parts of an image that holds some files.
func (o Opener) carve(data scratch.Blob, files []file, alignment int) ([]Part, error) {
	size := int(data.Size())
	parts, skeleton := []Part{{Name: restName}, {Name: ":skeleton"}}, binary.AppendUvarint(nil, uint64(alignment))
	type progress struct{ index, next int }
	begun := map[*file]*progress{}
	var rest []scratch.Blob
	at, pieces := 0, disjoint(files, size)
	for i, p := range pieces {
		flags, own, fields := 0, begun[p.file], []byte(nil)
		if own == nil {
			flags, own = isNew, &progress{index: len(parts)}
			begun[p.file], parts = own, append(parts, Part{Name: p.file.name, Data: p.file.contents(data)})
		} else {
			fields = binary.AppendUvarint(fields, uint64(len(parts)-1-own.index))
		}
		if p.offset == own.next {
			flags |= follows
		} else {
			fields = binary.AppendUvarint(fields, uint64(p.offset))
		}
		own.next = p.offset + p.length
		if own.next == p.file.size {
			flags |= endsFile
		} else {
			fields = binary.AppendUvarint(fields, uint64(p.length))
		}
		gap, end, next := p.at-at, p.at+p.length, size
		if gap > 0 {
			rest = append(rest, slice(data, int64(at), int64(p.at)))
		}
		if i+1 < len(pieces) {
			next = pieces[i+1].at
		}
		at = end
		if end+(-end&(alignment-1)) <= next {
			padding, err := readRange(data, int64(end), int64(end+(-end&(alignment-1))), maxAlignment)
			if err != nil {
				return nil, err
			} else if bytes.Count(padding, []byte{0}) == len(padding) {
				flags, at = flags|padded, end+len(padding)
			}
		}
		skeleton = append(binary.AppendUvarint(skeleton, uint64(gap<<4|flags)), fields...)
	}
	var err error
	parts[0].Data = scratch.Join(append(rest, slice(data, int64(at), int64(size)))...)
	parts[1].Data, err = o.Store.Keep(skeleton)
	return parts, err
}

// uncarve returns the image that carve took apart.
func uncarve(skeleton, rest scratch.Blob, files []scratch.Blob) (scratch.Blob, error) {
	r := buffered(skeleton)
	alignment, err := readNumber(r, maxAlignment)
	number := func(most int64) (n int64) {
		if err == nil {
			n, err = readNumber(r, most)
		}
		return n
	}
	var blobs []scratch.Blob
	var next []int64 // in each file that has begun
	var at, size int64
	add := func(b scratch.Blob) {
		size += b.Size()
		if b.Size() > 0 {
			blobs = append(blobs, b)
		}
	}
	for count := 0; err == nil; count++ {
		if _, err := r.Peek(1); err == io.EOF {
			return scratch.Join(append(blobs, slice(rest, at, rest.Size()))...), nil
		}
		flags := number((rest.Size()-at)<<4 | 15)
		add(slice(rest, at, at+flags>>4))
		at += flags >> 4
		index := len(next) - 1
		if flags&isNew != 0 {
			index, next = index+1, append(next, 0)
		} else {
			index -= int(number(maxFiles))
		}
		if index < 0 || index >= len(files) || count == maxPieces || alignment == 0 {
			return nil, ErrUnsuitable
		}
		from, to := next[index], files[index].Size()
		if flags&follows == 0 {
			from = number(to)
		}
		if flags&endsFile == 0 {
			to = from + number(to-from)
		}
		next[index] = to
		add(slice(files[index], from, to))
		if flags&padded != 0 {
			add(zeros(-size & (alignment - 1)))
		}
	}
	return nil, err
}

// carvers has a function for each kind of Carved container that tells it by its start, and one that finds its files.
var carvers = []struct {
	is   func(head record) bool
	find func(*image)
}{
	{isDeb, (*image).debMembers},
	{isRPM, (*image).rpmPayload},
	{isCpio, (*image).cpioMembers},
	{isKernel, (*image).kernelPayload},
	{isAppImage, (*image).appImagePayload},
	{isExt, (*image).extFiles},
	{isPartitioned, (*image).partitions},
}

func carverOf(head record) func(*image) {
	for _, c := range carvers {
		if c.is(head) {
			return c.find
		}
	}
	return nil
}

func (o Opener) openCarved(data scratch.Blob) ([]Part, error) {
	m := newImage(data)
	if find := carverOf(m.read(0, min(m.size, SniffSize))); find != nil {
		find(m)
	}
	if m.err != nil || len(m.files) == 0 {
		return nil, cmp.Or(m.err, ErrUnsuitable)
	}
	return o.carve(data, m.files, m.alignment)
}

func closeCarved(w io.Writer, parts []scratch.Blob) error {
	whole, err := uncarve(parts[1], parts[0], parts[2:])
	if err != nil {
		return err
	}
	return scratch.Copy(w, whole)
}
