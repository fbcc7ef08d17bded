//go:build linux && stress

package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func (tr *trial) signIn(user string) *contract.Client {
	token, err := tr.admin.NewToken(tr.Context(), user, 3600)
	require.NoError(tr, err)
	return tr.admin.As(token)
}

// babble returns lines of random short words, the first of which calls an error's constructor.
func babble(random *rand.Rand, size int) string {
	text := []byte("return parseError(s)\n")
	for len(text) < size {
		text = append(text, "abcdefghijklmnopqrstuvwxyz     \n"[random.IntN(32)])
	}
	return string(text)
}

func TestWeakRegexes(t *testing.T) {
	// It requires no literal, it has more states than a DFA can keep, and one file matches it.
	const weak = `/[a-m][a-z ]{18}[n-z] [0-9a-f]{3}\d[a-z]/`
	shape := minimal(2, 1)
	shape.Shards = 64
	// What is affordable depends on the cores, so they must not be this machine's.
	shape.Flags[harness.Shard] = append(shape.Flags[harness.Shard], "--cores", "1")
	tr, random := begin(t, 50, shape), rand.New(rand.NewPCG(50, 0))
	for repo := range 24 {
		push := contract.Push{Repo: fmt.Sprint("bulk/r", repo), Commit: "c", Full: true}
		for i := range 256 {
			push.Files = append(push.Files, contract.File{Path: fmt.Sprint(i), Content: strings.Repeat(babble(random, 4<<10), 14)})
		}
		push.Files = append(push.Files, contract.File{Path: "planted", Content: "abcdefghijklmnopqrsz abc1x\n"})
		require.NoError(t, tr.admin.PutRepo(t.Context(), push.Repo, contract.Settings{Public: true}))
		tr.push(push)
	}
	tr.Await("the bulk to be indexed", func(ctx context.Context) error {
		export, err := tr.admin.Export(ctx, "org:bulk path:planted")
		if err == nil && len(export.Files) != 24 {
			err = fmt.Errorf("%d repositories are", len(export.Files))
		}
		return err
	})

	greedy := tr.signIn("greedy")
	tries := 0
	tr.Await("the cluster to have the time to judge a query", func(ctx context.Context) error {
		began := time.Now()
		page, err := greedy.Search(ctx, contract.Search{Query: weak})
		// A machine that is busy with other tests can use up half of the default timeout, and Spur then says to try again.
		stalled := contract.StatusOf(err) == http.StatusTooManyRequests && time.Since(began) >= time.Second/2
		tries++
		if stalled && tries < harness.StalledTries {
			return err
		}
		refusal, ok := errors.AsType[*contract.Refusal](err)
		require.True(t, ok, "350 MB of candidates give %v, %+v", err, page)
		require.Equal(t, "too_broad", refusal.Code)
		require.Contains(t, refusal.Hint, "repo:")
		return nil
	})
	// What the hint offers works.
	tr.finds(weak+" repo:bulk/r3", 1)

	var floods []func()
	for range 8 {
		floods = append(floods, tr.meanwhile(func(ctx context.Context) error {
			page, err := greedy.Search(ctx, contract.Search{Query: weak + " org:bulk", MaxLocations: 100})
			switch status := contract.StatusOf(err); {
			case status == http.StatusUnprocessableEntity || status == http.StatusTooManyRequests:
				return nil
			case err == nil && !page.Partial && len(page.Results) != 1:
				return fmt.Errorf("a weak query is cut short in silence: %+v", page.Coverage)
			default:
				return err
			}
		}))
	}
	ordinary := tr.signIn("ordinary")
	for range 30 {
		page, err := ordinary.Search(t.Context(), contract.Search{Query: `/\w+Error\(/ org:bulk`, MaxLines: 100, TimeoutMS: longestTimeout})
		require.NoError(t, err)
		require.Equal(t, []string{contract.ReasonLimit}, page.Reasons)
		require.Len(t, page.Results, 50)
	}
	tr.servesFor(brief)
	for _, stop := range floods {
		stop()
	}
	tr.end()
}

