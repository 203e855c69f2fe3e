// Package mask hides the values of secrets in what an app prints.
package mask

import (
	"bytes"
	"io"
	"iter"
	"slices"
	"strings"
)

// Stars stand for a secret, whatever its length.
const Stars = "***"

// shortestLine keeps the braces and blanks of a secret of many lines from being
// masked wherever they occur.
const shortestLine = 6

// unbroken is how much of a wrapping form is searched for at once.
const unbroken = 4

// telling is how much of a wrapping form Writer never shows. One innocent line in ten ends with a form's first
// character. So Writer shows such an end unless it looks like base64, and takes it back if the next line goes on with it.
const telling = 2

// context is how much of a line's end is judged for that.
const context = 12

// longestBreak is the most that lineBreak matches. No line of base64 is shorter.
const longestBreak = 34

// Mask is the texts to hide. It is as secret as they are, so it is never stored.
type Mask []Form

// Form is one way in which a secret is printed.
type Form struct {
	Text string
	// Wraps is set for base64, whose writers end a line wherever it is full.
	Wraps bool
}

// Of masks some values, each of their lines, and the encodings in which programs
// commonly print them.
func Of(values ...string) (m Mask) {
	add := func(form Form, shortest int) {
		if len(form.Text) >= shortest && !slices.Contains(m, form) {
			m = append(m, form)
		}
	}
	for _, value := range slices.Sorted(slices.Values(values)) {
		for _, text := range []string{value, strings.TrimSpace(value)} {
			add(Form{Text: text}, 1)
			for _, form := range slices.Concat(jsonForms(text), urlForms(text)) {
				add(Form{Text: form}, shortestLine)
			}
			for _, form := range base64Forms(text) {
				add(Form{Text: form, Wraps: true}, shortestLine)
			}
		}
		for line := range strings.Lines(value) {
			add(Form{Text: strings.TrimSpace(line)}, shortestLine)
		}
	}
	return m
}

// Longest is the size of the longest text that it finds.
func (m Mask) Longest() (size int) {
	for _, form := range m {
		size = max(size, len(form.Text))
	}
	return size
}

// head is the start of a form, which a line break seldom divides.
func (f Form) head() string {
	if f.Wraps {
		return f.Text[:unbroken]
	}
	return f.Text
}

// lineBreak is the size of the one that a text begins with. It takes the indentation of the next line too, as in YAML.
func lineBreak(text string) int {
	rest, ended := strings.CutPrefix(strings.TrimPrefix(text, "\r"), "\n")
	size := len(text) - len(rest)
	if ended {
		indentation := rest[:min(len(rest), longestBreak-len("\r\n"))]
		size += len(indentation) - len(strings.TrimLeft(indentation, " \t"))
	}
	return size
}

// match counts the bytes at the start of a text that agree with the form, and says whether they are all of it.
func (f Form) match(text string) (size int, whole bool) {
	for i := range len(f.Text) {
		if f.Wraps && i > 0 && size < len(text) && text[size] != f.Text[i] {
			size += lineBreak(text[size:])
		}
		if size == len(text) || text[size] != f.Text[i] {
			return size, false
		}
		size++
	}
	return size, true
}

// find marks the bytes of a text that belong to a secret.
func (m Mask) find(text string) []bool {
	hidden := make([]bool, len(text))
	m.findDivided(text, hidden)
	for _, form := range m {
		for start, marked := 0, 0; ; start++ {
			skipped := strings.Index(text[start:], form.head())
			if skipped < 0 {
				break
			}
			start += skipped
			size, whole := form.match(text[start:])
			for marked = max(marked, start); whole && marked < start+size; marked++ {
				hidden[marked] = true
			}
		}
	}
	return hidden
}

// findDivided marks the forms that have a line break within their heads.
func (m Mask) findDivided(text string, hidden []bool) {
	for end := range len(text) {
		if text[end] != '\n' && text[end] != '\r' {
			continue
		}
		for start := max(0, end-unbroken+1); start < end; start++ {
			for _, form := range m {
				if !form.Wraps || text[start] != form.Text[0] {
					continue
				}
				size, whole := form.match(text[start:])
				for i := start; whole && i < start+size; i++ {
					hidden[i] = true
				}
			}
		}
	}
}

