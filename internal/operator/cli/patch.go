package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/inflate"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/patch/growing"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/footprint"
	"lodestar/internal/platform/heaplimit"
	"lodestar/internal/platform/units"
)

func init() { register(newPatch) }

func newPatch(term *terminal) *cobra.Command {
	cmd := &cobra.Command{Use: "patch", Short: "Make and apply patches between artifacts, offline", GroupID: groupTools}
	cmd.AddCommand(newPatchMake(term), newPatchApply(term))
	return cmd
}

// patchResult is what both commands print.
type patchResult struct {
	Release      digest.Sum `json:"release"`
	ReleaseBytes int64      `json:"releaseBytes"`
	PatchBytes   int64      `json:"patchBytes"`
	// Seconds leaves out reading and writing the artifacts, and checking a new patch.
	Seconds float64 `json:"seconds"`
	// Dearest are the files that cost the most in a new patch.
	Dearest []patch.Cost `json:"dearest,omitempty"`
}

func newPatchMake(term *terminal) *cobra.Command {
	var swift, fast, quick, exact bool
	var format uint8
	cmd := &cobra.Command{
		Use:     "make OLD NEW FILE",
		Short:   "Write the patch that turns artifact OLD into artifact NEW",
		Example: "  lodestar patch make app-1.0.tar.gz app-1.1.tar.gz app.patch",
		Args:    cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			o := patch.MakeOptions{Version: version.Number(format)}
			switch {
			case format < uint8(version.First) || format > patch.Version:
				return exit.BadInput.Errorf("--format must be from %d to %d", version.First, patch.Version)
			case swift:
				o.Effort = patch.Rough
			case fast:
				o.Effort = patch.Fast
			case quick:
				o.Effort = patch.Quick
			}
			result, err := makePatch(cmd.Context(), args[0], args[1], args[2], o, exact || o.Version < version.Second)
			if err != nil {
				return blame(err)
			}
			return term.print(result, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s: %s for release %s of %s.\n",
					args[2], units.Size(result.PatchBytes), result.Release.Short(), units.Size(result.ReleaseBytes))
				for _, cost := range result.Dearest {
					fmt.Fprintln(w, " ", cost)
				}
			})
		},
	}
	// Made a patch for terraform's first install in 5 processor seconds in place of 332. Off because it took 22.4
	// MB in place of 12.3; use it where the link is quicker than the coder. See journal/measurements.md, under
	// Efforts, and journal/effort-and-guesses.md.
	cmd.Flags().BoolVar(&fast, "fast", false, "take half the time, for a larger patch")
	// Made Helm's upgrade in 7 processor seconds in place of 115, to be applied in 2 in place of 58. Off because it
	// took 6.7 MB in place of 2.7; use it on a link of 5 Mbit/s or more. See journal/swift-coder.md.
	cmd.Flags().BoolVar(&swift, "swift", false, "take a tenth of the time, for a patch two or three times as large")
	// Made a patch for terraform's first install in 12 processor seconds in place of 332, to be applied in 1 in
	// place of 125. Off because it took 19.4 MB in place of 12.3, and upgrades gain little; use it for a large
	// install that cannot wait. See journal/measurements.md, under Efforts, and journal/effort-and-guesses.md.
	cmd.Flags().BoolVar(&quick, "quick", false, "bound the time that a large change takes to make and to apply")
	cmd.MarkFlagsMutuallyExclusive("swift", "fast", "quick")
	// Keeps an image's digests. Off because a Node.js upgrade with gzip layers took 3,891,549 bytes in place of
	// 8,540; use it where the result is pulled or verified by digest. See journal/inflated-images.md.
	cmd.Flags().BoolVar(&exact, "exact", false, "keep images' compressed layers bit for bit, for a larger patch")
	cmd.Flags().Uint8Var(&format, "format", patch.Version, "the patch format; release 2.0 reads up to 2, and 3.1 up to 3")
	return cmd
}

func newPatchApply(term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:     "apply OLD FILE DIR",
		Short:   "Write the files of OLD with a patch applied into the new directory DIR",
		Example: "  lodestar patch apply app-1.0.tar.gz app.patch app-1.1",
		Args:    cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			result, err := applyPatch(cmd.Context(), args[0], args[1], args[2])
			if err != nil {
				return blame(err)
			}
			return term.print(result, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s: release %s of %s.\n", args[2], result.Release.Short(), units.Size(result.ReleaseBytes))
			})
		},
	}
}

// eitherSource serves a chunk from the first of two sources that has it.
type eitherSource [2]release.Source

func (s eitherSource) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	out, err := s[0].Append(buf, chunk)
	if errors.Is(err, release.ErrMissing) {
		return s[1].Append(buf, chunk)
	}
	return out, err
}