func TestOneBlobInManyRepositories(t *testing.T) {
	const (
		repos     = 1500
		path      = "vendor/left-pad.js"
		original  = "leftpad original\n"
		emptyEach = 10
	)
	tr := begin(t, 51, minimal(3, 2))
	name := func(i int) string { return fmt.Sprint("copies/r", i) }
	// holds is each repository's content at path, or "".
	holds := make([]string, repos)
	change := func(commit string, contentOf func(i int) string) {
		var pushes errgroup.Group
		pushes.SetLimit(32)
		for i := range repos {
			content := contentOf(i)
			if content == holds[i] {
				continue
			}
			holds[i] = content
			push := contract.Push{Repo: name(i), Commit: commit, Full: true, Wait: true}
			for e := range emptyEach {
				push.Files = append(push.Files, contract.File{Path: fmt.Sprintf("p%d/__init__.py", e)})
			}
			if content != "" {
				push.Files = append(push.Files, contract.File{Path: path, Content: content})
			}
			pushes.Go(func() error { return errorOf(tr.admin.Push(t.Context(), push)) })
		}
		require.NoError(t, pushes.Wait())
	}
	isRight := func(caller *contract.Client, reads func(i int) bool) {
		t.Helper()
		want, got := map[string]string{}, map[string]string{}
		for i, content := range holds {
			if content != "" && reads(i) {
				want[name(i)] = contract.BlobID(content)
			}
		}
		export, err := caller.Export(t.Context(), "leftpad")
		require.NoError(t, err)
		require.False(t, export.Closing.Partial, "%+v", export.Closing)
		for _, file := range export.Files {
			got[file.Repo] = file.Blob
		}
		require.Equal(t, want, got)
		require.Len(t, export.Files, len(want))
		page, err := caller.Search(t.Context(), contract.Search{Query: "leftpad", MaxLocations: 10_000, TimeoutMS: longestTimeout})
		require.NoError(t, err)
		clear(got)
		for _, result := range page.Results {
			for _, location := range result.Locations {
				got[location.Repo] = result.Blob
			}
		}
		require.Equal(t, want, got)
	}

	change("first", func(int) string { return original })
	const theirs = 1001
	require.NoError(t, tr.admin.PatchRepo(t.Context(), name(theirs), contract.Patch{"readers": []string{"user:one"}}))
	for i := 0; i < repos; i += 50 {
		require.NoError(t, tr.admin.PatchRepo(t.Context(), name(i), contract.Patch{"public": true}))
	}
	one := tr.signIn("one")
	allAreRight := func() {
		t.Helper()
		isRight(tr.admin, func(int) bool { return true })
		isRight(one, func(i int) bool { return i == theirs || i%50 == 0 })
	}
	allAreRight()
	for round, next := range []func(i int) string{
		func(i int) string {
			return []string{original, "", "leftpad patched\n", original, original, original, original}[i%7]
		},
		func(i int) string { return map[bool]string{true: original}[i == theirs] },
		func(i int) string { return map[bool]string{true: original}[i%11 == 1] },
	} {
		change(fmt.Sprint("round", round), next)
		allAreRight()
		// Let what died be merged away, then rebuild a process from the checkpoints.
		tr.survives(tr.diskFrom("empty the disk of", t.TempDir()), tr.Members(harness.Shard)[round], snapshotAge+brief)
		allAreRight()
	}
	empties, err := tr.admin.Export(t.Context(), "org:copies path:__init__.py")
	require.NoError(t, err)
	require.Equal(t, repos*emptyEach, len(empties.Files))
	tr.end()
}

func errorOf[T any](_ T, err error) error { return err }

func TestAForcePushThatRewritesAMonorepo(t *testing.T) {
	const files, sampled = 25_000, 25_000 / 50
	tr := begin(t, 52, redundant())
	tr.push(spread("big/mono", "version0", files))
	tr.finds("version0 path:dir7/", sampled)

	var newest atomic.Int64
	stop := tr.meanwhile(func(ctx context.Context) error {
		page, err := tr.search(ctx, "version repo:big/mono path:dir7/")
		if err != nil {
			return nil //nolint:nilerr // A fault may cost an answer.
		}
		commit := page.Commits["big/mono"]
		for _, result := range page.Results {
			if result.Lines[0].Text != commit || result.Locations[0].Commit != commit {
				return fmt.Errorf("%+v is in an answer at %s", result, commit)
			}
		}
		version := int64(commit[len(commit)-1] - '0')
		if version < newest.Swap(version) || !page.Partial && len(page.Results) != sampled {
			return fmt.Errorf("%d results at %s, with %+v", len(page.Results), commit, page.Coverage)
		}
		return nil
	})

	gateway := tr.Members(harness.Gateway)[0]
	for i, victim := range []func() *harness.Member{
		func() *harness.Member { return gateway },
		func() *harness.Member { return tr.Members(harness.Shard)[0] },
		func() *harness.Member { return tr.Leader(harness.Catalog) },
	} {
		m, version := victim(), fmt.Sprint("version", i+1)
		push := spread("big/mono", version, files)
		push.Base = new(fmt.Sprint("version", i))
		// The first kill comes in the middle of the upload, and the second between the
		// acknowledgement and the switch.
		body, writer := io.Pipe()
		go func() { _, _ = gateway.Admin.Do(t.Context(), http.MethodPost, "/api/v1/push", body, nil) }()
		half := push.Body()[:len(push.Body())/2]
		require.NoError(t, errorOf(writer.Write(half)))
		tr.note("kill %s, twice", m.Name)
		m.Kill()
		writer.CloseWithError(os.ErrClosed)
		m.Start()
		tr.AwaitHealthy()

		m = victim()
		tr.push(push)
		m.Kill()
		tr.finds(version+" path:dir7/", sampled)
		m.Start()
		tr.AwaitHealthy()
	}
	stop()

	tr.push(contract.Push{Repo: "big/mono", Commit: "small", Base: new("version3"), Files: []contract.File{{Path: "dir7/f7.go", Delete: true}}})
	tr.finds("version repo:big/mono path:dir7/", sampled-1)
	export, err := tr.admin.Export(t.Context(), "repo:big/mono")
	require.NoError(t, err)
	require.Equal(t, files-1, len(export.Files))
	tr.end()
}
