package oneshard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

const (
	// pushGap gives one shard of 2,000 its share of 500 pushes a second, of 7 files each.
	pushGap = time.Second * 2000 / (500 * 7)
	// pushedPaths makes later pushes replace files.
	pushedPaths = 50
)

// The repositories that are pushed to during a run.
var pushedPublic, pushedPrivate = hostedFile{repo: "lab/public"}, hostedFile{repo: "lab/private", readers: []string{LargeReader}}

// pusher sends a shard's share of the peak's pushes.
type pusher struct {
	cluster *load.Cluster
	texts   queries.Source
	// commits has each repository's last.
	commits map[string]string
	// sent has every file that a search may have seen.
	sent []hostedFile
}

// newPusher empties the repositories of what earlier runs pushed.
func newPusher(ctx context.Context, cluster *load.Cluster, texts queries.Source) (*pusher, error) {
	p := &pusher{cluster: cluster, texts: texts, commits: map[string]string{}}
	for _, to := range []hostedFile{pushedPublic, pushedPrivate} {
		if err := cluster.PutRepo(ctx, to.repo, to.settings()); err != nil {
			return nil, err
		}
		p.commits[to.repo] = fmt.Sprintf("%x", rand.Uint64())
		if err := publish(ctx, cluster, api.PushHeader{Repo: to.repo, Commit: p.commits[to.repo], Full: true}, nil, false); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// run sends the share of so many shards, until ctx ends.
func (p *pusher) run(ctx context.Context, shards int) error {
	random, began := rand.New(rand.NewPCG(rand.Uint64(), 0)), time.Now()
	for wait.Sleep(ctx, time.Until(began.Add(time.Duration(len(p.sent))*pushGap/time.Duration(shards)))) {
		f := pushedPublic
		if random.IntN(100) < privatePercent {
			f = pushedPrivate
		}
		base, commit := p.commits[f.repo], fmt.Sprintf("%x", random.Uint64())
		f.path, f.content = fmt.Sprintf("src/%d.c", random.IntN(pushedPaths)), append([]byte(commit+"\n"), p.texts(random)...)
		p.sent, p.commits[f.repo] = append(p.sent, f), commit
		err := push(ctx, p.cluster, api.PushHeader{Repo: f.repo, Commit: commit, Base: &base}, []api.PushLine{contentLine(f.path, f.content)})
		if err != nil && ctx.Err() == nil {
			return fmt.Errorf("pushing: %w", err)
		}
	}
	return nil
}
