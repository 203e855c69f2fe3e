package container

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/content/patch/lz"
	"lodestar/internal/content/patch/ordered"
	"lodestar/internal/content/patch/scratch"
)

const (
	squashfsMagic = "hsqs"
	superblock    = 96

	// The numbers of the compressors.
	squashfsZlib, squashfsXZ, squashfsZstd = 1, 4, 6

	// The size of a block of data, and of one of metadata, has this bit if the block is stored.
	storedData, storedMetadata = 1 << 24, 1 << 15

	maxMetadata = 32 << 20
)

// squashfs is an image that is being read. Its files' pieces are first found as places in the image.
type squashfs struct {
	Opener
	*image
	super record

	// metadata is the text of the tables of inodes, directories and fragments. inMetadata maps a block's place to its text's.
	metadata   record
	inMetadata map[int]int
	// blocks maps the place of each block of data to its size.
	blocks map[int]int
	// skips has, for the last piece of a file that shares a block, how far into that block it starts.
	skips map[*piece]int
}

func (o Opener) openSquashfs(data scratch.Blob) ([]Part, error) {
	s := &squashfs{Opener: o, image: newImage(data), inMetadata: map[int]int{}, blocks: map[int]int{}, skips: map[*piece]int{}}
	s.super = s.read(0, superblock)
	if s.super.uint16(28) != 4 || s.super.uint32(12) == 0 || s.super.uint64(64) >= s.size {
		return nil, cmp.Or[error](s.err, lz.Refusal("it is not a squashfs of version 4"))
	} else if !slices.Contains([]int{squashfsZlib, squashfsXZ, squashfsZstd}, s.super.uint16(20)) {
		return nil, lz.Refusal("its blocks are not compressed with gzip, xz or zstd")
	}
	tables, err := s.unpackTables()
	if err != nil {
		return nil, err
	}
	s.findFiles()
	if s.err != nil {
		return nil, s.err
	}
	stretches, inText, err := s.unpackData()
	if err != nil {
		return nil, err
	}
	parts, err := o.recodedParts(append(stretches, tables)...)
	if err != nil {
		return nil, err
	}
	for i := range s.files {
		f := &s.files[i]
		pieces := f.pieces
		f.pieces = nil
		for k, p := range pieces {
			f.add(piece{inText[p.at] + s.skips[&pieces[k]], p.offset, p.length})
		}
	}
	carved, err := o.carve(parts[TextPart].Data, s.files, 1)
	if err != nil {
		return nil, err
	}
	parts[TextPart].Name, parts[TextPart].Data = restName, carved[0].Data
	return append(parts, carved[1:]...), nil
}

// block takes down the one at a place.
func (s *squashfs) block(u *unpacker, at, size int, stored bool) (err error) {
	const zlibHeader = 2
	switch u.seek(int64(at)); {
	case stored:
		return u.stream(storedCodec, int64(size), 0, nil)
	case s.super.uint16(20) == squashfsXZ:
		return u.xzStream()
	case s.super.uint16(20) == squashfsZstd:
		return u.zstdFrame()
	}
	u.seek(int64(at + zlibHeader))
	return u.stream(deflateCodec, 0, 0, nil)
}

// unpackTables takes down all that follows the data. The tables' blocks run on up to the first index of them.
func (s *squashfs) unpackTables() (unpacked, error) {
	const header = 2
	start, exports := s.super.uint64(64), s.super.uint64(88)
	u := s.newUnpacker(s.data, int64(start), int64(s.size))
	firstIndex := min(s.super.uint64(48), s.super.uint64(80), exports)
	runs := [][2]int{{start, firstIndex}}
	if first := s.read(exports, 8).uint64(0); first >= firstIndex {
		runs = append(runs, [2]int{first, exports})
	}
	for _, run := range runs {
		for at := run[0]; at < min(run[1], s.size); {
			size := s.read(at, header).uint16(0)
			s.inMetadata[at] = u.text.Size()
			if err := cmp.Or(s.err, s.block(u, at+header, size&^storedMetadata, size&storedMetadata != 0)); err != nil {
				return unpacked{}, err
			} else if u.text.Size() > maxMetadata || len(s.inMetadata) > maxStreams {
				return unpacked{}, lz.Refusal("it holds too many files")
			}
			at += header + size&^storedMetadata
		}
	}
	tables, err := u.finish()
	if err != nil {
		return tables, err
	}
	s.metadata, err = readRange(tables.trace.Text, 0, tables.trace.Text.Size(), maxMetadata)
	return tables, err
}

// at returns the metadata from an offset in a block on.
func (s *squashfs) at(block, offset int) record {
	if start, ok := s.inMetadata[block]; ok {
		return s.metadata.from(start + offset)
	}
	return nil
}

