package ondisk

import (
	"testing"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/patch/patchtest"
)

func TestAFirstInstallDrawsOnLikeFilesInsideOtherAppsImages(t *testing.T) {
	ground, controller := newSite(t, 0)[0], newSite(t, 1)[0]
	// An edit in every kilobyte leaves the programs no chunk in common.
	relinked := func(seed byte) []byte {
		program := noise(seed, 600_000)
		for i := 0; i < len(program); i += 1000 {
			program[i]++
		}
		return program
	}
	plain := newSample(t, patchtest.Tar(t, patchtest.Files{"bin/a": noise(1, 600_000), "etc/a": noise(3, 300_000)}))
	compressed := newSample(t, patchtest.Gzip(t, patchtest.Tar(t, patchtest.Files{"bin/b": noise(2, 600_000)}), 6))
	target := newSample(t, patchtest.Tar(t, patchtest.Files{"app/one": relinked(1), "app/two": relinked(2)}))
	others := []*sample{plain, compressed}
	for seed := range byte(20) {
		others = append([]*sample{newSample(t, noise(10+seed, 50_000))}, others...)
	}
	ground.upload(t, append(others, target)...)
	order := depot.Order{Target: target.ID()}
	for _, other := range others {
		order.Others = append(order.Others, other.ID())
	}
	controller.plant(t, plain)
	controller.plant(t, compressed)
	var found depot.Likeness
	ok(t, await(func(done func(error)) {
		ground.ground.Liken(order, func(l depot.Likeness) {
			found = l
			done(nil)
		})
	}))
	if len(found.Related) != 2 || found.Share < 0.9 {
		t.Fatalf("found %+v", found)
	}
	// The order says whether they are used, at the effort that it names.
	if alone := ground.build(t, order); len(alone.Bases) > 0 {
		t.Fatalf("%v was made of an order with none", alone)
	}
	order.Related, order.Effort = found.Related, depot.Rough
	if swift := ground.build(t, order); swift.Size > 10_000 {
		t.Fatalf("%v was made by the swift coder", swift)
	}
	order.Effort = depot.Best
	patch := ground.build(t, order)
	ok(t, controller.apply(patch, ground))
	if patch.Size > 10_000 || len(patch.Bases) != 2 || !controller.whole(target) {
		t.Fatalf("%v: want at most 10,000 bytes on 2 bases", patch)
	}
}
