package logbook

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestSamplesComeBackExactly(t *testing.T) {
	values := rapid.OneOf(rapid.Float64(), rapid.Map(rapid.Float64Range(0, 1e13), func(v float64) float64 { return Round(v, 3) }))
	rapid.Check(t, func(t *rapid.T) {
		written := Series{}
		for i := range rapid.IntRange(1, 40).Draw(t, "series") {
			key := KeyOf("machine/1", fmt.Sprint(i), "m", map[string]string{"l": strings.Repeat(rapid.StringN(0, 9, -1).Draw(t, "label"), 99)})
			for _, at := range rapid.SliceOfNDistinct(rapid.Int64Range(0, 1<<35), 1, 12, rapid.ID).Draw(t, "times") {
				written[key] = append(written[key], Sample{Time: at, Value: values.Draw(t, "value")})
			}
		}
		read := Series{}
		for _, page := range written.Pages() {
			if err := page.Samples(func(key Key, samples []Sample) { read[key] = slices.Clone(samples) }); err != nil || !page.Sound() {
				t.Fatal(page, err)
			}
		}
		same := func(a, b Sample) bool { return a.Time == b.Time && cmp.Compare(a.Value, b.Value) == 0 }
		if !maps.EqualFunc(read, written, func(a, b []Sample) bool { return slices.EqualFunc(a, b, same) }) {
			t.Fatalf("wrote %v, and read %v", written, read)
		}
	})
}

func TestAKeyKeepsItsParts(t *testing.T) {
	key := KeyOf("machine/3", "api", "up", map[string]string{"b": "x\xffy", "a": ""})
	reading, err := wire.Decode[Reading](wire.Encode(Reading{Key: key}))
	source, app, name := reading.Key.Parts()
	if got := fmt.Sprintln(source, app, name, reading.Key.Labels(), err); got != "machine/3 api up map[a: b:x?y] <nil>\n" {
		t.Error(got)
	}
}

func TestEventsThatDoNotCompressStillFitAParcel(t *testing.T) {
	var written, read []Event
	for number := range uint64(200) {
		tail := make([]byte, 5000)
		_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(tail)
		written = append(written, Event{Number: number, Time: 9, Text: string(tail), Tail: tail}.bounded())
	}
	for _, page := range EventPages(written) {
		events, err := page.Events()
		if read = append(read, events...); err != nil || len(page.Body) > message.ParcelSize-3<<10 {
			t.Fatal(len(page.Body), err)
		}
	}
	if !reflect.DeepEqual(read, written) {
		t.Error("the events differ")
	}
}

func TestANewerPageIsRefusedByItsNumber(t *testing.T) {
	if _, err := (Page{Body: []byte{99}}).Events(); err == nil || !strings.Contains(err.Error(), "format 99") {
		t.Error(err)
	}
}

func FuzzSamples(f *testing.F) {
	f.Add([]byte{4, 2, 2}, []byte{0, 2, 2})
	f.Add([]byte{0xfe, 0xff, 0xff, 0xff, 0x0f}, []byte{0xff, 0x7f})
	f.Fuzz(func(t *testing.T, times, values []byte) {
		_ = Page{Body: pack(columns{Keys: []Key{"a", "b"}, Times: times, Values: values})}.Samples(func(_ Key, samples []Sample) {
			if len(samples) == 0 || len(samples) > len(times) {
				t.Errorf("%d bytes gave %d samples", len(times), len(samples))
			}
		})
	})
}

func BenchmarkPages(b *testing.B) {
	for _, digits := range []int{3, 17} {
		for _, minutes := range []int64{1, 10, 60} {
			b.Run(fmt.Sprintf("%d digits, %d minutes", digits, minutes), func(b *testing.B) {
				random, series := rand.New(rand.NewPCG(1, 1)), Series{}
				for i := range 200 * 12 {
					key, level := KeyOf(fmt.Sprint("machine/", i/12), fmt.Sprint("app-", i%12), AppMemory, nil), math.Exp(16+5*random.Float64())
					for minute := range minutes {
						series[key] = append(series[key], Sample{Time: 1.8e9 + 60*minute + int64(i/12%60), Value: Round(math.Floor(level*(1+random.Float64()/20)), min(digits, 15))})
					}
				}
				bytes := 0
				for b.Loop() {
					bytes = len(wire.Encode(series.Pages()))
				}
				b.ReportMetric(float64(bytes)/float64(200*12*minutes), "B/sample")
			})
		}
	}
}
