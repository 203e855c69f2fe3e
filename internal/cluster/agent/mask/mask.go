// Package mask hides the values of secrets in what an app has printed.
package mask

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"net/url"
	"slices"
	"strings"
)

// Stars stand for a secret, whatever its length.
const Stars = "***"

// shortestLine keeps the braces and blanks of a secret of many lines from being
// masked wherever they occur.
const shortestLine = 6

// Mask finds some texts without holding them. So it can stay on disk for as long
// as their log does, when the secrets themselves must be gone.
type Mask []pattern

type pattern struct {
	_    struct{} `cbor:",toarray"`
	Size int
	// Sum is that of the bytes. It spares most places in a log their hash.
	Sum  uint8
	Hash [16]byte
}

func hash(text []byte) [16]byte {
	sum := sha256.Sum256(text)
	return [16]byte(sum[:16])
}

// Of masks some values, each of their lines, and the encodings in which programs
// commonly print them.
func Of(values ...string) (m Mask) {
	for _, value := range values {
		quoted, _ := json.Marshal(value) // a string always encodes
		m.add(value, 1)
		m.add(strings.TrimSpace(value), 1)
		for _, form := range []string{
			string(quoted[1 : len(quoted)-1]), strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(value),
			url.QueryEscape(value), url.PathEscape(value), url.User(value).String(), base64.RawStdEncoding.EncodeToString([]byte(value)),
		} {
			m.add(form, shortestLine)
		}
		for line := range strings.Lines(value) {
			m.add(strings.TrimSpace(line), shortestLine)
		}
	}
	return m
}

func (m *Mask) add(text string, shortest int) {
	p := pattern{Size: len(text), Sum: sums([]byte(text))[len(text)], Hash: hash([]byte(text))}
	if len(text) >= shortest && !slices.Contains(*m, p) {
		*m = append(*m, p)
	}
}

// sums has, at each offset, the sum of the bytes before it.
func sums(text []byte) []uint8 {
	before := make([]uint8, len(text)+1)
	for i, b := range text {
		before[i+1] = before[i] + b
	}
	return before
}

// Longest is the size of the longest text that it finds.
func (m Mask) Longest() (size int) {
	for _, p := range m {
		size = max(size, p.Size)
	}
	return size
}

// Apply returns text from an offset on, with its secrets masked. That includes
// the rest of one that begins before the offset.
func (m Mask) Apply(text []byte, from int) []byte {
	before, hidden := sums(text), make([]bool, len(text))
	for _, p := range m {
		for start, marked := max(0, from-p.Size), 0; start+p.Size <= len(text); start++ {
			if end := start + p.Size; before[end]-before[start] == p.Sum && hash(text[start:end]) == p.Hash {
				for marked = max(marked, start); marked < end; marked++ {
					hidden[marked] = true
				}
			}
		}
	}
	var out bytes.Buffer
	for i := from; i < len(text); i++ {
		if !hidden[i] {
			out.WriteByte(text[i])
		} else if i == from || !hidden[i-1] {
			out.WriteString(Stars)
		}
	}
	return out.Bytes()
}
