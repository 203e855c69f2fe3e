package container

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"path"
	"slices"
	"sync/atomic"

	"lodestar/internal/content/patch/deflate"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/platform/urgency"
)

// A solid zip has these parts, and then the data of each entry that is apart.
const (
	// solidSkeleton is that of any zip.
	solidSkeleton = iota
	// solidIndex has the number of entries. For each comes its text's size, doubled, plus one if it
	// was inflated, and then its recipe's size. An entry that is apart has only a 1, and then 0.
	solidIndex
	solidText
	solidRecipes
	solidParts
)

const (
	// An entry of apartFrom bytes has a part of its own, in which a program or an archive can be recognised.
	apartFrom = 128 << 10
	// mostJoined bounds the text of any other, which is held in memory.
	mostJoined = 2 << 20
	solidBatch = 128
)

// NamesZip reports whether a file's name is usually that of a zip.
func NamesZip(name string) bool {
	return slices.Contains([]string{".jar", ".war", ".ear", ".jmod", ".zip", ".whl", ".pex", ".pyz", ".apk", ".aar", ".nupkg"}, path.Ext(name))
}

// member says how an entry lies in a solid zip.
type member struct {
	text, recipe int64
	inflated     bool
}

func (m member) apart() bool { return m == member{inflated: true} }

// joiner takes down a batch of entries.
type joiner struct {
	streams
	member, description bytes.Buffer
}

// join adds an entry's text and recipe. One that cannot be rebuilt, or only at length, goes as it is.
func (j *joiner) join(e *zipEntry) (member, error) {
	size := e.data.Size()
	if size >= apartFrom || NamesZip(string(e.name())) || path.Ext(string(e.name())) == ".gz" {
		return member{inflated: true}, e.sum()
	}
	data, err := readRange(e.data, 0, size, apartFrom)
	if err != nil {
		return member{}, err
	}
	m := member{text: size}
	if e.deflated() {
		j.member.Reset()
		j.description.Reset()
		n, err := deflate.Unpack(&j.member, &j.description, bytes.NewReader(data), mostJoined)
		if err == nil && n == size && int64(j.description.Len()) <= 32+size {
			data, m = j.member.Bytes(), member{int64(j.member.Len()), int64(j.description.Len()), true}
			_, _ = j.recipe.Write(j.description.Bytes()) // a Writer keeps its error
		}
	}
	e.setSums(crc32.ChecksumIEEE(data), size, m.text)
	_, err = j.text.Write(data)
	return m, err
}

func (o Opener) openSolid(data scratch.Blob) ([]Part, error) {
	var members []member
	var texts, recipes []scratch.Blob
	var inflated atomic.Int64
	opened, err := o.openZip(data, func(entries []zipEntry) error {
		batches := (len(entries) + solidBatch - 1) / solidBatch
		members, texts, recipes = make([]member, len(entries)), make([]scratch.Blob, batches), make([]scratch.Blob, batches)
		return eachBatch(len(entries), solidBatch, func(from, to int) (err error) {
			j := joiner{streams: o.newStreams()}
			for i := from; i < to; i++ {
				if members[i], err = j.join(&entries[i]); err != nil {
					return err
				} else if inflated.Add(members[i].text) > o.Limit {
					return ErrUnsuitable
				}
			}
			parts, err := j.parts()
			texts[from/solidBatch], recipes[from/solidBatch] = parts[TextPart].Data, parts[RecipePart].Data
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	parts := []Part{
		solidSkeleton: opened[0], solidIndex: {Name: ":index"},
		solidText: {Name: ":text", Data: scratch.Join(texts...)}, solidRecipes: {Name: ":recipe", Data: scratch.Join(recipes...)},
	}
	index := binary.AppendUvarint(nil, uint64(len(members)))
	for i, m := range members {
		if m.inflated {
			index = binary.AppendUvarint(binary.AppendUvarint(index, uint64(2*m.text+1)), uint64(m.recipe))
		} else {
			index = binary.AppendUvarint(index, uint64(2*m.text))
		}
		if m.apart() {
			parts = append(parts, opened[1+i])
		}
	}
	parts[solidIndex].Data, err = o.Store.Keep(index)
	return parts, err
}

func readIndex(r *bufio.Reader) (members []member, err error) {
	count, err := readNumber(r, maxDirectory/centralSize)
	for err == nil && int64(len(members)) < count {
		var n int64
		n, err = readNumber(r, 2*mostJoined+1)
		m := member{text: n / 2, inflated: n%2 == 1}
		if m.inflated && err == nil {
			m.recipe, err = readNumber(r, 32+apartFrom)
		}
		members = append(members, m)
	}
	return members, err
}

func (c Closer) closeSolid(ctx context.Context, w io.Writer, parts []scratch.Blob) error {
	members, err := readIndex(buffered(parts[solidIndex]))
	if err != nil {
		return err
	}
	return closeZip(w, buffered(parts[solidSkeleton]), len(members), func(entries []zipEntry) error {
		// before has the sums of the members that come before each batch.
		var before []member
		sum, apart := member{}, parts[solidParts:]
		for i, m := range members {
			if i%solidBatch == 0 {
				before = append(before, sum)
			}
			sum.text, sum.recipe = sum.text+m.text, sum.recipe+m.recipe
			if m.apart() && len(apart) == 0 {
				return ErrUnsuitable
			} else if m.apart() {
				entries[i].data, apart = apart[0], apart[1:]
			}
		}
		if sum.text != parts[solidText].Size() || sum.recipe != parts[solidRecipes].Size() || len(apart) > 0 {
			return ErrUnsuitable
		}
		return eachBatch(len(entries), solidBatch, func(from, to int) error {
			if err := urgency.Yield(ctx); err != nil {
				return err
			}
			start := before[from/solidBatch]
			text, recipes := slice(parts[solidText], start.text, sum.text), slice(parts[solidRecipes], start.recipe, sum.recipe)
			return c.separate(entries[from:to], members[from:to], buffered(text), buffered(recipes))
		})
	})
}

// separate gives a batch of entries their data and their sums.
func (c Closer) separate(entries []zipEntry, members []member, text io.Reader, recipes *bufio.Reader) error {
	out, ends := c.Store.NewWriter(), make([]int64, len(entries)+1)
	var data []byte
	for i, m := range members {
		data = slices.Grow(data[:0], int(m.text))[:m.text]
		_, err := io.ReadFull(text, data)
		switch {
		case err != nil:
		case m.apart():
			err = entries[i].sum()
		case m.inflated:
			err = deflate.Pack(out, bytes.NewReader(data), m.text, recipes)
		default:
			_, err = out.Write(data)
		}
		if err != nil {
			return err
		}
		ends[i+1] = out.Size()
		if !m.apart() {
			entries[i].setSums(crc32.ChecksumIEEE(data), ends[i+1]-ends[i], m.text)
		}
	}
	packed, err := out.Blob()
	for i, m := range members {
		if !m.apart() {
			entries[i].data = slice(packed, ends[i], ends[i+1])
		}
	}
	return err
}