const base64Letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/_-"

// mayLeadToBase64 reports whether base64 could go on after a text, or begin there. It is false within an ordinary word.
func mayLeadToBase64(text string) bool {
	end := text[max(0, len(text)-context):]
	word := end[len(strings.TrimRight(end, base64Letters)):]
	return word == "" || len(word) == context && word != strings.ToLower(word) && word != strings.ToUpper(word)
}

// unfinished is where the longest end of a text begins that may yet become a secret. before led up to the text.
// likely is the same without the ends that are more probably an ordinary word's.
func (m Mask) unfinished(before, text string) (first, likely int) {
	first, likely = len(text), len(text)
	for _, form := range m {
		for start := max(0, len(text)-2*len(form.Text)-longestBreak); start < likely; start++ {
			if text[start] != form.Text[0] {
				continue
			}
			if size, whole := form.match(text[start:]); whole || start+size < len(text) {
				continue
			}
			divided := form.Wraps && strings.ContainsAny(text[start:min(start+unbroken, len(text))], "\r\n")
			first = min(first, start)
			if !divided || mayLeadToBase64(before+text[max(0, start-context):start]) || goesOn(text[start:]) {
				likely = start
			}
		}
	}
	return first, likely
}

// goesOn reports whether the start of a form, with its line breaks, is too long to be innocent.
func goesOn(text string) bool { return len(strings.Join(strings.Fields(text), "")) >= telling }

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

// Reach is how far before a place a secret that covers it can begin.
func (m Mask) Reach() int {
	if len(m) == 0 {
		return 0
	}
	return 2*m.Longest() + longestBreak
}

// Lines yields each line of a text with its offset. It masks the whole text, so a secret of several lines is found.
func (m Mask) Lines(text []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var hidden []bool
		if len(m) > 0 {
			hidden = m.find(string(text))
		}
		offset := 0
		for line := range bytes.Lines(text) {
			start := offset
			offset += len(line)
			if hidden != nil && slices.Contains(hidden[start:offset], true) {
				line = star(string(line), hidden[start:offset], false)
			}
			if !yield(start, line) {
				return
			}
		}
	}
}

// Log is what a Writer writes to.
type Log interface {
	io.Writer
	// Retract takes back the last write, which had so many bytes.
	Retract(size int)
}

// Writer masks a stream, however its writes divide a secret. It holds back what
// may be the start of one, until it can tell.
type Writer struct {
	mask Mask
	to   Log
	held string
	// shown is the size of the last write, if that was of bytes which are still held.
	shown int
	// sent is the end of what came before held.
	sent string
	// hidden marks what of held is known to be secret, and begun whether the byte before it was.
	hidden []bool
	begun  bool
}

// Writer returns one that writes to another.
func (m Mask) Writer(to Log) *Writer { return &Writer{mask: m, to: to} }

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
	first, likely := w.mask.unfinished(w.sent, w.held)
	err := w.release(first)
	if err == nil && likely > first {
		w.shown, err = w.to.Write(star(w.held[:likely-first], w.hidden, w.begun))
	}
	return len(data), err
}

// Flush ends the stream. Much of a secret is masked like the whole, since a
// program can be killed as it prints one.
func (w *Writer) Flush() error {
	if _, likely := w.mask.unfinished(w.sent, w.held); len(w.held)-likely >= shortestLine {
		w.hidden = slices.Repeat([]bool{true}, len(w.held))
	}
	return w.release(len(w.held))
}

func (w *Writer) release(size int) error {
	if w.shown > 0 {
		w.to.Retract(w.shown)
		w.shown = 0
	}
	if size == 0 {
		return nil
	}
	out := star(w.held[:size], w.hidden, w.begun)
	w.sent += w.held[max(0, size-context):size]
	w.sent = w.sent[max(0, len(w.sent)-context):]
	w.held, w.hidden, w.begun = w.held[size:], w.hidden[size:], w.hidden[size-1]
	_, err := w.to.Write(out)
	return err
}
