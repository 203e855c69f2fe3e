package release

import (
	"fmt"
	"regexp"
)

// pointers are what a checkout has in the place of large files that it has not fetched.
var pointers = []struct {
	form          *regexp.Regexp
	owner, remedy string
}{
	{regexp.MustCompile(`\Aversion https://(git-lfs|hawser)\.github\.com/spec/v1\r?\n(ext-.*\n)*oid sha256:[0-9a-f]{64}\r?\nsize \d+\s*\z`), "Git LFS", "git lfs pull"},
	{regexp.MustCompile(`\A/annex/objects/[A-Z0-9_]+-s\d+--\S+\s*\z`), "git-annex", "git annex get"},
}

// MayBePointer saves reading the files of other sizes.
func MayBePointer(size int64) bool { return size >= 50 && size <= 250 }

// PointerIn is empty unless a file's text is a pointer. It then ends a sentence that begins with the file's name.
func PointerIn(text []byte) string {
	for _, pointer := range pointers {
		if pointer.form.Match(text) {
			return fmt.Sprintf("is a pointer of %s, and not the file itself; run `%s`, or leave it out", pointer.owner, pointer.remedy)
		}
	}
	return ""
}
