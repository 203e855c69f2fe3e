package container

import "fmt"

const (
	sectorSize                        = 512
	mbrEntries, mbrEntrySize, mbrSize = 446, 16, 4
	gptMagic                          = "EFI PART"
)

// isPartitioned tells a master boot record, which a disk with a GUID partition table has too.
func isPartitioned(head record) bool {
	used := false
	for i := range mbrSize {
		entry := head.from(mbrEntries + i*mbrEntrySize)
		if entry.byte(0)&0x7f != 0 {
			return false
		}
		used = used || entry.byte(4) != 0 && entry.uint32(8) > 0 && entry.uint32(12) > 0
	}
	return used && head.has(sectorSize-2, "\x55\xaa")
}

func (m *image) partitions() {
	const largeSector, mostEntries, entryUsed = 4096, 256, 48
	add := func(i, at, size int) { m.keep(wholeFile(fmt.Sprint("partition ", i+1), at, min(size, m.size-at))) }
	for _, sector := range []int{sectorSize, largeSector} {
		if header := m.read(sector, sectorSize); header.has(0, gptMagic) {
			for i := range min(header.uint32(80), mostEntries) {
				if entry := m.read(header.uint64(72)*sector+i*header.uint32(84), entryUsed); entry.uint64(32) > 0 {
					add(i, entry.uint64(32)*sector, (entry.uint64(40)+1-entry.uint64(32))*sector)
				}
			}
			return
		}
	}
	// An extended partition starts with a table of its own, and is carved in its turn.
	table := m.read(mbrEntries, mbrSize*mbrEntrySize)
	for i := range mbrSize {
		if entry := table.from(i * mbrEntrySize); entry.byte(4) != 0 && entry.uint32(8) > 0 {
			add(i, entry.uint32(8)*sectorSize, entry.uint32(12)*sectorSize)
		}
	}
}

const extSuperblock = 1024

// isExt tells ext2, ext3 and ext4.
func isExt(head record) bool {
	super := head.from(extSuperblock)
	return super.has(56, "\x53\xef") && super.uint32(24) <= 6 && super.uint32(40) > 0 && super.uint32(76) <= 1
}

// ext is a file system that is being read.
type ext struct {
	*image
	block, inodeSize, inodesPerGroup int
	groupsAt, groupSize              int
}

// maxPath bounds a name that is only used to pair files.
const maxPath = 1024

func (m *image) extFiles() {
	const has64Bits, root, leastInode = 0x80, 2, 128
	super := m.read(extSuperblock, 1024)
	e := ext{image: m, block: 1024 << super.uint32(24), inodeSize: max(super.uint16(88), leastInode), inodesPerGroup: super.uint32(40), groupSize: 32}
	if super == nil {
		return
	} else if super.uint32(96)&has64Bits != 0 {
		e.groupSize = super.uint16(254)
	}
	m.alignment, e.groupsAt = e.block, (extSuperblock/e.block+1)*e.block
	seen := map[int]bool{root: true}
	_, top := e.inode(root, "")
	for directories := []file{top}; len(directories) > 0; directories = directories[1:] {
		e.eachEntry(directories[0], func(number int, name string) {
			if seen[number] || len(seen) > maxPieces {
				return
			}
			seen[number] = true
			const regular, directory = 8, 4
			switch kind, f := e.inode(number, name); kind {
			case regular:
				m.keep(f)
			case directory:
				f.name += "/"
				directories = append(directories, f)
			}
		})
	}
}

func (e ext) eachEntry(directory file, visit func(inode int, path string)) {
	const nameAt = 8
	for _, p := range directory.pieces {
		for at := p.at; at < p.at+p.length; at += e.block {
			entries := e.read(at, e.block)
			if entries == nil {
				return
			}
			for ; entries.uint16(4) >= nameAt; entries = entries.from(entries.uint16(4)) {
				if path := directory.name + entries.text(nameAt, entries.byte(6)); entries.uint32(0) > 0 {
					visit(entries.uint32(0), path[max(len(path)-maxPath, 0):])
				}
			}
		}
	}
}

// inode returns a file's kind, and where it lies.
func (e ext) inode(number int, name string) (kind int, f file) {
	const hasExtents, isInline, used, direct = 0x80000, 0x10000000, 112, 12
	group := e.read(e.groupsAt+(number-1)/e.inodesPerGroup*e.groupSize, min(e.groupSize, 64))
	inode := e.read((group.uint32(8)|group.byte(40)<<32)*e.block+(number-1)%e.inodesPerGroup*e.inodeSize, used)
	kind, f = inode.uint16(0)>>12, file{name: name, size: inode.uint32(4) | inode.uint16(108)<<32}
	switch blocks, flags := record(inode.text(40, 60)), inode.uint32(32); {
	case flags&isInline != 0, kind != 4 && kind != 8:
	case flags&hasExtents != 0:
		e.extents(&f, blocks, 6)
	default:
		for i, offset := 0, 0; i < direct+3; i++ {
			offset += e.blocks(&f, blocks.uint32(4*i), offset, max(i+1-direct, 0))
		}
	}
	return kind, f
}

// extents follows a node of an extent tree, which is lower than some height.
func (e ext) extents(f *file, node record, above int) {
	const entrySize, mostWritten = 12, 32768
	height := node.uint16(6)
	for i := 0; node.has(0, "\x0a\xf3") && height < above && i < min(node.uint16(2), len(node)/entrySize); i++ {
		if entry := node.from((i + 1) * entrySize); height > 0 {
			e.extents(f, e.read((entry.uint32(4)|entry.byte(8)<<32)*e.block, e.block), height)
		} else if entry.uint16(4) <= mostWritten && len(f.pieces) < maxPieces {
			f.add(piece{(entry.uint32(8) | entry.byte(6)<<32) * e.block, entry.uint32(0) * e.block, entry.uint16(4) * e.block})
		}
	}
}

// blocks follows a block of data, or one of pointers at some height. It returns how much of the file that stands for.
func (e ext) blocks(f *file, number, offset, height int) (span int) {
	span = e.block
	for range height {
		span *= e.block / 4
	}
	switch {
	case number == 0, offset >= f.size, len(f.pieces) >= maxPieces:
	case height == 0:
		f.add(piece{number * e.block, offset, e.block})
	default:
		for pointers := e.read(number*e.block, e.block); len(pointers) > 0; pointers = pointers.from(4) {
			offset += e.blocks(f, pointers.uint32(0), offset, height-1)
		}
	}
	return span
}
