// Package corpus generates a code host in miniature: repositories, forks,
// vendored trees, owners, teams and the pushes that follow.
//
// Everything is a pure function of a Spec and of the source that the Model was
// learned from. Any repository, file or later revision can be computed alone, in
// any order and on any machine, so a loader needs no coordination and a checker
// needs no record of what was loaded. Only integer arithmetic is used, because
// floating-point functions differ between processors.
package corpus

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Spec sizes a corpus. It holds about Repos × MeanFiles × 8 KB, a fifth of it unique.
// MeanFiles leaves out the licence, the plant and the shared files: about three more.
type Spec struct {
	Seed      uint64
	Repos     int
	MeanFiles int
	// MonorepoFiles is the size of one more repository, if it isn't 0.
	MonorepoFiles int
	// MonorepoFileBytes is the mean size of that repository's files.
	MonorepoFileBytes int
}

// Corpus is immutable and safe for concurrent use.
type Corpus struct {
	Spec
	*Model
}

// New returns the corpus that a model writes for a spec.
func New(model *Model, spec Spec) (*Corpus, error) {
	if spec.Repos < 1 || spec.MeanFiles < 1 {
		return nil, errors.New("a corpus needs at least one repository, and a mean of at least one file in each")
	}
	if spec.MonorepoFiles < 0 || spec.MonorepoFiles > 0 && spec.MonorepoFileBytes < 1 {
		return nil, errors.New("a monorepo needs a positive number of files, of a positive size")
	}
	return &Corpus{Spec: spec, Model: model}, nil
}

// The labels that keep the corpus's random streams apart.
const (
	labelRepo = iota + 1
	labelFork
	labelTree
	labelLibrary
	labelOwner
	labelLicense
	labelShared
	labelMonorepo
	labelFolder
	labelFile
	labelPush
	labelText
)

func (c *Corpus) stream(label uint64, index int) stream {
	return newStream(c.Seed, label, index)
}

// Named returns the repository of that name, if the corpus has one.
func (c *Corpus) Named(name string) (*Repo, bool) {
	if name == MonorepoName && c.MonorepoFiles > 0 {
		return c.Monorepo(), true
	}
	index, ok := lastNumber(name)
	if !ok {
		return nil, false
	}
	repo := c.Repo(index)
	return repo, repo.Name == name
}

// Commit names a repository's revision. Revision 0 is the one first loaded.
func Commit(revision int) string { return "rev" + strconv.Itoa(revision) }

// Revision undoes Commit.
func Revision(commit string) (int, error) {
	digits, ok := strings.CutPrefix(commit, "rev")
	revision, err := strconv.ParseUint(digits, 10, 31)
	if !ok || err != nil {
		return 0, fmt.Errorf("%q is not a commit of a generated repository", commit)
	}
	return int(revision), nil
}

// lastNumber reads the last run of digits in s. Generated words have none, so
// that is how a name leads back to what it names.
func lastNumber(s string) (int, bool) {
	const digits = "0123456789"
	s = s[:strings.LastIndexAny(s, digits)+1]
	n, err := strconv.ParseUint(s[len(strings.TrimRight(s, digits)):], 10, 31)
	return int(n), err == nil
}
