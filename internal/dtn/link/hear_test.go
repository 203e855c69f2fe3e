package link

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"lodestar/internal/dtn/contact"
)

type collector struct {
	*probe
	bundles [][]byte
}

func (c *collector) Receive(_ contact.Node, bundle []byte) { c.bundles = append(c.bundles, bundle) }

// roughTrains seals some bundles with parity, and then loses, repeats, delays and damages runs of their datagrams.
func roughTrains(random *rand.Rand) (bundles [][]byte, trains [][][]byte) {
	sealer, _ := codecs(1, 2)
	var all [][]byte
	for block := range uint64(6) {
		bundle := make([]byte, 1+random.IntN(200_000))
		_, _ = rand.NewChaCha8([32]byte{byte(block)}).Read(bundle)
		run := wholeCode(bundle)
		run.incarnation, run.sequence, run.train, run.fast = 1+block/4, uint64(len(all)), len(all), block%2 == 1
		run.oldest, run.lanes[0].block = 0, block
		bundles, all = append(bundles, bundle), append(all, sealer.Seal(run)...)
	}
	for at := 0; at < len(all); {
		train := slices.Clone(all[at:min(at+1+random.IntN(44), len(all))])
		at += len(train)
		switch i := random.IntN(len(train)); random.IntN(10) {
		case 0:
			train = train[:i]
		case 1:
			at -= i
		case 2:
			train[i] = append([]byte{train[i][0]}, train[i][2:]...)
		case 3:
			train[i] = append(bytes.Clone(train[i]), 0)
		}
		trains = slices.Insert(trains, max(len(trains)-random.IntN(5)/4, 0), train)
	}
	return bundles, trains
}

func TestTrainsAreHeardAsTheirDatagramsWouldBe(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		sent, trains := roughTrains(rand.New(rand.NewPCG(seed, 0)))
		hear := func(most int, early bool) (fresh, bundles [][]byte) {
			_, l, p := probed()
			_, opener := codecs(1, 2)
			user := &collector{probe: p}
			l.Start(user)
			for _, train := range trains {
				for some := range slices.Chunk(slices.Clone(train), most) {
					var opened []Opened
					if early {
						opened = opener.OpenEarly(some, nil)
					}
					news, _ := opener.Hear(l, some, opened, Arrival{})
					fresh = append(fresh, news...)
				}
			}
			return fresh, user.bundles
		}
		fresh, bundles := hear(1, false)
		wrong := func(bundle []byte) bool {
			return !slices.ContainsFunc(sent, func(b []byte) bool { return bytes.Equal(b, bundle) })
		}
		if len(bundles) < len(sent)/2 || slices.ContainsFunc(bundles, wrong) {
			t.Fatalf("seed %d: %d bundles came, or a wrong one", seed, len(bundles))
		}
		for _, early := range []bool{false, true} {
			if news, got := hear(64, early); !slices.EqualFunc(news, fresh, bytes.Equal) || !slices.EqualFunc(got, bundles, bytes.Equal) {
				t.Errorf("seed %d, early %v: %d datagrams were new and made %d bundles, not %d and %d", seed, early, len(news), len(got), len(fresh), len(bundles))
			}
		}
	}
}