func (s *squashfs) findFiles() {
	type entry struct {
		path          string
		block, offset int
	}
	const basicDirectory, basicFile, longDirectory, longFile = 1, 2, 8, 9
	seen, allowance := map[[2]int]bool{}, 2*len(s.metadata)
	for entries := []entry{{"", s.super.number(34, 4), s.super.uint16(32)}}; len(entries) > 0 && allowance > 0; entries = entries[1:] {
		e := entries[0]
		var listing record
		switch inode := s.at(s.super.uint64(64)+e.block, e.offset); inode.uint16(0) {
		case basicDirectory:
			listing = record(s.at(s.super.uint64(72)+inode.uint32(16), inode.uint16(26)).text(0, max(inode.uint16(24)-3, 0)))
		case longDirectory:
			listing = record(s.at(s.super.uint64(72)+inode.uint32(24), inode.uint16(34)).text(0, max(inode.uint32(20)-3, 0)))
		case basicFile:
			allowance -= s.addFile(file{name: e.path, size: inode.uint32(28)}, inode.uint32(16), inode.from(20), inode.from(32))
		case longFile:
			allowance -= s.addFile(file{name: e.path, size: inode.uint64(24)}, inode.uint64(16), inode.from(44), inode.from(56))
		}
		for allowance -= len(listing); len(listing) > 0; {
			count, block := listing.uint32(0)+1, listing.uint32(4)
			for listing = listing.from(12); count > 0 && len(listing) > 0; count-- {
				nameSize, inode := listing.uint16(6)+1, [2]int{block, listing.uint16(0)}
				if path := e.path + "/" + listing.text(8, min(nameSize, maxPath)); !seen[inode] && len(seen) < maxPieces {
					seen[inode], entries = true, append(entries, entry{path[max(len(path)-maxPath, 0):], block, inode[1]})
				}
				listing = listing.from(8 + nameSize)
			}
		}
	}
}

// addFile notes a file whose blocks start at a place. It returns how much of their sizes it read.
func (s *squashfs) addFile(f file, at int, fragment, sizes record) (read int) {
	const noFragment, perBlock, entrySize = 1<<32 - 1, 512, 16
	blockSize, index, offset := s.super.uint32(12), fragment.uint32(0), 0
	for ; offset < f.size && (index == noFragment || offset+blockSize <= f.size) && read < len(sizes); offset, read = offset+blockSize, read+4 {
		if size := sizes.uint32(read); size > 0 && len(s.blocks) < maxStreams {
			f.pieces, s.blocks[at] = append(f.pieces, piece{at, offset, blockSize}), size
			at += size &^ storedData
		}
	}
	if index != noFragment {
		entry := s.at(s.read(s.super.uint64(80)+index/perBlock*8, 8).uint64(0), index%perBlock*entrySize)
		f.pieces, s.blocks[entry.uint64(0)] = append(f.pieces, piece{entry.uint64(0), offset, blockSize}), entry.uint32(8)
		s.skips[&f.pieces[len(f.pieces)-1]] = fragment.uint32(4)
	}
	s.keep(f)
	return read
}

// unpackData takes down the blocks of data in stretches, several at once. It maps each block's place to its text's.
func (s *squashfs) unpackData() (stretches []unpacked, inText map[int]int, err error) {
	const stretchSize = 512 << 10
	type result struct {
		unpacked
		places, texts []int
	}
	inText = map[int]int{}
	size, end := 0, s.super.uint64(64)
	queue := ordered.New(width(), func(r result) error {
		for i, place := range r.places {
			inText[place] = size + r.texts[i]
		}
		stretches, size = append(stretches, r.unpacked), size+int(r.trace.Text.Size())
		if int64(size) > s.Limit {
			return lz.ErrExpansion
		}
		return nil
	})
	places := slices.DeleteFunc(slices.Sorted(maps.Keys(s.blocks)), func(at int) bool { return at >= end })
	for start := 0; start < end && err == nil; {
		n, _ := slices.BinarySearch(places, start+stretchSize)
		from, to, r := start, end, result{places: places[:n]}
		places = places[n:]
		if len(places) > 0 {
			to = places[0]
		}
		start, err = to, queue.Go(func() (_ result, err error) {
			u := s.newUnpacker(s.data, int64(from), int64(to))
			for _, at := range r.places {
				r.texts = append(r.texts, u.text.Size())
				if err := s.block(u, at, s.blocks[at]&^storedData, s.blocks[at]&storedData != 0); err != nil {
					return r, err
				}
			}
			r.unpacked, err = u.finish()
			return r, err
		})
	}
	return stretches, inText, queue.Wait()
}
