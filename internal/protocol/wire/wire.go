// Package wire is the one CBOR encoding of stored and transmitted values.
// Hashes and signatures are taken over it, so its options can never change.
package wire

import (
	"bytes"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
)

var encoder, decoder, ownDecoder = modes()

func modes() (_ cbor.UserBufferEncMode, bounded, unbounded cbor.DecMode) {
	options := cbor.CoreDetEncOptions()
	options.Time = cbor.TimeUnixDynamic
	enc, err := options.UserBufferEncMode()
	if err != nil {
		panic(err)
	}
	// A Go string holds any bytes, as a file's name does, and Encode writes them as they are.
	limits := cbor.DecOptions{MaxArrayElements: 1 << 22, MaxMapPairs: 1 << 22, UTF8: cbor.UTF8DecodeInvalid}
	if bounded, err = limits.DecMode(); err != nil {
		panic(err)
	}
	limits.MaxArrayElements, limits.MaxMapPairs = math.MaxInt32, math.MaxInt32
	if unbounded, err = limits.DecMode(); err != nil {
		panic(err)
	}
	return enc, bounded, unbounded
}

// Encode is deterministic: equal values give equal bytes. It panics on a type
// that CBOR cannot hold, which is a mistake in the program.
func Encode(value any) []byte {
	data, err := encoder.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("wire: encoding %T: %v", value, err))
	}
	return data
}

// EncodeLarge is Encode for a value of about some size, which it does not copy again and again as it grows.
func EncodeLarge(value any, size int) []byte {
	buffer := bytes.NewBuffer(make([]byte, 0, size))
	if err := encoder.MarshalToBuffer(value, buffer); err != nil {
		panic(fmt.Sprintf("wire: encoding %T: %v", value, err))
	}
	return buffer.Bytes()
}

// Decode reads untrusted bytes. It ignores fields that T lacks, so that nodes
// of different versions work together. Text need not be UTF-8.
func Decode[T any](data []byte) (T, error) { return decode[T](decoder, data) }

// DecodeOwn reads what the caller encoded itself. Unlike Decode it takes lists
// of any length, as Encode does.
func DecodeOwn[T any](data []byte) (T, error) { return decode[T](ownDecoder, data) }

func decode[T any](mode cbor.DecMode, data []byte) (T, error) {
	var value T
	if err := mode.Unmarshal(data, &value); err != nil {
		return value, fmt.Errorf("decoding %T: %w", value, err)
	}
	return value, nil
}
