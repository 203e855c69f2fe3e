package wire

import (
	"bytes"
	"cmp"
	"reflect"
)

// CompareCopies orders two copies of one value, the fuller last. An older program stores
// a value again without the fields that it does not know, and such a copy is the shorter.
func CompareCopies[T any](x, y T) int {
	if reflect.DeepEqual(x, y) {
		return 0
	}
	a, b := Encode(x), Encode(y)
	return cmp.Or(cmp.Compare(len(a), len(b)), bytes.Compare(a, b))
}
