package rule

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

// pageOf is a machine's metrics after some seconds. Machine 1 fails one request in ten, and machine 2 is idle.
func pageOf(machine int, seconds float64) []Point {
	good, bad := []float64{90, 9, 0}[machine]*seconds, []float64{0, 1, 0}[machine]*seconds
	return []Point{
		{Name: "requests_total", Value: good + bad},
		{Name: "errors_total", Value: bad},
		{Name: "http_total", Labels: map[string]string{"code": "200"}, Value: good},
		{Name: "http_total", Labels: map[string]string{"code": "503"}, Value: bad},
		{Name: "queue", Labels: map[string]string{"name": "in"}, Value: 60 + float64(machine)},
		{Name: "queue", Labels: map[string]string{"name": "it's"}, Value: 50},
	}
}

func evaluate(r *Rule) Result {
	var instances []Instance
	for machine := range 3 {
		instance := Instance{Machine: machine, Readings: make([]Reading, len(r.Terms))}
		for i, term := range r.Terms {
			meter := NewMeter(term)
			for at := time.Minute; at <= 10*time.Minute; at += 30 * time.Second {
				instance.Readings[i] = meter.Read(at, pageOf(machine, at.Seconds()))
			}
		}
		instances = append(instances, instance)
	}
	return r.Evaluate(instances)
}

func TestARuleMeansWhatItDoesInPrometheus(t *testing.T) {
	for text, want := range map[string]string{
		`rate(errors_total[5m]) / rate(requests_total[5m]) > 0.02`:                                  `[0.1 for {machine="1"}]`,
		`sum(rate(errors_total[5m])) / sum(rate(requests_total[5m])) > 0.02`:                        `[]`,
		`sum(rate(http_total{code=~"5.."}[5m])) / sum(rate(http_total[5m])) > 5e-3`:                 `[0.01]`,
		`rate(http_total{code=~"5"}[5m]) > 0`:                                                       `[]`,
		`increase(http_total{code!="200",}[1m30s]) >= 90`:                                           `[90 for {machine="1",code="503"}]`,
		`rate(errors_total[1m]) / rate(requests_total[1m]) > .02 and rate(requests_total[1m]) > 50`: `[]`,
		`rate(errors_total[1m]) > 0 or rate(requests_total[1m]) == 0`:                               `[1 for {machine="1"} 0 for {machine="2"}]`,
		`max(rate(errors_total[1m]) / rate(requests_total[1m])) > 0`:                                `[0.1]`,
		`queue > 100`:                    `[]`,
		`61 < queue`:                     `[62 for {machine="2",name="in"}]`,
		`avg(queue{name='it\'s'}) == 50`: `[50]`,
		`min(queue) - 10 - 2 * 5 == 30`:  `[30]`,
		`-(max(queue) + 8) / 7 != 1`:     `[-10]`,
	} {
		r, err := Parse(text)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		if got := evaluate(r); fmt.Sprint(got.Breaches) != want || got.Missing != "" {
			t.Errorf("%s gives %+v, not %s", text, got, want)
		}
	}
}

func TestARuleThatCouldNeverHoldSaysWhy(t *testing.T) {
	for text, want := range map[string]string{
		`rate(faults_total[5m]) > 0`:                        "no instance has",
		`rate(errors_total{job="api"}[5m]) > 0`:             "no instance has",
		`rate(errors_total[5m]) / rate(http_total[5m]) > 0`: "put each in sum()",
		`sum(errors_total) / requests_total > 0`:            "put each in sum()",
	} {
		r, err := Parse(text)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		if got := evaluate(r); !strings.Contains(got.Missing, want) || len(got.Breaches) > 0 {
			t.Errorf("%s gives %+v", text, got)
		}
	}
}

