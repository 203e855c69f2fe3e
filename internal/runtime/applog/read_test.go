package applog

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestar/internal/logbook/printed"
)

// reader takes what is new and whole, as an agent does.
type reader struct {
	t      *testing.T
	path   string
	places []printed.Place
	text   strings.Builder
	missed bool
}

func (r *reader) read() printed.Output {
	// It reads at the time of the last write, so that no stall makes a line whole.
	info, _ := os.Stat(r.path)
	output, err := Read(r.path, Reading{After: r.places, Context: 10, Now: info.ModTime(), Speed: 1})
	if err != nil {
		r.t.Fatal(err)
	}
	for _, log := range output.Logs {
		r.text.Write(log.Text[log.From:log.Whole])
	}
	r.places, r.missed = output.Next, r.missed || output.Missed
	return output
}

func startLog(t *testing.T, path string) *Writer {
	file, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	file.Close()
	w := NewWriter(path)
	t.Cleanup(w.Close)
	return w
}

func TestEachLineIsReadOnceThroughRotationsAndAStart(t *testing.T) {
	r := &reader{t: t, path: filepath.Join(t.TempDir(), "log")}
	random := rand.New(rand.NewPCG(1, 2))
	var want strings.Builder
	for start := range 2 {
		w := startLog(t, r.path)
		var text []byte
		for n := 0; len(text) < 3*Keep; n++ {
			text = fmt.Appendf(text, "%d of start %d %s\n", n, start, strings.Repeat("x", random.IntN(3000)))
		}
		want.Write(text)
		for len(text) > 0 {
			size := min(len(text), random.IntN(Keep/3))
			_, _ = w.Write(text[:size])
			text = text[size:]
			if len(text) > 0 {
				r.read()
			}
		}
	}
	r.read()
	if r.text.String() != want.String() || r.missed {
		t.Errorf("it read %d bytes of %d, and missed some: %v", r.text.Len(), want.Len(), r.missed)
	}
}

func TestAReaderLearnsThatItWasOvertaken(t *testing.T) {
	r := &reader{t: t, path: filepath.Join(t.TempDir(), "log")}
	w := startLog(t, r.path)
	for i := range 3 {
		_, _ = w.Write([]byte(strings.Repeat("line\n", Keep/4)))
		if i == 0 {
			r.read()
		}
	}
	if r.missed || !r.read().Missed {
		t.Error("no loss was told, or one too soon")
	}
}

func TestALineHasTheTimeOfItsWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	var times stamper
	times.open(path, true)
	defer times.file.Close()
	now := time.Unix(2e9, 5e8)
	for offset, ago := range []time.Duration{time.Hour, time.Hour, time.Minute} {
		times.mark(now.Add(-ago), int64(2*offset))
	}
	if err := os.WriteFile(path, []byte("a\nb\nc\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if output, _ := Read(path, Reading{Now: now, Speed: 10}); len(output.Logs) > 0 {
		t.Errorf("a log that was never masked was read: %+v", output)
	}
	_ = os.Chmod(path, maskedMode)
	output, err := Read(path, Reading{Now: now, Speed: 10})
	if err != nil || fmt.Sprint(output.Logs[0].Stamps) != "[{0 10h0m0s} {4 10m0s}]" {
		t.Errorf("it read %+v: %v", output, err)
	}
}
