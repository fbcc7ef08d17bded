// Package local lets the command line find the cluster that `spur up` started
// for this user, so that it needs no flags.
//
// The note is there only while the cluster runs, and counts only while its
// writer holds a lock on it. After a crash anything may be listening on the old
// port, and must not be sent the admin token.
package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/spur-search/spur/internal/base/secret"
)

// Cluster is a running `spur up`.
type Cluster struct {
	URL string `json:"url"`
	// Address is the IP address and port at which it listens. A name in URL may stand for others too.
	Address string `json:"address"`
	// TokenFile is the absolute path of the admin token.
	TokenFile string `json:"token_file"`
}

// Dir returns the folder of this user's notes.
func Dir() (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	return filepath.Join(cache, "spur", "running"), nil
}

// Announce leaves a note in dir, which counts until withdraw is called or the process ends.
func Announce(dir string, cluster Cluster) (withdraw func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	note, err := json.Marshal(cluster)
	if err != nil {
		return nil, err
	}
	// Names sort by age. The lock is taken before the note gets its name, so no reader clears it away.
	name := filepath.Join(dir, strconv.FormatInt(time.Now().UnixNano(), 10)+"-"+strconv.Itoa(os.Getpid()))
	if err := renameio.WriteFile(name, note, 0o600); err != nil {
		return nil, err
	}
	lock := flock.New(name)
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	if err := os.Rename(name, name+".json"); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return func() {
		_ = os.Remove(name + ".json") // A note left behind has no lock, and so doesn't count.
		_ = lock.Close()
	}, nil
}

// Running lists the clusters that are announced in dir, newest first. It clears
// away the notes of processes that have ended.
func Running(dir string) ([]Cluster, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var clusters []Cluster
	for _, entry := range slices.Backward(entries) {
		path := filepath.Join(dir, entry.Name())
		if filepath.Ext(path) != ".json" || !held(path) {
			continue
		}
		var cluster Cluster
		if note, err := os.ReadFile(path); err == nil && json.Unmarshal(note, &cluster) == nil {
			clusters = append(clusters, cluster)
		}
	}
	return clusters, nil
}

// held reports whether a note's writer still runs, and removes the note if not.
func held(path string) bool {
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	if free {
		_ = os.Remove(path) // Otherwise the next reader tries again.
	}
	return err == nil && !free
}

// Token reads the cluster's admin token: the first, while it is being rotated.
func (c Cluster) Token() (string, error) {
	token, err := secret.Token(c.TokenFile)
	if err != nil {
		return "", fmt.Errorf("reading the admin token of %s: %w", c.URL, err)
	}
	return token, nil
}
