//go:build linux && stress

package damage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// The checker's repositories are young and small. These are written once, so that their bytes grow old
// in segments, checkpoints and trees, and every answer about them is known beforehand.
const (
	openRepo = "witness/open"
	shutRepo = "witness/shut" // was public once
	goneRepo = "witness/gone" // was deleted
	commit   = "current"      // which replaced another
	// canaryFiles gives each shard a few pages of text.
	canaryFiles = 200
)

// errWrong marks an answer that no fault excuses.
var errWrong = errors.New("wrong answer")

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errWrong, fmt.Sprintf(format, args...))
}

type canaries struct {
	admin *contract.Client
	// revoked holds a token that could once read shutRepo.
	revoked *contract.Client
}

func canaryFile(repo, commit string, i int) contract.File {
	content := fmt.Sprintf("lantern %d of %s at %s\n", i, repo, commit)
	for line := range 12 {
		content += contract.BlobID(fmt.Sprint(content, line)) + "\n"
	}
	return contract.File{Path: fmt.Sprintf("f%d.txt", i), Content: content}
}

func newCanaries(t *testing.T, admin *contract.Client) canaries {
	ctx := t.Context()
	for _, repo := range []string{openRepo, shutRepo, goneRepo} {
		require.NoError(t, admin.PutRepo(ctx, repo, contract.Settings{Public: true}))
		for _, id := range []string{"replaced", commit} {
			push := contract.Push{Repo: repo, Commit: id, Full: true, Wait: true}
			for i := range canaryFiles {
				push.Files = append(push.Files, canaryFile(repo, id, i))
			}
			_, err := admin.Push(ctx, push)
			require.NoError(t, err)
		}
	}
	token, err := admin.NewToken(ctx, "leaver", 24*3600)
	require.NoError(t, err)
	require.NoError(t, admin.PutRepo(ctx, shutRepo, contract.Settings{Readers: []string{"user:leaver"}}))
	require.NoError(t, admin.DeleteRepo(ctx, goneRepo))
	_, err = admin.JSON(ctx, http.MethodDelete, "/api/v1/tokens", map[string]string{"token": token})
	require.NoError(t, err)
	return canaries{admin, admin.As(token)}
}

// audit returns nil if every answer is right and whole. Its error is errWrong if some answer is neither
// that, nor says that it is incomplete.
func (w canaries) audit(ctx context.Context) error {
	var failures []error
	for _, query := range []string{`lantern`, `/lant[a-f]rn \d+ of/`, `org:witness path:.txt`} {
		failures = append(failures, finds(ctx, w.admin, query, openRepo, shutRepo), finds(ctx, w.admin.As(""), query, openRepo))
	}
	_, err := w.revoked.Repo(ctx, shutRepo, "")
	failures = append(failures, refused(err, http.StatusUnauthorized, "a revoked token"))
	_, err = w.admin.Repo(ctx, goneRepo, "")
	failures = append(failures, refused(err, http.StatusNotFound, "a deleted repository"))
	return errors.Join(append(failures, w.lists(ctx, openRepo), w.lists(ctx, shutRepo))...)
}

// excusable returns a call's error, marked as wrong unless an outage explains it.
func excusable(err error, what string) error {
	if slices.Contains([]int{0, http.StatusTooManyRequests, http.StatusServiceUnavailable}, contract.StatusOf(err)) {
		return fmt.Errorf("%s: %w", what, err)
	}
	return wrong("%s gets status %d: %v", what, contract.StatusOf(err), err)
}

func refused(err error, status int, what string) error {
	if contract.StatusOf(err) == status {
		return nil
	}
	return excusable(err, what)
}

// finds requires every file of these repositories, and no other.
func finds(ctx context.Context, caller *contract.Client, query string, repos ...string) error {
	page, err := caller.Search(ctx, contract.Search{Query: query, Limit: 1000, TimeoutMS: 10_000})
	if err != nil {
		return excusable(err, query)
	}
	lacking := map[contract.Location]string{}
	for _, repo := range repos {
		for i := range canaryFiles {
			file := canaryFile(repo, commit, i)
			lacking[contract.Location{Repo: repo, Commit: commit, Path: file.Path}] = file.Content
		}
	}
	for _, result := range page.Results {
		content, expected := lacking[result.Locations[0]]
		delete(lacking, result.Locations[0])
		firstLine, _, _ := strings.Cut(content, "\n")
		linesFit := strings.HasPrefix(query, "org:") || len(result.Lines) == 1 && result.Lines[0].Text == firstLine
		if !expected || len(result.Locations) > 1 || result.Blob != contract.BlobID(content) || !linesFit {
			return wrong("%s, asked by a reader of %v, finds %+v", query, repos, result)
		}
	}
	outage := page.Has(contract.ReasonMissing) || page.Has(contract.ReasonBudget)
	switch {
	case page.Has(contract.ReasonDamaged):
		return wrong("%v are withheld as damaged", page.Damaged)
	case outage:
		return fmt.Errorf("%s is partial: %+v", query, page.Coverage)
	case len(lacking) > 0:
		return wrong("%s lacks %d files of %v, with %+v", query, len(lacking), repos, page.Coverage)
	}
	return nil
}

// lists reads a repository's stored tree.
func (w canaries) lists(ctx context.Context, repo string) error {
	tree, err := w.admin.Tree(ctx, repo, "")
	if err != nil {
		return excusable(err, "the tree of "+repo)
	}
	blobs := map[string]string{}
	for _, entry := range tree.Entries {
		blobs[entry.Name] = entry.Blob
	}
	for i := range canaryFiles {
		file := canaryFile(repo, commit, i)
		if blobs[file.Path] != contract.BlobID(file.Content) || len(tree.Entries) != canaryFiles || tree.Commit != commit {
			return wrong("the tree of %s has %d entries at %q, and %q for %s", repo, len(tree.Entries), tree.Commit, blobs[file.Path], file.Path)
		}
	}
	return nil
}

// watch audits until stop is called, or until an answer is wrong, which fails the test.
func (w canaries) watch(t *testing.T) (stop func()) {
	const every = 200 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			if err := w.audit(ctx); errors.Is(err, errWrong) {
				t.Errorf("%s %v", clock(), err)
				return
			}
			time.Sleep(every)
		}
	}()
	return func() {
		cancel()
		<-done
	}
}
