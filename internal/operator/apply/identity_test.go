package apply

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
)

func TestAnArchiveIsUnpackedUnlessItsAppsClaimKnowsItsBytes(t *testing.T) {
	var file File
	file.Metadata.Name, file.Spec.Artifact = "web", filepath.Join(t.TempDir(), "web.tar")
	write := func(text string) {
		if err := os.WriteFile(file.Spec.Artifact, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	hash, claimed, unpacked := digest.Of([]byte("one")), digest.Sum{1}, digest.Sum{2}
	for name, c := range map[string]struct {
		claimant, before, after string
		want                    Identity
	}{
		"claimed":             {"web", "one", "one", Identity{claimed, hash, true}},
		"changed":             {"web", "two", "two", Identity{unpacked, digest.Of([]byte("two")), false}},
		"another app's claim": {"db", "one", "one", Identity{unpacked, hash, false}},
		"changing":            {"db", "one", "two", Identity{Release: unpacked}},
	} {
		write(c.before)
		set := Directory{Files: []File{file}}.Set("s", []api.Claim{{App: c.claimant, Set: "s", Archives: map[string]digest.Sum{hash.String(): claimed}}}, nil)
		got, err := set.Identities(t.Context(), func(context.Context, string) (digest.Sum, error) {
			write(c.after)
			return unpacked, nil
		}).Of("web", file.Spec.Artifact)
		if err != nil || got != c.want {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}
