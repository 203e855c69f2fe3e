package container

import "lodestar/internal/content/patch/scratch"

// Room waits for the memory that an archive's members will take. It may be nil.
type Room func(bytes int64) error

const (
	// leastAsked spares nearly every archive the wait.
	leastAsked = 8 << 20
	// A zip's members take memory by the length of its directory or its skeleton, and a tar's by their number.
	perDirectoryByte, perSkeletonByte, perTarMember = 8, 4, 200
)

func (r Room) ask(bytes int64) error {
	if r == nil || bytes < leastAsked {
		return nil
	}
	return r(bytes)
}

// RoomToClose asks for what Close will take.
func RoomToClose(f Format, parts []scratch.Blob, room Room) error {
	if f != Zip && f != Solid || len(parts) == 0 {
		return nil
	}
	return room.ask(perSkeletonByte * parts[0].Size())
}
