package load

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/corpus"
)

// minReferredBytes is how much duplicate content pays for asking shards whether they have it.
const minReferredBytes = 16 << 10

// Host is a cluster, and the corpus that is in it or is going in.
type Host struct {
	*Cluster
	Corpus *corpus.Corpus
	// Judge, if set, checks answers in place of Check. It is for shards that don't hold the corpus.
	Judge func(*Search, *api.SearchResponse) error

	// uploaded counts the content bytes sent, retries included.
	uploaded atomic.Int64
	ids      blobIDs
	// TokenFile, unless it is empty, keeps the users' tokens from one run to the next.
	TokenFile string
	// missing counts the repositories from the first that a load left out when its time was up. Any of those may be absent.
	missing int
}

// Loaded returns how many of the corpus's first repositories the cluster has. Traffic keeps to those.
func (h *Host) Loaded() int { return h.Corpus.Repos - h.missing }

// Push is a commit of generated files.
type Push struct {
	Header api.PushHeader
	Files  iter.Seq[corpus.File]
	// Refer holds the ids of the blobs to name instead of sending.
	Refer map[corpus.Blob]string
	Wait  bool
}

// Pushed is an acknowledgement.
type Pushed struct {
	Searchable bool
	// Uploaded is when the last line of the attempt that succeeded was written.
	Uploaded time.Time
}

// Push sends a commit until it is acknowledged or refused for good.
func (h *Host) Push(ctx context.Context, push Push) (Pushed, error) {
	var pushed Pushed
	lines := func(yield func(api.PushLine, error) bool) {
		var content []byte
		for file := range push.Files {
			line := api.PushLine{Path: file.Path, Delete: file.Deleted, Blob: push.Refer[file.Blob]}
			if !line.Delete && line.Blob == "" {
				content = h.Corpus.Append(content[:0], file.Blob)
				h.uploaded.Add(int64(len(content)))
				if utf8.Valid(content) {
					line.Content = new(string(content))
				} else {
					line.ContentBase64 = content
				}
			}
			if !yield(line, nil) {
				return
			}
		}
		pushed.Uploaded = time.Now()
	}
	err := h.Admin(ctx, func(ctx context.Context, server *client.Client) error {
		answer, err := server.Push(ctx, client.Push{Header: push.Header, Lines: lines, Wait: push.Wait})
		pushed.Searchable = err == nil && answer.Searchable
		return err
	})
	return pushed, err
}

// Revise returns the push that takes a repository to a revision, from the one before.
func Revise(repo *corpus.Repo, revision int) Push {
	files, count := repo.Change(revision)
	return Push{Files: files, Header: api.PushHeader{
		Repo: repo.Name, Commit: corpus.Commit(revision), Base: new(corpus.Commit(revision - 1)),
		Full: repo.Name == corpus.MonorepoName, Files: count,
	}}
}

// Revision returns the last revision of a repository that was acknowledged.
func (h *Host) Revision(ctx context.Context, name string) (int, error) {
	state, err := h.Repo(ctx, name)
	if err != nil {
		return 0, err
	}
	if state.AcknowledgedCommit == "" {
		return 0, fmt.Errorf("%s isn't loaded; run spur-lab corpus load to its end", name)
	}
	return corpus.Revision(state.AcknowledgedCommit)
}

// Import creates a repository with its revision 0, naming duplicates instead of sending them where it can.
func (h *Host) Import(ctx context.Context, repo *corpus.Repo) error {
	all := repo.Settings()
	settings := &api.FirstSettings{Public: all.Public, Readers: all.Readers, Stars: all.Stars, Fork: all.Fork, Archived: all.Archived}
	push := Push{
		Header: api.PushHeader{Repo: repo.Name, Commit: corpus.Commit(0), Base: new(""), Full: true, Files: repo.Len(), Settings: settings},
		Files:  repo.Files(), Refer: h.duplicates(repo),
	}
	// A fork's origin is nearly always there, so it isn't worth asking first.
	return h.pushReferring(ctx, push, !repo.Fork())
}

// PushLacking is Push, but sends only the content that the cluster says it lacks.
func (h *Host) PushLacking(ctx context.Context, push Push) error {
	push.Refer = map[corpus.Blob]string{}
	for file := range push.Files {
		push.Refer[file.Blob] = h.ids.of(h.Corpus, file.Blob)
	}
	return h.pushReferring(ctx, push, true)
}

// pushReferring is Push, but sends the content of each blob that it can't name. With ask, it finds those out first.
func (h *Host) pushReferring(ctx context.Context, push Push, ask bool) error {
	for {
		if ask {
			if err := h.dropMissing(ctx, push.Refer); err != nil {
				return err
			}
		}
		_, err := h.Push(ctx, push)
		if !api.HasCode(err, api.CodeMissingBlobs) || len(push.Refer) == 0 {
			return err
		}
		if ask { // Shards have gone silent since they were asked.
			clear(push.Refer)
		}
		ask = true
	}
}

func (h *Host) duplicates(repo *corpus.Repo) map[corpus.Blob]string {
	ids, bytes := map[corpus.Blob]string{}, 0
	for file := range repo.Files() {
		if file.Shared && file.Blob.Size > 0 {
			ids[file.Blob] = h.ids.of(h.Corpus, file.Blob)
			bytes += file.Blob.Size
		}
	}
	if bytes < minReferredBytes {
		return nil
	}
	return ids
}

func (h *Host) dropMissing(ctx context.Context, ids map[corpus.Blob]string) error {
	return h.Admin(ctx, func(ctx context.Context, server *client.Client) error {
		missing, err := server.MissingBlobs(ctx, slices.Collect(maps.Values(ids)))
		slices.Sort(missing)
		maps.DeleteFunc(ids, func(_ corpus.Blob, id string) bool {
			_, found := slices.BinarySearch(missing, id)
			return found
		})
		return err
	})
}
