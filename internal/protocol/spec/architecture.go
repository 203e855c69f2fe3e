package spec

import "slices"

// Architectures is a set of kinds of processor.
type Architectures uint16

// ArchitectureNames are Go's and OCI's names for the bits of Architectures, which are part of the wire format.
var ArchitectureNames = []string{"amd64", "arm64", "arm", "riscv64", "ppc64le", "s390x", "386", "loong64"}

// ArchitectureNamed is empty for a name that is not known.
func ArchitectureNamed(name string) Architectures {
	if bit := slices.Index(ArchitectureNames, name); bit >= 0 {
		return 1 << bit
	}
	return 0
}

// Names lists the set.
func (a Architectures) Names() []string {
	return slices.DeleteFunc(slices.Clone(ArchitectureNames), func(name string) bool { return a&ArchitectureNamed(name) == 0 })
}
