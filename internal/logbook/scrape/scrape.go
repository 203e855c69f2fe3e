// Package scrape picks an app's chosen series out of a page in Prometheus's text format.
package scrape

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"lodestar/internal/protocol/spec"
)

const (
	// MostSeries are kept of one instance.
	MostSeries = 100
	// longestSeries bounds the line of one that is kept, and longestLine any other.
	longestSeries, longestLine = 512, 1 << 20
	largestPage                = 16 << 20
)

// Point is one series' value. A counter's is its total.
type Point struct {
	Name   string
	Labels map[string]string
	Value  float64
}

// Result is one scrape of one instance.
type Result struct {
	// Points are in the page's order.
	Points []Point
	// Excess counts the chosen series that were too many, or too long.
	Excess int
	// Problem says why there are no points.
	Problem string
}

// Failed is the result of a scrape that met an error.
func Failed(err error) Result { return Result{Problem: strings.ToValidUTF8(err.Error(), "?")} }

// Read parses only the lines that are kept, so a large page costs no memory, and a mistake elsewhere on it does no harm.
func Read(page io.Reader, chosen spec.Metrics) (result Result) {
	limited := &io.LimitedReader{R: page, N: largestPage}
	lines, parser := bufio.NewScanner(limited), expfmt.NewTextParser(model.LegacyValidation)
	lines.Buffer(nil, longestLine)
	for lines.Scan() {
		line := strings.TrimSpace(strings.TrimPrefix(lines.Text(), "\uFEFF"))
		name := line[:max(0, strings.IndexAny(line, "{ \t"))]
		if !chosen.Keeps(name) {
			continue
		}
		if len(result.Points) == MostSeries || len(line) > longestSeries {
			result.Excess++
			continue
		}
		families, err := parser.TextToMetricFamilies(strings.NewReader(line + "\n"))
		if err != nil { // whose text may quote a secret
			return Failed(fmt.Errorf("a line of %s is not in Prometheus's text format", name))
		}
		for _, metric := range families[name].GetMetric() {
			point := Point{Name: name, Labels: map[string]string{}, Value: metric.GetUntyped().GetValue()}
			for _, label := range metric.GetLabel() {
				point.Labels[label.GetName()] = label.GetValue()
			}
			result.Points = append(result.Points, point)
		}
	}
	if limited.N == 0 {
		return Failed(errors.New("the page of metrics is larger than 16 MiB"))
	}
	if err := lines.Err(); err != nil {
		return Failed(fmt.Errorf("reading the page of metrics: %w", err))
	}
	return result
}
