package container

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"

	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/process"
)

const nobody = 65534

type user struct {
	uid, gid uint32
	groups   []uint32
	// home is empty if the image has none for it.
	home string
}

// chooseUser prefers the spec's user to the image's. Only the spec can choose
// root, and only in a way that the ground can see.
func chooseUser(root string, app spec.App, inImage string, fallback user) (user, error) {
	name := cmp.Or(app.User, inImage)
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
	const name, number, primaryGroup, members, home = 0, 2, 3, 3, 5
	who, group, _ := strings.Cut(text, ":")
	users, groups := table(root, "etc/passwd", home+1), table(root, "etc/group", members+1)
	// As in docker, a number that the image does not know is in group 0.
	entry := []string{number: who, primaryGroup: "0"}
	if who == "root" {
		entry[number] = "0"
	}
	if i := slices.IndexFunc(users, func(row []string) bool { return row[name] == who || row[number] == who }); i >= 0 {
		entry, found.home = users[i], users[i][home]
	}
	gid := cmp.Or(group, entry[primaryGroup])
	for _, row := range groups {
		if row[name] == group {
			gid = row[number]
		}
		if id, ok := parseID(row[number]); ok && group == "" && entry[name] != "" && slices.Contains(strings.Split(row[members], ","), entry[name]) {
			found.groups = append(found.groups, id)
		}
	}
	var ok bool
	if found.uid, ok = parseID(entry[number]); !ok {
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

// table reads the rows of a file that have enough fields. An image may have no such file.
func table(root, name string, fields int) (rows [][]string) {
	const largest = 4 << 20
	path, err := securejoin.SecureJoin(root, name)
	if info, absent := os.Lstat(path); err != nil || absent != nil || !info.Mode().IsRegular() || info.Size() > largest {
		return nil
	}
	data, _ := os.ReadFile(path) // names are then unknown, and the caller says so
	for line := range strings.Lines(string(data)) {
		if row := strings.Split(strings.TrimSpace(line), ":"); len(row) >= fields && row[0] != "" {
			rows = append(rows, row)
		}
	}
	return rows
}
