package message

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// PatchKey is the AES key of one patch, and zero for a patch in the clear. The
// patch's id is the hash of its ciphertext, and is signed, so no tag is needed.
type PatchKey [16]byte

// IsZero reports whether the patch is in the clear.
func (k PatchKey) IsZero() bool { return k == PatchKey{} }

// Stream encrypts or decrypts a patch from the start of one piece on. A key
// serves only one patch, so the counter may start at 0.
func (k PatchKey) Stream(index int) cipher.Stream {
	block, _ := aes.NewCipher(k[:]) // it fails only on a wrong length
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(index)*(PieceSize/aes.BlockSize))
	return cipher.NewCTR(block, counter[:])
}

// Crypt returns a piece's Data encrypted, or decrypted. It leaves data as it is.
func (k PatchKey) Crypt(index int, data []byte) []byte {
	if k.IsZero() {
		return data
	}
	out := make([]byte, len(data))
	k.Stream(index).XORKeyStream(out, data)
	return out
}
