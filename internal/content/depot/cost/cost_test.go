package cost

import (
	"testing"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/guess/makeup"
	"lodestar/internal/content/patch/version"
)

func at(effort depot.Effort, guess int64) Cost {
	return Of(depot.Order{Effort: effort}, depot.Work{Changed: 100e6, Guess: guess})
}

func TestEffortBuysBytesWithTimeOnlyWhereTheyCompress(t *testing.T) {
	best, quick, fast := at(depot.Best, 15e6), at(depot.Quick, 15e6), at(depot.Fast, 15e6)
	if best.Bytes >= quick.Bytes || quick.Bytes >= fast.Bytes || best.Make.Seconds <= quick.Make.Seconds || best.Apply.Seconds <= fast.Apply.Seconds {
		t.Errorf("a program takes %+v, %+v and %+v", best, quick, fast)
	}
	if best, fast := at(depot.Best, 72e6), at(depot.Fast, 72e6); best.Make.Seconds < 10*fast.Make.Seconds || best.Bytes >= fast.Bytes {
		t.Errorf("compressed packages take %+v and %+v", best, fast)
	}
	if best, fast := at(depot.Best, 100e6), at(depot.Fast, 100e6); best.Estimate(4, 1) != fast.Estimate(4, 1) {
		t.Errorf("random bytes take %+v and %+v", best, fast)
	}
}

func TestARelatedAppSavesBytesAndTakesTime(t *testing.T) {
	work := depot.Work{Changed: 60e6, Guess: 10e6, Alike: 0.7}
	for _, effort := range []depot.Effort{depot.Rough, depot.Fast} {
		alone, beside := Of(depot.Order{Effort: effort}, work), Of(depot.Order{Effort: effort, Related: []digest.Sum{{1}}}, work)
		if gains := beside.Bytes < alone.Bytes && beside.Make.Seconds > alone.Make.Seconds; gains != effort.Searches() {
			t.Errorf("%v takes %+v alone, and %+v beside it", effort, alone, beside)
		}
	}
}

// These rows are what patchbench measured.
func TestTimesAreWithinAFactorOfTwoOfRealOnes(t *testing.T) {
	upgrade, earlier := depot.Order{Base: digest.Sum{1}}, depot.Order{Base: digest.Sum{1}, Format: version.Second}
	helm, python := depot.Work{Changed: 56_959_993, Guess: 2_875_468}, depot.Work{Changed: 81_845_834, Guess: 651_218}
	uv, postgres := depot.Work{Changed: 56_890_587, Guess: 672_428}, depot.Work{Changed: 17_151_231, Guess: 30_741}
	for _, c := range []struct {
		order       depot.Order
		effort      depot.Effort
		work        depot.Work
		make, apply float64
	}{
		{upgrade, depot.Best, helm, 78, 45}, {upgrade, depot.Fast, helm, 47, 24}, {upgrade, depot.Rough, helm, 7.4, 2.2}, {upgrade, depot.Raw, helm, 2.5, .28},
		{earlier, depot.Best, helm, 115, 58}, {earlier, depot.Rough, helm, 30, 9.9}, {earlier, depot.Raw, helm, .91, .25},
		{upgrade, depot.Best, python, 48, 22}, {upgrade, depot.Fast, python, 22, 10}, {upgrade, depot.Rough, python, 3.9, 1.6}, {upgrade, depot.Raw, python, 1.2, .31},
		{upgrade, depot.Best, uv, 41, 23}, {upgrade, depot.Quick, uv, 42, 20}, {upgrade, depot.Fast, uv, 32, 18}, {upgrade, depot.Rough, uv, 5.4, 2.2},
		{upgrade, depot.Best, postgres, 6.4, 2.5}, {upgrade, depot.Fast, postgres, 3.9, 1.6}, {upgrade, depot.Rough, postgres, 1.2, .44},
		{depot.Order{}, depot.Quick, depot.Work{Changed: 19_690_571, Guess: 3_144_070}, 78, 57},
		{depot.Order{}, depot.Rough, depot.Work{Changed: 63_328_197, Guess: 8_829_437}, 2.6, .67},
		{depot.Order{}, depot.Raw, depot.Work{Changed: 290_035_498, Guess: 47_870_414}, 4.3, 1.3},
	} {
		c.order.Effort = c.effort
		got := Of(c.order, c.work)
		if making, applying := got.Make.Seconds/c.make, got.Apply.Seconds/c.apply; min(making, applying) < 0.5 || max(making, applying) > 2 {
			t.Errorf("%+v is priced at %+v", c, got)
		}
	}
}

func all(kind makeup.Kind, changed, guess int64) depot.Work {
	var parts makeup.Parts
	parts[kind] = makeup.Part{Changed: changed, Guess: guess}
	return depot.Work{Changed: changed, Guess: guess, Makeup: parts.Shares()}
}

// These rows are of Spark's jars and RoBERTa's weights.
func TestArchivesAndFloatsHavePricesOfTheirOwn(t *testing.T) {
	upgrade, third := depot.Order{Base: digest.Sum{1}}, depot.Order{Format: version.Third}
	jars, spark := all(makeup.Archives, 42_399_360, 29_574_959), all(makeup.Archives, 490_997_987, 339_085_372)
	sparkUpgrade, weights := all(makeup.Archives, 35_366_528, 321_975), all(makeup.Floats, 96e6, 80e6)
	for _, c := range []struct {
		order           depot.Order
		effort          depot.Effort
		work            depot.Work
		make, apply, mb float64
	}{
		{third, depot.Quick, jars, 27, 10, 22}, {depot.Order{}, depot.Fast, jars, .47, .21, 39},
		{third, depot.Rough, spark, 12.7, 1.7, 446},
		{depot.Order{}, depot.Quick, spark, 500, 80, 223}, {depot.Order{}, depot.Rough, spark, 85, 52, 293}, {depot.Order{}, depot.Raw, spark, 7.7, 3.4, 442},
		{upgrade, depot.Best, sparkUpgrade, 39, 26, .26}, {upgrade, depot.Fast, sparkUpgrade, 26, 18, .5}, {upgrade, depot.Rough, sparkUpgrade, 11, 8.6, .67},
		{depot.Order{}, depot.Best, weights, 10.7, 5.4, 79.6},
	} {
		c.order.Effort = c.effort
		got := Of(c.order, c.work)
		making, applying, bytes := got.Make.Seconds/c.make, got.Apply.Seconds/c.apply, float64(got.Bytes)/mb/c.mb
		if min(making, applying, bytes) < 0.5 || max(making, applying, bytes) > 2 {
			t.Errorf("%+v is priced at %+v", c, got)
		}
	}
}
