package logbook

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"

	"lodestar/internal/protocol/wire"
)

// A page's body is
//
//	| format: 1 byte | DEFLATE of CBOR: a list of Event, or columns |
const format = 1

const (
	// pageBytes ends a page, before compression. A few such fit in 2% of the smallest window.
	pageBytes = 24 << 10
	// largestBody is more than any writer makes.
	largestBody = 1 << 20
)

// columns are a page's series, with like beside like. Numbers are varints.
type columns struct {
	Keys []Key `cbor:"1,keyasint"`
	// Times has, for each series, its count, its start less that of the one before, and each change of its step.
	Times []byte `cbor:"2,keyasint"`
	// Values has, for each series, a power of ten, and each change in such units. After notDecimal, it has changes of the bits.
	Values []byte `cbor:"3,keyasint"`
}

const mostDigits, notDecimal = 12, 63

// A compressor takes a megabyte, which an idle node gives back.
var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.DefaultCompression) // the level is valid
	return w
}}

func pack(content any) []byte {
	out, w := bytes.NewBuffer([]byte{format}), compressors.Get().(*flate.Writer)
	defer compressors.Put(w)
	w.Reset(out)
	_, _ = w.Write(wire.Encode(content)) // a buffer takes all
	_ = w.Close()
	return out.Bytes()
}

func unpack[T any](body []byte) (content T, err error) {
	if len(body) == 0 {
		return content, errMalformed
	}
	if body[0] != format {
		return content, fmt.Errorf("logbook format %d is not the %d that this version reads", body[0], format)
	}
	data, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(body[1:])), largestBody))
	if err != nil {
		return content, err
	}
	return wire.Decode[T](data)
}

var errMalformed = errors.New("the page is malformed")

// EventPages puts events on pages, which have no IDs yet.
func EventPages(events []Event) (pages []Page) {
	for len(events) > 0 {
		page, count := Page{From: math.MaxInt64}, 0
		for size := 0; count < len(events) && size < pageBytes; count++ {
			event := events[count]
			size += 64 + len(event.Text) + len(event.Tail)
			page.From, page.To = min(page.From, event.Time), max(page.To, event.Time)
		}
		page.Body, events = pack(events[:count]), events[count:]
		pages = append(pages, page)
	}
	return pages
}

// Events reads a page of that tier.
func (p Page) Events() ([]Event, error) { return unpack[[]Event](p.Body) }

// Pages puts series on pages, which have no IDs yet.
func (s Series) Pages() (pages []Page) {
	for keys := slices.Sorted(maps.Keys(s)); len(keys) > 0; {
		var c columns
		page, start := Page{From: math.MaxInt64}, int64(0)
		for names := 0; len(keys) > 0 && names+len(c.Times)+len(c.Values) < pageBytes; keys = keys[1:] {
			samples := InOrder(s[keys[0]])
			c.add(keys[0], samples, start)
			names, start = names+len(keys[0]), samples[0].Time
			page.From, page.To = min(page.From, start), max(page.To, samples[len(samples)-1].Time)
		}
		page.Body = pack(c)
		pages = append(pages, page)
	}
	return pages
}

func (c *columns) add(key Key, samples []Sample, lastStart int64) {
	exponent := exponentOf(samples)
	c.Keys, c.Times, c.Values = append(c.Keys, key), binary.AppendVarint(c.Times, int64(len(samples))), binary.AppendVarint(c.Values, int64(exponent))
	var step, units int64
	at := lastStart
	for i, sample := range samples {
		c.Times = binary.AppendVarint(c.Times, sample.Time-at-step)
		if i > 0 {
			step = sample.Time - at
		}
		next := toUnits(sample.Value, exponent)
		c.Values, at, units = binary.AppendVarint(c.Values, next-units), sample.Time, next
	}
}

// exponentOf is the largest power of ten of which every value is exactly a multiple.
func exponentOf(samples []Sample) int {
	for exponent := mostDigits; exponent >= -mostDigits; exponent-- {
		inexact := func(s Sample) bool {
			return math.Abs(scale(s.Value, -exponent)) > 1<<53 || fromUnits(toUnits(s.Value, exponent), exponent) != s.Value
		}
		if !slices.ContainsFunc(samples, inexact) {
			return exponent
		}
	}
	return notDecimal
}

func toUnits(value float64, exponent int) int64 {
	if exponent == notDecimal {
		return int64(math.Float64bits(value))
	}
	return int64(math.Round(scale(value, -exponent)))
}

func fromUnits(units int64, exponent int) float64 {
	if exponent == notDecimal {
		return math.Float64frombits(uint64(units))
	}
	return scale(float64(units), exponent)
}

// Samples visits the series on a page of any tier but Events. The slice is valid only during the call.
func (p Page) Samples(visit func(Key, []Sample)) error {
	c, err := unpack[columns](p.Body)
	next := func(column *[]byte) int64 {
		number, size := binary.Varint(*column)
		*column = (*column)[max(0, size):]
		if size <= 0 {
			err = errMalformed
		}
		return number
	}
	var samples []Sample
	var start int64
	for _, key := range c.Keys {
		var step, units int64
		count, exponent, at := next(&c.Times), int(next(&c.Values)), start
		for samples = samples[:0]; int64(len(samples)) < count && err == nil; {
			gap := step + next(&c.Times)
			at, units = at+gap, units+next(&c.Values)
			if len(samples) > 0 {
				step = gap
			}
			samples = append(samples, Sample{Time: at, Value: fromUnits(units, exponent)})
		}
		if err != nil || len(samples) == 0 {
			return errMalformed
		}
		start = samples[0].Time
		visit(key, samples)
	}
	return err
}
