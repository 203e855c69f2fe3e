package inflate

import (
	"context"
	"slices"

	"github.com/opencontainers/go-digest"

	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
)

// Ask gives those of some layers that the ground has. A wrong answer can only make a deploy
// fail, since the ground, and then each machine, checks every layer against its digest.
type Ask func(ctx context.Context, contents []digest.Digest) []image.Known

type lender struct {
	ask      Ask
	artifact *release.Artifact
}

// Borrowing returns an inflater that does not read the layers which the ground has. If a chunk of one
// is wanted after all, as by a replica that has lost it, the artifact reads that layer then.
func Borrowing(artifact *release.Artifact, memory image.Memory, ask Ask) *Inflater {
	in := New(artifact, memory)
	in.lender = &lender{ask, artifact}
	return in
}

func (in *Inflater) borrow(ctx context.Context, images []*image.Image) {
	var wanted []digest.Digest
	readers := map[digest.Digest]func() error{}
	for _, found := range images {
		for n, content := range found.Config.RootFS.DiffIDs {
			if in.tars[content] == nil && readers[content] == nil {
				wanted = append(wanted, content)
				readers[content] = func() error {
					_, err := found.Split(ctx, n, in.store)
					return err
				}
			}
		}
	}
	if in.lender == nil || len(wanted) == 0 {
		return
	}
	for _, known := range in.lender.ask(ctx, wanted) {
		if slices.Contains(wanted, known.Content) {
			in.tars[known.Content] = known.Chunks
			known.Teach(in.memory)
			in.lender.artifact.Promise(known.Chunks, readers[known.Content])
		}
	}
}
