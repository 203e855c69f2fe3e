package media

import (
	"bufio"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const (
	keyLabel  = "media key"
	frameSize = 256 << 10
)

// Unseal opens a secret that was sealed to the site that reads a file.
type Unseal func(label string, sealed []byte) ([]byte, error)

// Encrypt has Write encrypt the label's releases, under a new key that is sealed
// to their cluster. The label must then be written only once.
func (l *Label) Encrypt(seal func(label string, secret []byte) ([]byte, error)) (err error) {
	rand.Read(l.key[:])
	l.Key, err = seal(keyLabel, l.key[:])
	return err
}

// framer cuts ciphertext into frames, so that its end can be found without the key.
type framer struct {
	w   io.Writer
	sum hash.Hash
}

func (f framer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; rest = rest[min(len(rest), frameSize):] {
		frame := rest[:min(len(rest), frameSize)]
		f.sum.Write(frame)
		if _, err := f.w.Write(appendSized(nil, frame)); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (f framer) Close() error {
	_, err := f.w.Write(f.sum.Sum(appendSized(nil, nil)))
	return err
}

// encrypter starts with the list of releases. Closing it ends the file.
func encrypter(w io.Writer, key message.PatchKey, releases []digest.Sum) (io.WriteCloser, error) {
	out := cipher.StreamWriter{S: key.Stream(0), W: framer{w, sha256.New()}}
	_, err := out.Write(appendSized(nil, wire.Encode(releases)))
	return out, err
}

// deframer reads what a framer wrote. It ends with io.EOF only if all was sound.
type deframer struct {
	in   *bufio.Reader
	sum  hash.Hash
	rest []byte
	err  error
}

func (d *deframer) Read(buf []byte) (int, error) {
	if len(d.rest) == 0 && d.err == nil {
		d.rest, d.err = d.next()
	}
	if d.err != nil {
		return 0, d.err
	}
	n := copy(buf, d.rest)
	d.rest = d.rest[n:]
	return n, nil
}

func (d *deframer) next() ([]byte, error) {
	frame, err := readSized(d.in, frameSize)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	d.sum.Write(frame)
	if err != nil || len(frame) > 0 {
		return frame, err
	}
	switch last, err := io.ReadAll(io.LimitReader(d.in, sha256.Size+1)); {
	case err != nil:
		return nil, err
	case len(last) < sha256.Size:
		return nil, io.ErrUnexpectedEOF
	case string(last) != string(d.sum.Sum(nil)):
		return nil, ErrDamaged
	}
	return nil, io.EOF
}

// Decrypt lets Unload read an encrypted file, and fills in Releases. It does
// nothing to any other file.
func (r *Reader) Decrypt(unseal Unseal) error {
	if !r.locked {
		return nil
	}
	key, err := unseal(keyLabel, r.Key)
	if err != nil || len(key) != len(r.key) {
		return fmt.Errorf("%w: it is for %s of another fleet, or for a key that is not in this node's keys file", ErrWrongSite, r.Site)
	}
	r.in, r.locked = cipher.StreamReader{S: message.PatchKey(key).Stream(0), R: r.in}, false
	list, err := readSized(r.in, maxLabel)
	if err == nil {
		r.Releases, err = wire.Decode[[]digest.Sum](list)
	}
	if err != nil {
		return damaged(err)
	}
	return nil
}
