package release

import "hash/maphash"

// QuickSum tells whether bytes are still those that this process has seen to be a chunk, at a tenth of the cost of its
// hash. Its key is drawn at each start and never leaves memory, so nobody can choose bytes that pass. Zero is of no bytes.
type QuickSum uint64

var quickSeed = maphash.MakeSeed()

// QuickSumOf sums data.
func QuickSumOf(data []byte) QuickSum { return QuickSum(maphash.Bytes(quickSeed, data) | 1) }
