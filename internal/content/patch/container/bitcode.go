package container

import (
	"io"

	"lodestar/internal/content/patch/bitcode"
	"lodestar/internal/content/patch/scratch"
)

// Bitcode is converted in memory. A module is seldom a tenth of this size.
const maxBitcode, maxBitcodeText = 8 << 20, 16 << 20

func (o Opener) openBitcode(data scratch.Blob) ([]Part, error) {
	packed, err := readRange(data, 0, data.Size(), maxBitcode)
	if err != nil {
		return nil, err
	}
	text, err := bitcode.Unpack(packed, min(4*len(packed), maxBitcodeText-len(packed)))
	if err != nil {
		return nil, err
	}
	kept, err := o.Store.Keep(text)
	return []Part{{Name: ":text", Data: kept}}, err
}

func closeBitcode(w io.Writer, part scratch.Blob) error {
	text, err := readRange(part, 0, part.Size(), maxBitcodeText+maxField)
	if err != nil {
		return err
	}
	packed, err := bitcode.Pack(text, maxBitcode)
	if err == nil {
		_, err = w.Write(packed)
	}
	return err
}
