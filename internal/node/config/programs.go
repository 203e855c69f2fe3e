package config

import (
	"slices"

	"lodestar/internal/content/digest"
)

// programs is what a node must not take from the ground about its own upgrades. It is beside the keys,
// so that it outlives the node's data. One goroutine changes it.
type programs struct {
	Ran []digest.Sum `cbor:"1,keyasint,omitempty"`
	// Checking is set once the node has begun to ask for signatures.
	Checking bool `cbor:"2,keyasint,omitempty"`
	// Newest is the latest signature of any program that the node has agreed to try.
	Newest []byte `cbor:"610,keyasint,omitempty"`
}

var programsFile = pemFile[programs]{"programs", "LODESTAR PROGRAMS", 0o644}

// programs is empty if the file is missing or damaged.
func (n Node) programs() programs {
	kept, _ := programsFile.read(n.Dir)
	return kept
}

// HasRun reports whether NoteProgram has noted a release.
func (n Node) HasRun(release digest.Sum) bool { return slices.Contains(n.programs().Ran, release) }

// NoteProgram adds to the releases that the node has run.
func (n Node) NoteProgram(release digest.Sum) error {
	kept := n.programs()
	if slices.Contains(kept.Ran, release) {
		return nil
	}
	kept.Ran = append(kept.Ran, release)
	return programsFile.write(n.Dir, kept)
}

// NewestSignature is what NoteSignature was last given.
func (n Node) NewestSignature() []byte { return n.programs().Newest }

// NoteSignature replaces that.
func (n Node) NoteSignature(signature []byte) error {
	kept := n.programs()
	if slices.Equal(kept.Newest, signature) {
		return nil
	}
	kept.Newest = signature
	return programsFile.write(n.Dir, kept)
}

// ChecksSignatures reports whether NoteChecking has been called.
func (n Node) ChecksSignatures() bool { return n.programs().Checking }

// NoteChecking is for good.
func (n Node) NoteChecking() error {
	kept := n.programs()
	kept.Checking = true
	return programsFile.write(n.Dir, kept)
}
