package ledger

import (
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/replica"
)

// longPrefix holds the parts of a command until its last has come. HASH/INDEX
const longPrefix = "long/"

// mostCommand lets all the parts of a command fit in the queue to another replica.
const mostCommand = 96 << 20

// CheckSize is given the command's encoded size. It comes before the question of who leads, so that every replica answers alike.
func (c Command) CheckSize(size int) error {
	most := mostCommand
	if c.Found != nil || c.Amend != nil { // a replica that runs 4.0 copies the fleet in one message
		size, most = size-len(c.charter().Plan), replica.MaxCommand
	}
	if size > most {
		return fmt.Errorf("it takes over %d MiB", most>>20)
	}
	return nil
}

// Entries gives what to put in the log for an encoded command, in order. The last one's Result is the command's, unless it is Void.
// A wide fleet with its plan is more than one entry holds, and so is a wide deploy with a spec for each target.
func Entries(l *Ledger, data []byte) [][]byte {
	if len(data) <= replica.MaxCommand || !readsLongCommands(max(l.Format(), read[Command](data).Needs().Format)) {
		return [][]byte{data}
	}
	return inParts(data, Part{Long: true})
}

func inParts(data []byte, like Part) (entries [][]byte) {
	like.Decision = digest.Of(data).Short()
	parts := slices.Collect(slices.Chunk(data, partBytes))
	for index, part := range parts {
		like.Index, like.Last, like.Data = index, index == len(parts)-1, part
		entries = append(entries, Command{Part: &like}.Encode())
	}
	return entries
}

// gather stores a part. With the last it gives them all, or nil if the log has missed one, and drops any others
// under the prefix. Those were left by proposers that have died, or will find theirs missing.
func gather(tx replica.Tx, prefix string, part Part) (data []byte) {
	own := prefix + part.Decision.String() + "/"
	if !part.Last {
		tx.Set(fmt.Sprintf("%s%08x", own, part.Index), part.Data)
		return nil
	}
	var keys []string
	tx.Scan(prefix, func(key string, value []byte) bool {
		keys = append(keys, key)
		if strings.HasPrefix(key, own) {
			data = append(data, value...)
		}
		return true
	})
	for _, key := range keys {
		tx.Delete(key)
	}
	data = append(data, part.Data...)
	if digest.Of(data).Short() != part.Decision {
		return nil
	}
	return data
}
