package release

import (
	"archive/tar"
	"encoding/binary"
)

// Built is what an artifact has on the computer that reads it, and its release lacks.
type Built struct {
	// Dir is absolute, and is empty for an archive.
	Dir string
	// Capabilities has the numbers of some programs' file capabilities, by their paths.
	Capabilities map[string][]int

	large []sighting
}

const capabilityAttribute = "security.capability"

// CapabilitiesIn lists the numbers of the file capabilities that a tar gives an entry.
func CapabilitiesIn(header *tar.Header) []int {
	return permitted([]byte(header.PAXRecords["SCHILY.xattr."+capabilityAttribute]))
}

func permitted(attribute []byte) (numbers []int) {
	// After a word of flags come the permitted and inheritable sets' low halves, then their high halves.
	const low, high, size = 4, 12, 20
	if len(attribute) < size {
		return nil
	}
	set := uint64(binary.LittleEndian.Uint32(attribute[low:])) | uint64(binary.LittleEndian.Uint32(attribute[high:]))<<32
	for number := range 64 {
		if set&(1<<number) != 0 {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// noteCapabilities replaces those of any earlier entry of that name.
func (b *Built) noteCapabilities(name string, numbers []int) {
	const mostPrograms = 100
	delete(b.Capabilities, name)
	if len(numbers) > 0 && len(b.Capabilities) < mostPrograms {
		b.Capabilities[name] = numbers
	}
}
