package git

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"regexp"
)

// partBytes is as much of a file as tells whether it is git's.
const partBytes = 4096

// gitFiles are the files of a git directory, with what each holds. Their names alone are too common.
var gitFiles = map[string]*regexp.Regexp{
	"HEAD":        regexp.MustCompile(`^(ref: refs/|[0-9a-f]{40})`),
	"config":      regexp.MustCompile(`(?im)^\s*repositoryformatversion\s*=`),
	"packed-refs": regexp.MustCompile(`^# pack-refs`),
}

// gitFolders are the folders of a git directory that others seldom have.
var gitFolders = []string{"objects/pack", "refs/heads"}

// Find returns the repository at path, which may be damaged. It doesn't look in the folders above.
func Find(path string) (Repo, bool) {
	if dotGit := filepath.Join(path, ".git"); exists(dotGit) {
		return Repo{Dir: dotGit}, true
	}
	if !IsBare(path) {
		return Repo{}, false
	}
	return Repo{Dir: path}, true
}

// IsBare reports whether path is itself a git directory, or what is left of one. That is
// no plain folder either: its config may hold a login, and its objects hold every branch.
func IsBare(path string) bool {
	if exists(filepath.Join(path, "HEAD")) && exists(filepath.Join(path, "objects")) && exists(filepath.Join(path, "refs")) {
		return true
	}
	parts := 0
	for name, content := range gitFiles {
		if content.Match(startOf(filepath.Join(path, name))) {
			parts++
		}
	}
	for _, name := range gitFolders {
		if exists(filepath.Join(path, name)) {
			parts++
		}
	}
	return parts >= 2
}

// startOf returns the first bytes of a regular file, or nil if it can't be read.
func startOf(path string) []byte {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	var start bytes.Buffer
	_, _ = io.CopyN(&start, file, partBytes) // It may be shorter.
	return start.Bytes()
}

// exists counts a link that leads nowhere.
func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
