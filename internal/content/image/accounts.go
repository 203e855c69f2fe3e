package image

import "strings"

// Account is a line of an image's /etc/passwd.
type Account struct{ Name, UID, GID, Home string }

// Accounts are all of them.
type Accounts []Account

// ParseAccounts passes over the lines that are none.
func ParseAccounts(passwd string) Accounts {
	accounts := Accounts{}
	for line := range strings.Lines(passwd) {
		if row := strings.Split(strings.TrimSpace(line), ":"); len(row) > 5 && row[0] != "" {
			accounts = append(accounts, Account{Name: row[0], UID: row[2], GID: row[3], Home: row[5]})
		}
	}
	return accounts
}

// Find takes a name or a number.
func (a Accounts) Find(who string) (Account, bool) {
	for _, account := range a {
		if account.Name == who || account.UID == who {
			return account, true
		}
	}
	return Account{}, false
}
