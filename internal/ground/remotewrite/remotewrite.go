// Package remotewrite sends samples, with their own times, by version 1 of Prometheus's remote write.
package remotewrite

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"lodestar/internal/ground/archive"
	"lodestar/internal/logbook"
)

// A redirect would turn the request into a GET, whose success says nothing.
var client = &http.Client{Timeout: 30 * time.Second, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// Write posts some sites' samples, by the sites' names.
func Write(ctx context.Context, address string, headers map[string]string, sites map[string]logbook.Series) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(snappy.Encode(nil, encode(sites))))
	if err != nil {
		return errors.New("logbook.remoteWrite is not a URL")
	}
	request.Header = http.Header{
		"Content-Encoding": {"snappy"}, "Content-Type": {"application/x-protobuf"}, "User-Agent": {"lodestar"}, "X-Prometheus-Remote-Write-Version": {"0.1.0"},
	}
	for name, value := range headers {
		request.Header.Set(name, value)
	}
	response, err := client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok { // whose text has the URL, and any token in that
		return failure.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(io.LimitReader(response.Body, 300)) // it only explains the status
	err = fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(answer)))
	switch code := response.StatusCode; {
	case code < http.StatusMultipleChoices:
		return nil
	// A wrong password or path is the operator's to mend, and the samples wait for that.
	case code == http.StatusBadRequest, code == http.StatusConflict, code == http.StatusRequestEntityTooLarge,
		bytes.Contains(answer, []byte("too old sample")): // for which Prometheus 2.42 answers 500
		return fmt.Errorf("%w: %w", archive.ErrRefused, err)
	}
	return err
}

// encode writes a prometheus.WriteRequest. The package with its types would add much of Prometheus to the program.
//
//	WriteRequest { 1: TimeSeries... }   TimeSeries { 1: Label..., 2: Sample... }
//	Label { 1: name, 2: value }         Sample { 1: double value, 2: int64 milliseconds }
func encode(sites map[string]logbook.Series) (request []byte) {
	var series, inner []byte
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		for _, key := range slices.Sorted(maps.Keys(sites[site])) {
			labels := labelsOf(site, key)
			series = series[:0]
			for _, name := range slices.Sorted(maps.Keys(labels)) {
				inner = field(field(inner[:0], 1, []byte(name)), 2, []byte(labels[name]))
				series = field(series, 1, inner)
			}
			for _, sample := range logbook.InOrder(sites[site][key]) {
				inner = protowire.AppendFixed64(protowire.AppendTag(inner[:0], 1, protowire.Fixed64Type), math.Float64bits(sample.Value))
				inner = protowire.AppendVarint(protowire.AppendTag(inner, 2, protowire.VarintType), uint64(sample.Time*1000))
				series = field(series, 2, inner)
			}
			request = field(request, 1, series)
		}
	}
	return request
}

func field(message []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), value)
}

// labelsOf renames an app's own label that has the name of one of ours, as a scrape by Prometheus does.
func labelsOf(site string, key logbook.Key) map[string]string {
	source, app, metric := key.Parts()
	labels := key.Labels()
	for name, value := range map[string]string{"__name__": metric, "site": site, "instance": source, "app": app} {
		free := name
		for labels[free] != "" {
			free = "exported_" + free
		}
		labels[free] = labels[name]
		labels[name] = value
	}
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	return labels
}
