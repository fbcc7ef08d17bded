package load

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/corpus"
)

// manifestRepo records in the cluster which corpus it holds. The record is the
// repository's commit, because that can be read while no shard is up.
const manifestRepo = "spur-lab/manifest"

func manifestOf(c *corpus.Corpus) string {
	return fmt.Sprintf(manifestFormat, c.Seed, c.Repos, c.MeanFiles, c.MonorepoFiles, c.MonorepoFileBytes, c.Fingerprint)
}

const manifestFormat = "seed-%d.repos-%d.files-%d.monorepo-%dx%d.source-%s"

// claim records the corpus in the cluster, unless it already holds another.
func (h *Host) claim(ctx context.Context) error {
	manifest := manifestOf(h.Corpus)
	err := h.Admin(ctx, func(ctx context.Context, server *client.Client) error {
		_, err := server.Push(ctx, client.Push{Header: api.PushHeader{Repo: manifestRepo, Commit: manifest, Base: new(""), Full: true}})
		return err
	})
	if !api.HasCode(err, api.CodeBaseMismatch) {
		return err
	}
	held, err := h.Repo(ctx, manifestRepo)
	if err == nil && held.AcknowledgedCommit != manifest {
		return fmt.Errorf("the cluster holds the corpus %q, not %q; give every part the same flags and source", held.AcknowledgedCommit, manifest)
	}
	return err
}

// Open returns a cluster with the corpus that was loaded into it.
func Open(ctx context.Context, cluster *Cluster, model *corpus.Model) (*Host, error) {
	held, err := cluster.Repo(ctx, manifestRepo)
	if err != nil {
		return nil, err
	}
	var spec corpus.Spec
	var source string
	_, err = fmt.Sscanf(held.AcknowledgedCommit, manifestFormat,
		&spec.Seed, &spec.Repos, &spec.MeanFiles, &spec.MonorepoFiles, &spec.MonorepoFileBytes, &source)
	if err != nil {
		return nil, errors.New("the cluster holds no generated corpus, or the token isn't the admin's; run spur-lab corpus load first")
	}
	if source != model.Fingerprint {
		return nil, fmt.Errorf("the corpus was learned from source with fingerprint %q, and this source has %q; give the same --source", source, model.Fingerprint)
	}
	c, err := corpus.New(model, spec)
	if err != nil {
		return nil, err
	}
	h := &Host{Cluster: cluster, Corpus: c}
	return h, h.readEnds(ctx)
}

// endRepo records, as its commit, the first repository that one part of a load left out.
func endRepo(part int) string { return fmt.Sprint("spur-lab/end-of-part-", part) }

// recordEnd takes the corpus's number of repositories for a part that is whole.
func (h *Host) recordEnd(ctx context.Context, part Part, end int) error {
	return h.Admin(ctx, func(ctx context.Context, server *client.Client) error {
		_, err := server.Push(ctx, client.Push{Header: api.PushHeader{Repo: endRepo(part.index), Commit: strconv.Itoa(end), Full: true}})
		return err
	})
}

// readEnds sets missing. Only a load with a limit on its time records ends, and then every part does.
func (h *Host) readEnds(ctx context.Context) error {
	for part := 0; ; part++ {
		held, err := h.Repo(ctx, endRepo(part))
		if err != nil || held.AcknowledgedCommit == "" {
			return err
		}
		end, err := strconv.Atoi(held.AcknowledgedCommit)
		if err != nil || end < 1 {
			return fmt.Errorf("part %d of the load ended at repository %q; run spur-lab corpus load again", part, held.AcknowledgedCommit)
		}
		h.missing = max(h.missing, h.Corpus.Repos-end)
	}
}
