package patch_test

import (
	"bytes"
	"io"
	"testing"

	"lodestar/internal/content/patch"
	"lodestar/internal/content/patch/guess"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
)

// panicking stands for a bug, wherever it is called from.
type panicking struct{}

func (panicking) Write([]byte) (int, error)                    { panic("a bug") }
func (panicking) Read([]byte) (int, error)                     { panic("a bug") }
func (panicking) Append([]byte, release.Chunk) ([]byte, error) { panic("a bug") }
func (panicking) Put(release.Chunk, []byte) error              { panic("a bug") }

func TestAPanicFailsOnlyItsPatch(t *testing.T) {
	var chunks releasetest.Memory
	file, err := release.Split(bytes.Repeat([]byte("some text "), 50_000), &chunks)
	if err != nil {
		t.Fatal(err)
	}
	target, err := release.New([]release.Entry{{Path: "file", Mode: 0o644, Chunks: file}})
	if err != nil {
		t.Fatal(err)
	}
	var good bytes.Buffer
	if _, err := patch.Make(t.Context(), &good, target, &chunks, patch.MakeOptions{Effort: patch.Fast}); err != nil {
		t.Fatal(err)
	}
	fails := func(_ any, err error) {
		if t.Helper(); err == nil {
			t.Error("it succeeded")
		}
	}
	fails(patch.Make(t.Context(), panicking{}, target, &chunks, patch.MakeOptions{}))
	fails(patch.Make(t.Context(), io.Discard, target, panicking{}, patch.MakeOptions{}))
	fails(patch.Apply(t.Context(), panicking{}, nil, &chunks, release.Discard, patch.ApplyOptions{}))
	fails(patch.Apply(t.Context(), &good, nil, &chunks, panicking{}, patch.ApplyOptions{}))
	bytes, _, err := guess.Patch(t.Context(), target, nil, panicking{})
	fails(bytes, err)
}
