package shim

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"strings"
)

// An agent that has restarted has no pipe to the shim, and reads the outcome from a file. A full disk has no
// block for that. It still takes a symbolic link whose target fits in the inode, so such a link has the gist.
const (
	gistSuffix = ".gist"
	gistFormat = "%t %t %t %d"
	// longestGist is what an inode of ext4 has room for.
	longestGist = 59
)

// saveOutcome leaves nothing only if the disk takes no new name either.
func saveOutcome(path string, o *Outcome) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil && errors.Join(gob.NewEncoder(file).Encode(News{Outcome: o}), file.Close()) == nil {
		return
	}
	gist := fmt.Sprintf(gistFormat+":%s", o.OutOfMemory, o.TimedOut, o.Interrupted, o.Errno, o.Problem)
	_ = os.Symlink(gist[:min(len(gist), longestGist)], path+gistSuffix)
}

// ReadOutcome reads the file that a Request named. It is nil if the shim left none.
func ReadOutcome(path string) *Outcome {
	file, err := os.Open(path)
	if err != nil {
		return readGist(path)
	}
	defer file.Close()
	var news News
	if gob.NewDecoder(file).Decode(&news) != nil {
		return readGist(path)
	}
	return news.Outcome
}

func readGist(path string) *Outcome {
	gist, err := os.Readlink(path + gistSuffix)
	if err != nil {
		return nil
	}
	facts, problem, _ := strings.Cut(gist, ":")
	o := &Outcome{Problem: problem, Unlogged: "\nlodestar: the disk was full, so its last output may be missing\n"}
	if _, err := fmt.Sscanf(facts, gistFormat, &o.OutOfMemory, &o.TimedOut, &o.Interrupted, &o.Errno); err != nil {
		return nil
	}
	return o
}
