package delta

import (
	"bytes"
	"sort"

	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/match"

	"lodestar/internal/content/patch/version"
)

// What the search takes each kind of bytes to cost. These gave the smallest patches of real releases.
var (
	firstPrices = [...]match.Prices{
		binaryTexture: {Literal: 16, Miss: 28, MissAgain: 22, Switch: 150},
		textTexture:   {Literal: 8, Miss: 35, MissAgain: 20, Switch: 220},
		randomTexture: {Literal: 32, Miss: 100, MissAgain: 48, Switch: 64},
	}
	plainPrices = [...]match.Prices{
		binaryTexture: {Literal: 17, Miss: 18, MissAgain: 20, Switch: 220},
		textTexture:   {Literal: 5, Miss: 33, MissAgain: 17, Switch: 420},
		randomTexture: firstPrices[randomTexture],
	}
	// Each segment takes the models' time, so a rough search makes fewer.
	roughPrices   = match.Prices{Literal: 16, Miss: 36, MissAgain: 22, Switch: 250}
	sectionPrices = [exe.Kinds]match.Prices{
		exe.X86Code: {Literal: 16, Miss: 28, MissAgain: 25, Switch: 110},
		exe.ARMCode: {Literal: 16, Miss: 28, MissAgain: 22, Switch: 110},
		exe.Table:   {Literal: 15, Miss: 26, MissAgain: 21, Switch: 130},
		exe.Varints: {Literal: 15, Miss: 23, MissAgain: 20, Switch: 210},
		exe.Names:   {Literal: 8, Miss: 33, MissAgain: 20, Switch: 220},
	}
)

type texture uint8

const (
	binaryTexture texture = iota
	textTexture
	randomTexture
)

// textureOf judges data by some samples.
func textureOf(data []byte, samples int) texture {
	const sampleSize = 512
	var random, text, taken int
	for at := 0; at < len(data); at += max(len(data)/samples, sampleSize) {
		sample := data[at:min(at+sampleSize, len(data))]
		taken++
		if LooksRandom(sample) {
			random++
		} else if bytes.IndexByte(sample, 0) < 0 {
			text++
		}
	}
	switch {
	case random*16 >= taken*15:
		return randomTexture
	case text*4 >= taken*3:
		return textTexture
	}
	return binaryTexture
}

// searchOptions suits the search to the targets, and to the time that there is.
func searchOptions(u Unit, o Options) match.Options {
	targetAt := u.targetAt()
	whole := textureOf(u.Data[targetAt:], 64)
	options := match.Options{Stride: o.stride(len(u.Data)), Tries: 16, Leap: 128, Hints: o.Hints, Windows: o.Windows, Prices: firstPrices[whole]}
	if whole == randomTexture {
		options.Stride, options.Random = randomStride, true
	} else if u.Version >= version.Second {
		options.PricesAt, options.Tries, options.Leap = u.prices(), 32, 384
	}
	if !o.Thorough {
		options.Tries, options.Leap = 4, 24
	}
	if o.Rough && !options.Random {
		options.Tries, options.Leap, options.PricesAt, options.Prices = 2, 16, nil, roughPrices
	}
	return options
}

// stride is the distance between the indexed positions of a unit that is not random.
func (o Options) stride(size int) int {
	switch {
	case o.Rough:
		return randomStride
	case o.Thorough:
		return min(1+size/(24<<20), 4)
	}
	return 4
}

// prices go by the section in an executable, and elsewhere by the look of the bytes.
func (u Unit) prices() func(at int) (match.Prices, int) {
	const stretch = 256 << 10
	regions, ends := u.regions(u.targetAt(), u.Targets), u.fileEnds()
	return func(at int) (match.Prices, int) {
		kind, end := regions.kindAt(at)
		if kind != exe.Plain {
			return sectionPrices[kind], end
		}
		end = min(end, at+stretch, ends[sort.SearchInts(ends, at+1)])
		return plainPrices[textureOf(u.Data[at:end], 8)], end
	}
}
