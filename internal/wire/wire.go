// Package wire is the one CBOR encoding of stored and transmitted values.
package wire

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

var encoder, decoder = modes()

func modes() (cbor.EncMode, cbor.DecMode) {
	options := cbor.CoreDetEncOptions()
	options.Time = cbor.TimeUnixDynamic
	enc, err := options.EncMode()
	if err != nil {
		panic(err)
	}
	dec, err := cbor.DecOptions{MaxArrayElements: 1 << 22, MaxMapPairs: 1 << 22}.DecMode()
	if err != nil {
		panic(err)
	}
	return enc, dec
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

// Decode reads untrusted bytes. It ignores fields that T lacks, so that nodes
// of different versions work together.
func Decode[T any](data []byte) (T, error) {
	var value T
	if err := decoder.Unmarshal(data, &value); err != nil {
		return value, fmt.Errorf("decoding %T: %w", value, err)
	}
	return value, nil
}