func makePatch(ctx context.Context, oldPath, newPath, file string, o patch.MakeOptions, exact bool) (result patchResult, err error) {
	if err := checkPatchDestination(file, oldPath, newPath); err != nil {
		return result, err
	}
	heaplimit.Start()
	var artifacts [2]*release.Artifact
	reading, readCtx := errgroup.WithContext(ctx)
	for i, path := range []string{oldPath, newPath} {
		reading.Go(func() (err error) {
			if artifacts[i], err = release.OpenVerbatim(readCtx, path); err == nil && !exact {
				err = inflateAnyImages(readCtx, artifacts[i])
			}
			return err
		})
	}
	err = reading.Wait()
	for _, artifact := range artifacts {
		if artifact != nil {
			defer artifact.Close()
		}
	}
	if err != nil {
		return result, err
	}
	old, target := artifacts[0], artifacts[1]

	out, err := files.DraftBeside(file, 0o666)
	if err != nil {
		return result, fmt.Errorf("cannot write %s: %w", file, err)
	}
	defer out.Discard()
	start := time.Now()
	o.Base, o.Costs = old.Manifest, func(costs []patch.Cost) { result.Dearest = costs }
	o.Memory = patch.NewBudget(max(footprint.Memory()/4, patch.MakeMemory))
	// The check follows the patch as it is written.
	written := growing.New(out, out)
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		_, err := patch.Make(ctx, written, target.Manifest, eitherSource{target, old}, o)
		result.Seconds = time.Since(start).Seconds()
		return written.End(err)
	})
	var unchecked error
	both.Go(func() error {
		options := patch.ApplyOptions{Memory: o.Memory}
		_, unchecked = patch.Apply(ctx, written.Reader(ctx), []*release.Manifest{old.Manifest}, old, release.Discard, options)
		return nil
	})
	if err := both.Wait(); err != nil {
		return result, err
	} else if unchecked != nil {
		return result, errors.New("checking the new patch: " + unchecked.Error()) // not wrapped: the input is not to blame
	}
	result.Release, result.ReleaseBytes = target.ID(), target.Size()
	if result.PatchBytes, err = out.Seek(0, io.SeekCurrent); err != nil {
		return result, err
	}
	return result, out.Commit(filepath.Base(file))
}

// inflateAnyImages makes an artifact the release that deploy would.
func inflateAnyImages(ctx context.Context, artifact *release.Artifact) error {
	inflated, err := inflate.Images(ctx, inflate.Guess(artifact.Manifest, artifact), artifact.Manifest, artifact)
	if err == nil {
		artifact.Manifest = inflated
	}
	return err
}

// checkPatchDestination refuses a FILE that a patch must not replace.
func checkPatchDestination(file string, inputs ...string) error {
	info, err := os.Stat(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return exit.BadInput.Errorf("%s is not a regular file; the arguments are OLD NEW FILE", file)
	}
	for _, input := range inputs {
		if other, err := os.Stat(input); err == nil && os.SameFile(info, other) {
			return exit.BadInput.Errorf("the patch would overwrite the artifact %s", input)
		}
	}
	return nil
}

func applyPatch(ctx context.Context, oldPath, file, dir string) (result patchResult, err error) {
	if entries, err := os.ReadDir(dir); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return result, exit.BadInput.Errorf("%s must be an empty directory, or not exist", dir)
	}
	in, err := os.Open(file)
	if err != nil {
		return result, err
	}
	defer in.Close()
	info, err := in.Stat()
	if err != nil {
		return result, err
	} else if info.IsDir() {
		return result, exit.BadInput.Errorf("%s is a directory; the arguments are OLD FILE DIR", file)
	}
	heaplimit.Start()
	old, err := release.OpenVerbatim(ctx, oldPath)
	if err != nil {
		return result, err
	}
	defer old.Close()
	// A patch that cannot be read says so below.
	if header, err := patch.ReadHeader(io.NewSectionReader(in, 0, info.Size())); err == nil && !slices.Contains(header.Bases, old.ID().Short()) {
		if err := inflateAnyImages(ctx, old); err != nil {
			return result, err
		}
	}
	spool, err := release.NewSpool("")
	if err != nil {
		return result, err
	}
	defer spool.Close()

	start := time.Now()
	target, err := patch.Apply(ctx, in, []*release.Manifest{old.Manifest}, old, spool, patch.ApplyOptions{})
	if errors.Is(err, patch.ErrBase) {
		return result, fmt.Errorf("%s: %w, and %s is release %s", file, err, oldPath, old.ID().Short())
	} else if err != nil {
		return result, fmt.Errorf("%s: %w", file, err)
	}
	result = patchResult{Release: target.ID(), ReleaseBytes: target.Size(), PatchBytes: info.Size(), Seconds: time.Since(start).Seconds()}
	return result, release.Write(ctx, dir, target, eitherSource{spool, old})
}
