package process

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk/files"
)

// nobody is the kernel's overflow user and group, which own nothing.
const nobody = 65534

// Apps' own users come from a range that neither distributions nor systemd hand out.
const firstAppID, appIDs = 0x7000_0000, 1 << 24

// account is who a process runs as. Both numbers are -1 for the agent's own user.
type account struct{ uid, gid int }

var agentsOwn = account{-1, -1}

// accounts decides who apps run as.
type accounts struct {
	// common is the user of every app that has none of its own.
	common account
	// register has a link from each app's own user id to its name. It is empty
	// where apps cannot have their own.
	register string
}

func openAccounts(name, register string) (accounts, error) {
	uid, gid, err := lookUp(name)
	switch {
	case err != nil:
		return accounts{}, err
	case uid == os.Geteuid():
		return accounts{common: agentsOwn}, nil
	case os.Geteuid() != 0:
		return accounts{}, fmt.Errorf("only an agent that runs as root can run apps as %s", name)
	case name != "":
		return accounts{common: account{uid, gid}}, nil
	}
	if err := os.MkdirAll(register, 0o700); err != nil {
		return accounts{}, err
	}
	if errors.Is(os.Lchown(register, -1, firstAppID), unix.EINVAL) { // a user namespace lacks the range
		register = ""
	}
	return accounts{common: account{uid, gid}, register: register}, nil
}

// of returns an app's user. It follows from the name, so it is the same on every
// machine unless two names collide. No id is ever given to a second app, which
// could inherit the first one's files and stray processes.
func (a accounts) of(app string) (account, error) {
	if a.register == "" {
		return a.common, nil
	}
	sum := digest.Of([]byte(app))
	for n := binary.BigEndian.Uint32(sum[:]); ; n++ {
		id := firstAppID + int(n%appIDs)
		link := filepath.Join(a.register, strconv.Itoa(id))
		if err := os.Symlink(app, link); !errors.Is(err, fs.ErrExist) {
			return account{id, id}, errors.Join(err, files.SyncDir(a.register))
		}
		if holder, err := os.Readlink(link); err != nil || holder == app {
			return account{id, id}, err
		}
	}
}

// IsAppUser reports whether a user id is among those that are given to process apps.
func IsAppUser(uid int) bool { return uid >= firstAppID && uid < firstAppID+appIDs }

func lookUp(name string) (uid, gid int, err error) {
	if name == "" && os.Geteuid() == 0 {
		return nobody, nobody, nil
	} else if name == "" {
		return os.Geteuid(), os.Getegid(), nil
	}
	if number, err := strconv.ParseUint(name, 10, 31); err == nil {
		return int(number), int(number), nil
	}
	found, err := user.Lookup(name)
	if err != nil {
		return 0, 0, err
	}
	uid, uidErr := strconv.Atoi(found.Uid)
	gid, gidErr := strconv.Atoi(found.Gid)
	return uid, gid, errors.Join(uidErr, gidErr)
}

// userFiles are those in /etc that name users and groups.
var userFiles = []string{"passwd", "group"}

// writeUsers makes a launch's copies of userFiles, which also have its own user.
// Programs such as initdb and ssh refuse to run as a user with no name.
//
// The number leads to lodestar-APP. If it led to the app's bare name, a deployer
// could pick one that sudo or cron trusts. That name, which is in USER, only leads to the number.
func (n *native) writeUsers(launch Launch, runAs account) error {
	if !n.canMount {
		return nil
	}
	tails := []string{fmt.Sprintf(":x:%d:%d::%s:/bin/sh\n", runAs.uid, runAs.gid, launch.Data), fmt.Sprintf(":x:%d:\n", runAs.gid)}
	if strings.ContainsAny(launch.Data, ":\n") {
		tails[0] = fmt.Sprintf(":x:%d:%d::/:/bin/sh\n", runAs.uid, runAs.gid)
	}
	for i, name := range userFiles {
		machines, err := os.ReadFile("/etc/" + name)
		if _, unknown := user.LookupId(strconv.Itoa(runAs.uid)); err != nil || unknown == nil {
			continue
		}
		// The first line with a name or number wins, so the machine's own users stay as they are.
		text := strings.TrimSuffix(string(machines), "\n") + "\nlodestar-" + launch.App + tails[i] + launch.App + tails[i]
		path := n.Own("run", launch.ID, name)
		if err := errors.Join(os.WriteFile(path, []byte(text), 0o644), os.Chmod(path, 0o644)); err != nil {
			return err
		}
	}
	return nil
}
