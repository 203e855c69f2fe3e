package container

import (
	"encoding/binary"
	"strconv"
	"strings"

	"lodestar/internal/content/patch/elf64"
)

const arMagic = "!<arch>\n"

func isDeb(head record) bool { return head.has(0, arMagic+"debian-binary") }

func (m *image) debMembers() {
	const headerSize = 60
	for at := len(arMagic); ; {
		header := m.read(at, headerSize)
		size, err := strconv.ParseUint(strings.TrimSpace(header.text(48, 10)), 10, 40)
		if err != nil {
			return
		}
		m.keep(wholeFile(strings.TrimRight(header.text(0, 16), " /"), at+headerSize, int(size)))
		at += headerSize + int(size+size&1)
	}
}

func isRPM(head record) bool { return head.has(0, "\xed\xab\xee\xdb") }

// rpmPayload finds what follows the lead, the signature and the header.
func (m *image) rpmPayload() {
	const leadSize, introSize, entrySize = 96, 16, 16
	at := leadSize
	for range 2 {
		at += -at & 7
		intro := m.read(at, introSize)
		if !intro.has(0, "\x8e\xad\xe8") {
			return
		}
		at += introSize + entrySize*int(binary.BigEndian.Uint32(intro[8:])) + int(binary.BigEndian.Uint32(intro[12:]))
	}
	m.keep(wholeFile("payload", at, m.size-at))
}

func isCpio(head record) bool { return head.has(0, "070701") || head.has(0, "070702") }

// cpioMembers also finds what follows the archive: an initramfs often has a compressed one there.
func (m *image) cpioMembers() {
	const headerSize, sizeAt, nameSizeAt, mostName, mostPadding = 110, 54, 94, 4096, 4096
	m.alignment = 4
	for at := 0; ; {
		header := m.read(at, headerSize)
		size, err1 := strconv.ParseUint(header.text(sizeAt, 8), 16, 32)
		nameSize, err2 := strconv.ParseUint(header.text(nameSizeAt, 8), 16, 32)
		if !isCpio(header) || err1 != nil || err2 != nil || nameSize > mostName {
			following := string(m.read(at, min(m.size-at, mostPadding)))
			at += len(following) - len(strings.TrimLeft(following, "\x00"))
			if following != "" {
				m.keep(wholeFile(":tail", at, m.size-at))
			}
			return
		}
		name := strings.TrimRight(string(m.read(at+headerSize, int(nameSize))), "\x00")
		at = (at + headerSize + int(nameSize) + 3) &^ 3
		m.keep(wholeFile(name, at, int(size)))
		at = (at + int(size) + 3) &^ 3
	}
}

// isKernel tells a Linux kernel that unpacks itself: an x86 bzImage, or an EFI one for other processors.
func isKernel(head record) bool { return head.has(0x202, "HdrS") || head.has(0, "MZ\x00\x00zimg") }

func (m *image) kernelPayload() {
	head := m.read(0, min(m.size, SniffSize))
	if head.has(0x202, "HdrS") {
		m.keep(wholeFile("payload", (1+head.byte(0x1f1))*sectorSize+head.uint32(0x248), head.uint32(0x24c)))
	} else {
		m.keep(wholeFile("payload", head.uint32(8), head.uint32(12)))
	}
}

func isAppImage(head record) bool { return head.has(0, "\x7fELF\x02") && head.has(8, "AI\x02") }

// appImagePayload finds the squashfs that follows the launcher's table of sections.
func (m *image) appImagePayload() {
	head := m.read(0, elf64.HeaderSize)
	at := head.uint64(elf64.TableAtAt) + head.uint16(60)*elf64.EntrySize
	m.keep(wholeFile("payload", at, m.size-at))
}
