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

// Entries gives what to put in the log for an encoded command, in order. The last one's Result is the command's, unless it is Void.
//
// A wide fleet with its plan is more than one entry holds. The fleet is one record, and so must
// fit by itself, or no replica could copy it. Any other long command is left for the log to refuse.
func Entries(l *Ledger, data []byte) [][]byte {
	if len(data) <= replica.MaxCommand {
		return [][]byte{data}
	}
	command := read[Command](data)
	if len(data)-len(command.charter().Plan) > replica.MaxCommand || !readsLongCommands(max(l.Format(), command.Needs().Format)) {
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
