package mix

// Frequency is the chance of a 1 in one context, learnt by counting. It is for data
// whose few contexts are known, where mixing would cost far more time than it saves
// bytes. The zero Frequency is even odds.
type Frequency struct {
	lean  int32 // the chance less a half, of 1<<24
	count uint16
}

// longestMemory is the count past which old bits begin to fade.
const longestMemory = 1023

var reciprocals = func() (r [longestMemory + 1]int64) {
	for count := range r {
		r[count] = 2 << 16 / int64(2*count+3)
	}
	return r
}()

// Counted codes one bit by a Frequency alone, and updates it.
func (c *Coder) Counted(f *Frequency, bit uint32) uint32 {
	bit = c.bit(bit, min(max(f.lean>>8+1<<15, 4), 1<<16-4))
	f.lean += int32(int64(int32(bit<<24)-1<<23-f.lean) * reciprocals[f.count] >> 16)
	f.count = min(f.count+1, longestMemory)
	return bit
}
