package apply

import (
	"context"
	"crypto/sha256"
	"io"
	"os"
	"sync"

	"lodestar/internal/content/digest"
)

// Identity tells an artifact or an image from any other.
type Identity struct {
	Release digest.Sum
	// Archive is the SHA-256 of a file that holds Release, or zero.
	Archive digest.Sum
	// Claimed is set if the file was only hashed, and Release comes from a claim.
	Claimed bool
}

// Identities reads each of a directory's artifacts once at most. It is safe for concurrent use.
type Identities struct {
	// claimed has the releases in each app's archives.
	claimed map[string]map[string]digest.Sum
	// artifacts has an artifact for each name that has been asked for.
	artifacts *sync.Map
	read      func(name string) (digest.Sum, error)
}

type artifact struct {
	hash     func() digest.Sum
	identity func() (Identity, error)
}

// Identities takes the way to read an artifact's release.
func (s Set) Identities(ctx context.Context, read func(ctx context.Context, name string) (digest.Sum, error)) Identities {
	all := Identities{claimed: map[string]map[string]digest.Sum{}, artifacts: new(sync.Map)}
	all.read = func(name string) (digest.Sum, error) { return read(ctx, name) }
	for _, file := range s.dir.Files {
		// Whoever made a claim may deploy to its clusters, but perhaps to no others.
		if claim := s.claims[file.Metadata.Name]; len(without(s.picked(file), claim.Clusters)) == 0 {
			all.claimed[claim.App] = claim.Archives
		}
	}
	return all
}

func (i Identities) artifact(name string) artifact {
	hash := sync.OnceValue(func() digest.Sum { return hashFile(name) })
	first, _ := i.artifacts.LoadOrStore(name, artifact{hash, sync.OnceValues(func() (Identity, error) {
		release, err := i.read(name)
		// A file that changed meanwhile would be claimed to hold what it does not.
		if hashFile(name) != hash() {
			return Identity{Release: release}, err
		}
		return Identity{Release: release, Archive: hash()}, err
	})})
	return first.(artifact)
}

// Of identifies one of an app's artifacts. An archive that the app's claim knows
// is not unpacked again. Every byte is hashed, so no change can pass for none.
// Another app's claim is not believed, since other people may have made it.
func (i Identities) Of(app, name string) (Identity, error) {
	artifact := i.artifact(name)
	hash := artifact.hash()
	if release, ok := i.claimed[app][hash.String()]; ok && !hash.IsZero() {
		return Identity{Release: release, Archive: hash, Claimed: true}, nil
	}
	return artifact.identity()
}

// hashFile gives zero for all but a regular file that can be read.
func hashFile(path string) (sum digest.Sum) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return sum
	}
	file, err := os.Open(path)
	if err != nil {
		return sum
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return sum
	}
	return digest.Sum(hash.Sum(nil))
}
