package signing

import (
	"fmt"
	"math/bits"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

func TestATreeCoversEachClustersValuesAndNoMixture(t *testing.T) {
	releaseOf := func(i int) digest.Sum { return digest.Of(fmt.Append(nil, i)) }
	appOf := func(i int) spec.App { return spec.App{Devices: []string{fmt.Sprint("/dev/tty", i)}} }
	for _, clusters := range []int{1, 2, 3, 7, 60} {
		var leaves []digest.Sum
		for i := range clusters {
			leaves = append(leaves, Leaves(appOf(i), []string{"KEY"}, releaseOf(i), digest.Sum{})...)
		}
		tree := NewTree(leaves)
		for i := range clusters {
			approved := Approved{Build: tree.Build("web")}.For(tree, leaves[i:i+1])
			if err := approved.Covers("web", releaseOf(i), appOf(i), []string{"KEY"}); err != nil || len(approved.approval.Paths[0]) > bits.Len(uint(clusters-1)) {
				t.Fatalf("%d of %d, by %d hashes: %v", i, clusters, len(approved.approval.Paths[0]), err)
			}
			for what, err := range map[string]error{
				"another app":       approved.Covers("db", releaseOf(i), appOf(i), []string{"KEY"}),
				"another's release": approved.Covers("web", releaseOf(i+1), appOf(i), []string{"KEY"}),
				"another's device":  approved.Covers("web", releaseOf(i), appOf(i+1), []string{"KEY"}),
				"a further secret":  approved.Covers("web", releaseOf(i), appOf(i), []string{"KEY", "LD_PRELOAD"}),
				"no release":        approved.Covers("web", digest.Sum{}, appOf(i), []string{"KEY"}),
			} {
				if err == nil {
					t.Fatalf("%d of %d covers %s", i, clusters, what)
				}
			}
		}
	}
}
