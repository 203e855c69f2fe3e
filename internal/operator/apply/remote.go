package apply

import (
	"os/exec"
	"regexp"
	"strings"

	"lodestar/internal/content/digest"
)

// remoteMark comes before remoteOf in the name of a set.
const remoteMark = "#git-"

// access is what may differ between the URLs of one repository: the scheme, and a login.
var access = regexp.MustCompile(`^([a-z+]+://)?([^@/]*@)?`)

// remoteOf tells the repository that a directory was checked out from. It is empty if git names none.
func remoteOf(dir string) string {
	url, err := exec.Command("git", "-C", dir, "config", "--get", "remote.origin.url").Output()
	if err != nil {
		return ""
	}
	name := strings.TrimSuffix(strings.TrimRight(access.ReplaceAllString(string(url), ""), "/\n"), ".git")
	return digest.Of([]byte(strings.Replace(name, ":", "/", 1))).Short().String()
}
