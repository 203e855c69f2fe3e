package patch

import (
	"testing"

	"lodestar/internal/content/patch/patchtest"
)

func TestALargeMemberFindsItsLikeInsideABaseThatIsCompressed(t *testing.T) {
	text, bulk := patchtest.Text(1, 200_000), patchtest.Random(1, 33<<20)
	layer := func(text []byte) []byte {
		return patchtest.Tar(t, Files{"inner.tar": patchtest.Tar(t, Files{"bulk": bulk, "text.gz": patchtest.Gzip(t, text, 6)})})
	}
	same := patchtest.Tar(t, Files{"other.gz": patchtest.Gzip(t, patchtest.Text(2, 50_000), 6)})
	var s store
	base := s.add(t, Files{"a": patchtest.Gzip(t, layer(text), 1), "b": patchtest.Gzip(t, same, 1)})
	target := s.add(t, Files{"c": layer(patchtest.Edit(1, text, 20)), "d": same})
	if patch, _ := s.ship(t, target, MakeOptions{Base: base, Effort: Fast}); len(patch) > 2000 {
		t.Errorf("it takes %d bytes", len(patch))
	}
}
