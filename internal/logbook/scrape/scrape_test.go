package scrape

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/protocol/spec"
)

var chosen = spec.Metrics{Keep: []string{"requests_total", "latency"}}

func TestOnlyChosenSeriesAreKeptHoweverThePageIsSaved(t *testing.T) {
	const page = `requests_total{code="200",path="/a \"b\""} 7 1700000000000
# TYPE latency histogram
latency_bucket{le="+Inf"} 3
latency_sum 1.5e-1
latency_max 9
requests_total_other 1
broken{ 
requests_total	2`
	const want = `{[{requests_total map[code:200 path:/a "b"] 7} {latency_bucket map[le:+Inf] 3} {latency_sum map[] 0.15} {requests_total map[] 2}] 0 }`
	for _, text := range []string{page, "\uFEFF" + strings.ReplaceAll(page, "\n", "\r\n")} {
		if got := fmt.Sprint(Read(strings.NewReader(text), chosen)); got != want {
			t.Errorf("got %s", got)
		}
	}
}

func TestSeriesPastTheLimitAreCounted(t *testing.T) {
	var page strings.Builder
	fmt.Fprintf(&page, "requests_total{user=%q} 1\n", strings.Repeat("x", longestSeries))
	for user := range 250 {
		fmt.Fprintf(&page, "requests_total{user=\"%d\"} 1\n", user)
	}
	if got := Read(strings.NewReader(page.String()), chosen); len(got.Points) != MostSeries || got.Excess != 151 {
		t.Errorf("kept %d, and counted %d more", len(got.Points), got.Excess)
	}
}

func TestABadPageGivesAProblemAndNoPoints(t *testing.T) {
	for _, page := range []string{"latency 1\nrequests_total sesame", "latency 1\n" + strings.Repeat("x", longestLine+1), strings.Repeat(strings.Repeat("#", 1023)+"\n", 17<<10)} {
		if got := Read(strings.NewReader(page), chosen); got.Problem == "" || got.Points != nil || strings.Contains(got.Problem, "sesame") {
			t.Errorf("got %+v", got)
		}
	}
}
