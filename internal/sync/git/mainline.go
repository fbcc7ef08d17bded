package git

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// A mainline is listed in pieces that grow from firstCommits, which covers nearly any push, to mostCommits, which git lists in a tenth of a second.
	firstCommits, mostCommits = 32, 8192
	listGrowth                = 4
)

// Commit is one of a mainline: a commit and its first parents.
type Commit struct {
	// Parent is "" for the last that the repository has.
	ID, Parent string
	// Time is the committer's.
	Time time.Time
}

// mainline lists a commit's as far as it is needed, newest first.
type mainline struct {
	repo    Repo
	commits []Commit
	// next is the first commit that isn't listed, or "" at the end.
	next string
	// isCut says that it has ended at the edge of a shallow clone. What that commit changed is unknown, so it isn't listed.
	isCut bool
}

// grow lists more commits. It must not have ended.
func (m *mainline) grow(ctx context.Context) error {
	count := min(max(firstCommits, (listGrowth-1)*len(m.commits)), mostCommits)
	listing, err := m.repo.Run(ctx, "rev-list", "--first-parent", "--parents", "--timestamp", "--max-count="+strconv.Itoa(count), m.next, "--")
	if err != nil {
		return err
	}
	for line := range strings.SplitSeq(listing, "\n") {
		words := append(strings.Fields(line), "")
		if len(words) < 3 || !IsID(words[1]) {
			return fmt.Errorf("git rev-list wrote %.100q", line)
		}
		seconds, err := strconv.ParseUint(words[0], 10, 32)
		if err != nil {
			seconds = 0 // Git has read no sensible time either.
		}
		m.commits, m.next = append(m.commits, Commit{words[1], words[2], time.Unix(int64(seconds), 0).UTC()}), words[2]
	}
	if m.next != "" {
		return nil
	}
	last := len(m.commits) - 1
	stored, err := m.repo.Run(ctx, "cat-file", "commit", m.commits[last].ID)
	headers, _, _ := strings.Cut(stored, "\n\n")
	if strings.Contains(headers, "\nparent ") {
		m.commits, m.isCut = m.commits[:last], true
	}
	return err
}

// newerThan counts the commits that come after one. It is not ok if that isn't known to be on the mainline.
func (m *mainline) newerThan(id string) (count int, ok bool) {
	i := slices.IndexFunc(m.commits, func(c Commit) bool { return c.Parent == id })
	return i + 1, i >= 0
}

// fork finds where the mainline of another commit joins. It counts the commits that only this one has, and returns those that only the other has.
// It is not ok if the repository shows no such place.
func (m *mainline) fork(ctx context.Context, other string) (own int, theirs []Commit, ok bool, err error) {
	head := m.next
	rival := mainline{repo: m.repo, next: other}
	for m.next != "" || rival.next != "" {
		if m.next != "" {
			if err := m.grow(ctx); err != nil {
				return 0, nil, false, err
			}
		}
		if own, ok := m.newerThan(other); ok {
			return own, nil, true, nil
		}
		if rival.next != "" && rival.grow(ctx) != nil { // A force-push has replaced it, and git has pruned it.
			rival.next = ""
		}
		newerThan := map[string]int{head: 0}
		for i, c := range m.commits {
			newerThan[c.Parent] = i + 1
		}
		for i, c := range rival.commits {
			if own, isShared := newerThan[c.Parent]; isShared && c.Parent != "" {
				return own, rival.commits[:i+1], true, nil
			}
		}
	}
	return 0, nil, false, nil
}

// Fork returns the newest commit that is on the mainlines of both head and other, or "" if the repository shows none. other may be any text.
func (r Repo) Fork(ctx context.Context, head, other string) (string, error) {
	if other == head {
		return head, nil
	}
	if !IsID(other) {
		return "", nil
	}
	_, theirs, ok, err := (&mainline{repo: r, next: head}).fork(ctx, other)
	switch {
	case !ok:
		return "", err
	case len(theirs) == 0:
		return other, nil
	}
	return theirs[len(theirs)-1].Parent, nil
}