var mistakes = map[string]string{
	``:                                   "not its end",
	`errors_total`:                       "always hold",
	`a > 1 or b`:                         "always hold",
	`1 > 0`:                              "needs a metric",
	`sum(1) > 0`:                         "needs a metric",
	`a > 1 and 2`:                        "needs a metric",
	`a > 2%`:                             "not %",
	`a > bool 1`:                         "not 1",
	`a offset 5m > 1`:                    "not offset",
	`a[5m] > 1`:                          "needs rate()",
	`rate(a) > 1`:                        "a range such as",
	`rate(a[5]) > 1`:                     "not [5]",
	`rate(a[5m:1m]) > 1`:                 "not [5m:1m]",
	`rate(a[5m] > 1`:                     "expected )",
	`sum by (code) (a) > 1`:              "sum by is not supported",
	`sum(a) without (code) > 1`:          "sum without is not supported",
	`histogram_quantile(0.9, a) > 1`:     "histogram_quantile() is not supported",
	`a{code=500} > 1`:                    "in quotes",
	`a{code=~"("} > 1`:                   "the label code",
	`a{code=“500”} > 1`:                  "not “",
	`a+a+a+a+a+a+a+a+a > 1`:              "the limit is 8",
	strings.Repeat("(", 1<<20) + "a > 1": "the limit is 400",
}

func TestAMistakeIsNamed(t *testing.T) {
	for text, want := range mistakes {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40s gives %v, not %q", text, err, want)
		}
	}
}

func TestAMeterCountsOnlyWhatRoseInItsWindow(t *testing.T) {
	// Each case has a scrape a minute, and the increase from the third on.
	for name, c := range map[string]struct {
		scrapes [][]float64
		want    string
	}{
		"a reset":              {[][]float64{{1000}, {1010}, {5}, {5}, {5}}, "[15][5][0]"},
		"a new series":         {[][]float64{{5}, {5}, {5, 700}, {5, 701}, {5, 701}, {5, 701}}, "[0][1][1][0]"},
		"a brief gap":          {[][]float64{{500}, {}, {500}, {math.NaN()}, {503}}, "[0][NaN][3]"},
		"a long gap":           {[][]float64{{490}, {500}, {}, {}, {}, {}, {500}, {501}}, "[][][][][][1]"},
		"a gap in some series": {[][]float64{{1, 490}, {1, 500}, {1}, {1}, {1}, {1, 500}}, "[10][0][0][0]"},
	} {
		meter, got := NewMeter(&Term{Metric: "a", Window: 2 * time.Minute, summed: true}), ""
		for minute, values := range c.scrapes {
			var page []Point
			for i, value := range values {
				page = append(page, Point{Name: "a", Labels: map[string]string{"i": fmt.Sprint(i)}, Value: value})
			}
			if reading := meter.Read(time.Duration(minute)*time.Minute, page); !reading.Early {
				got += fmt.Sprint(reading.Series)
			}
		}
		if got != c.want {
			t.Errorf("%s gives %s, not %s", name, got, c.want)
		}
	}
}

func TestACounterThatRisesAtEveryScrapeNeverHasARateOfZero(t *testing.T) {
	for first := range 8 {
		for last := first; last < 12; last++ {
			meter := NewMeter(&Term{Metric: "a", Window: 2 * time.Minute})
			for minute := range 16 {
				page := []Point{{Name: "a", Value: float64(minute)}}
				if first <= minute && minute <= last {
					page = append(page, Point{Name: "a", Labels: map[string]string{"queue": "print"}, Value: float64(minute)})
				}
				for _, series := range meter.Read(time.Duration(minute)*time.Minute, page).Series {
					if series.Value == 0 {
						t.Errorf("a series of minutes %d to %d has a rate of 0 at minute %d", first, last, minute)
					}
				}
			}
		}
	}
}

func TestNaNIsAValueAsInPrometheus(t *testing.T) {
	for text, holds := range map[string]bool{"a != 1": true, "sum(a) != 1": true, "max(a) != 1": false, "a > 1": false, "a < 1": false} {
		r, err := Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		reading := NewMeter(r.Terms[0]).Read(0, []Point{{Name: "a", Value: math.NaN()}, {Name: "a", Labels: map[string]string{"i": "1"}, Value: 1}})
		if result := r.Evaluate([]Instance{{Readings: []Reading{reading}}}); len(result.Breaches) > 0 != holds {
			t.Errorf("%s gives %v", text, result.Breaches)
		}
	}
}

func FuzzWhateverParsesEvaluates(f *testing.F) {
	f.Add(`sum(rate(http_total{code=~"5.."}[5m])) / -queue > 0.02 or 1 < errors_total`)
	for text := range mistakes {
		f.Add(text)
	}
	f.Fuzz(func(_ *testing.T, text string) {
		if r, err := Parse(text); err == nil {
			evaluate(r)
		}
	})
}
