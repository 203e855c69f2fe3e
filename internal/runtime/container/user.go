package container

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"

	"lodestar/internal/content/image"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/process"
)

const nobody = 65534

type user struct {
	uid, gid uint32
	groups   []uint32
	// home is empty if the image has none for it.
	home string
	// forRoot is set if it is the fallback, and is to own root's files in an image that expects to be root.
	forRoot bool
}

// chooseUser prefers the spec's user to the image's. Only the spec can choose
// root, and only in a way that the ground can see.
func chooseUser(root string, app spec.App, inImage string, fallback user) (user, error) {
	name := cmp.Or(app.User, inImage)
	fallback.forRoot = app.Derived.LikeDocker
	if name == "" {
		return fallback, nil
	}
	switch found, err := lookUp(root, name); {
	case err != nil:
		return user{}, err
	case found.uid == 0 && app.User == "":
		return fallback, nil
	case found.uid == 0 && !app.AsksForRoot():
		return user{}, fmt.Errorf("the image's user %q is root; to run as root, write user: root", name)
	case process.IsAppUser(int(found.uid)):
		return user{}, fmt.Errorf("the user id %d is kept for process apps", found.uid)
	default:
		return found, nil
	}
}

// lookUp resolves USER or USER:GROUP, by name or number, in the image's own files.
func lookUp(root, text string) (found user, err error) {
	const name, number, members = 0, 2, 3
	who, group, _ := strings.Cut(text, ":")
	account, known := image.ParseAccounts(textIn(root, "etc/passwd")).Find(who)
	if !known { // as in docker, a number that the image does not know is in group 0
		account = (image.Account{UID: who, GID: "0"})
		if who == "root" {
			account.UID = "0"
		}
	}
	found.home = account.Home
	gid := cmp.Or(group, account.GID)
	for line := range strings.Lines(textIn(root, "etc/group")) {
		row := strings.Split(strings.TrimSpace(line), ":")
		if len(row) <= members || row[name] == "" {
			continue
		}
		if row[name] == group {
			gid = row[number]
		}
		if id, ok := parseID(row[number]); ok && group == "" && account.Name != "" && slices.Contains(strings.Split(row[members], ","), account.Name) {
			found.groups = append(found.groups, id)
		}
	}
	var ok bool
	if found.uid, ok = parseID(account.UID); !ok {
		return user{}, fmt.Errorf("the image has no user %q", who)
	}
	if found.gid, ok = parseID(gid); !ok {
		return user{}, fmt.Errorf("the image has no group %q", gid)
	}
	return found, nil
}

func parseID(text string) (uint32, bool) {
	id, err := strconv.ParseUint(text, 10, 31)
	return uint32(id), err == nil
}

// textIn reads a file of an image, which may have no such file.
func textIn(root, name string) string {
	path, err := securejoin.SecureJoin(root, name)
	if info, absent := os.Lstat(path); err != nil || absent != nil || !info.Mode().IsRegular() || info.Size() > image.LargestDocument {
		return ""
	}
	data, _ := os.ReadFile(path) // names are then unknown, and the caller says so
	return string(data)
}
