// Package login gets the command line a user's token through their browser, and keeps it.
package login

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
)

// Login is a token, and the only server that it is sent to.
type Login struct {
	Server string `json:"server"`
	Token  string `json:"token"`
}

// Saved is a user's logins, the newest first.
type Saved []Login

func savedPath() (string, error) {
	dir, err := os.UserConfigDir()
	return filepath.Join(dir, "spur", "logins.json"), err
}

// Load returns none for a user who has never logged in, or who has no home.
func Load() (saved Saved, err error) {
	path, err := savedPath()
	if err != nil {
		return nil, nil //nolint:nilerr // A service may have no home, and then has no login.
	}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(data, &saved) != nil {
		return nil, fmt.Errorf("%s is damaged: delete it, and run 'spur login' again", path)
	}
	return saved, nil
}

// Find returns the login for a server, or the newest if server is "".
func (saved Saved) Find(server string) (Login, bool) {
	for _, login := range saved {
		if server == "" || login.Server == strings.TrimRight(server, "/") {
			return login, true
		}
	}
	return Login{}, false
}

// Save makes a login the newest, in place of any for its server. One with no token only removes that.
func Save(login Login) error {
	path, err := savedPath()
	if err != nil {
		return err
	}
	saved, err := Load()
	if err != nil {
		return err
	}
	saved = slices.DeleteFunc(saved, func(old Login) bool { return old.Server == login.Server })
	if login.Token != "" {
		saved = slices.Insert(saved, 0, login)
	}
	data, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o600, renameio.WithStaticPermissions(0o600))
}
