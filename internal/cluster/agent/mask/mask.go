// Package mask hides the values of secrets in what an app prints.
package mask

import (
	"bytes"
	"io"
	"slices"
	"strings"
)

// Stars stand for a secret, whatever its length.
const Stars = "***"

// shortestLine keeps the braces and blanks of a secret of many lines from being
// masked wherever they occur.
const shortestLine = 6

// Mask is the texts to hide. It is as secret as they are, so it is never stored.
type Mask []string

// Of masks some values, each of their lines, and the encodings in which programs
// commonly print them.
func Of(values ...string) (m Mask) {
	add := func(text string, shortest int) {
		if len(text) >= shortest {
			m = append(m, text)
		}
	}
	for _, value := range values {
		add(value, 1)
		add(strings.TrimSpace(value), 1)
		for _, text := range []string{value, strings.TrimSpace(value)} {
			for _, form := range slices.Concat(jsonForms(text), urlForms(text), base64Forms(text)) {
				add(form, shortestLine)
			}
		}
		for line := range strings.Lines(value) {
			add(strings.TrimSpace(line), shortestLine)
		}
	}
	slices.Sort(m)
	return slices.Compact(m)
}

// Longest is the size of the longest text that it finds.
func (m Mask) Longest() (size int) {
	for _, secret := range m {
		size = max(size, len(secret))
	}
	return size
}

// find marks the bytes of a text that belong to a secret.
func (m Mask) find(text string) []bool {
	hidden := make([]bool, len(text))
	for _, secret := range m {
		for start, marked := 0, 0; ; start++ {
			skipped := strings.Index(text[start:], secret)
			if skipped < 0 {
				break
			}
			start += skipped
			for marked = max(marked, start); marked < start+len(secret); marked++ {
				hidden[marked] = true
			}
		}
	}
	return hidden
}

// unfinished is where the longest end of a text begins that may yet become a secret.
func (m Mask) unfinished(text string) int {
	first := len(text)
	for _, secret := range m {
		for start := max(0, len(text)-len(secret)+1); start < first; start++ {
			if text[start] == secret[0] && strings.HasPrefix(secret, text[start:]) {
				first = start
			}
		}
	}
	return first
}

// star replaces each run of hidden bytes. If one was begun before the text, it has its stars.
func star(text string, hidden []bool, begun bool) []byte {
	var out bytes.Buffer
	for i := range len(text) {
		if !hidden[i] {
			out.WriteByte(text[i])
		} else if !begun {
			out.WriteString(Stars)
		}
		begun = hidden[i]
	}
	return out.Bytes()
}

// Apply returns text from an offset on, with its secrets masked. That includes
// the rest of one that begins before the offset.
func (m Mask) Apply(text []byte, from int) []byte {
	whole := string(text)
	return star(whole[from:], m.find(whole)[from:], false)
}

// Writer masks a stream, however its writes divide a secret. It holds back what
// may be the start of one, until it can tell.
type Writer struct {
	mask Mask
	to   io.Writer
	held string
	// hidden marks what of held is known to be secret, and begun whether the byte before it was.
	hidden []bool
	begun  bool
}

// Writer returns one that writes to another.
func (m Mask) Writer(to io.Writer) *Writer { return &Writer{mask: m, to: to} }

func (w *Writer) Write(data []byte) (int, error) {
	if len(w.mask) == 0 {
		return w.to.Write(data)
	}
	w.held += string(data)
	found := w.mask.find(w.held)
	for i, hidden := range w.hidden {
		found[i] = found[i] || hidden
	}
	w.hidden = found
	return len(data), w.release(w.mask.unfinished(w.held))
}

// Flush ends the stream. Much of a secret is masked like the whole, since a
// program can be killed as it prints one.
func (w *Writer) Flush() error {
	if len(w.held) >= shortestLine {
		w.hidden = slices.Repeat([]bool{true}, len(w.held))
	}
	return w.release(len(w.held))
}

func (w *Writer) release(size int) error {
	if size == 0 {
		return nil
	}
	out := star(w.held[:size], w.hidden, w.begun)
	w.held, w.hidden, w.begun = w.held[size:], w.hidden[size:], w.hidden[size-1]
	_, err := w.to.Write(out)
	return err
}
