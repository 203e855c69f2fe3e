package delta

import "lodestar/internal/platform/cursor"

// Slow reports, from its head, whether a delta is of a coder that models its bytes. The others decode about as fast as a LAN carries the result.
func Slow(head []byte) bool {
	return len(head) >= HeadSize && !isSwift(head) && string(head[:HeadSize]) != swiftFloatsHead
}

// Processor seconds for each MB: of arithmetic code, of targets that it edits, and of floats.
const codeSeconds, editedSeconds, floatSeconds = 16, 0.1, 0.08

// Work says about how many processor seconds a Slow delta takes to decode, and how many cores it can keep busy.
func Work(delta []byte, sourceSize, targetSize int) (seconds float64, lanes int) {
	if string(delta[:HeadSize]) == floatsHead {
		return floatSeconds * float64(targetSize) / 1e6, 1
	}
	lanes, code := 1+int(delta[1]>>5), len(delta)
	in := cursor.Over(delta[HeadSize:])
	for range lanes - 1 {
		in.Count(targetSize)
		in.Take(guardSize)
	}
	for lane := 0; lane < lanes && delta[0]&flagStored != 0; lane++ {
		code -= len(in.Take(in.Count(in.Len())))
		if lane < lanes-1 {
			in.Take(in.Count(in.Len()))
		}
	}
	return (codeSeconds*float64(code) + editedSeconds*float64(min(sourceSize, targetSize))) / 1e6, lanes
}
