package node

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestALogThatNobodyReadsHoldsNothingUpAndSaysWhatItLost(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	logs := newLogQueue(writer, func(w io.Writer, lost int) { fmt.Fprintln(w, "lost", lost) })
	const written = 2 * mostQueued >> 10
	fmt.Fprint(logs, "..")
	if _, err := reader.Read(make([]byte, 1)); err != nil { // the log now hangs in the middle of a write
		t.Fatal(err)
	}
	for i := range written {
		fmt.Fprintf(logs, "%01023d\n", i)
	}
	if _, err := reader.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	kept, lines := 0, bufio.NewScanner(reader)
	for ; lines.Scan() && !strings.HasPrefix(lines.Text(), "lost"); kept++ {
		if lines.Text() != fmt.Sprintf("%01023d", kept) {
			t.Fatalf("line %d is %s", kept, lines.Text())
		}
	}
	if kept < written/2 || lines.Text() != fmt.Sprint("lost ", written-kept) {
		t.Errorf("%d lines were kept, and then: %s", kept, lines.Text())
	}
	fmt.Fprintln(logs, "later")
	if lines.Scan(); lines.Text() != "later" {
		t.Errorf("got %q", lines.Text())
	}
}

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	const asNode = "LODESTAR_TEST_CLOSED_LOG"
	if os.Getenv(asNode) != "" {
		logs := newLogQueue(os.Stderr, nil)
		fmt.Fprintln(logs, "unheard")
		logs.flush(time.Minute)
		return
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer writer.Close()
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.Stderr = append(os.Environ(), asNode+"=1"), writer
	if output, err := cmd.Output(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
