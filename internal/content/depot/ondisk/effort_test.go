package ondisk

import (
	"testing"

	"lodestar/internal/content/depot"
)

func TestEffortBuysBytesWithTimeOnlyWhereTheyCompress(t *testing.T) {
	ground := newSite(t, 0)[0].ground
	at := func(effort depot.Effort, guess int64) depot.Estimate {
		return ground.Estimate(depot.Order{Effort: effort}, depot.Work{Changed: 100e6, Guess: guess})
	}
	if best, quick, fast := at(depot.Best, 15e6), at(depot.Quick, 15e6), at(depot.Fast, 15e6); best.Bytes >= quick.Bytes || quick.Bytes >= fast.Bytes || best.Make <= quick.Make || quick.Apply <= fast.Apply {
		t.Errorf("a program takes %+v, %+v and %+v", best, quick, fast)
	}
	if best, fast := at(depot.Best, 72e6), at(depot.Fast, 72e6); best.Make < 10*fast.Make || best.Bytes >= fast.Bytes {
		t.Errorf("compressed packages take %+v and %+v", best, fast)
	}
	if best, fast := at(depot.Best, 100e6), at(depot.Fast, 100e6); best != fast {
		t.Errorf("random bytes take %+v and %+v", best, fast)
	}
}
