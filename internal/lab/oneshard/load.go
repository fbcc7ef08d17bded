package oneshard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

const (
	// pushGap gives one shard of 2,000 its share of 500 pushes a second, of 7 files each.
	pushGap = time.Second * 2000 / (500 * 7)
	// pushedRepo is private, so that pushes make work for the shard and change no answer.
	pushedRepo = "lab/pushed"
	// pushedPaths makes later pushes replace files.
	pushedPaths = 200
)

// Load pushes each repository that isn't there yet, with so many forks, of which every second is private.
// It returns once the shard has finished merging.
func Load(ctx context.Context, cluster *load.Cluster, repos []Repo, forks, concurrency int) (*api.Status, error) {
	err := load.Each(ctx, concurrency, load.Range(len(repos)), func(ctx context.Context, i int) error {
		var contents, references []api.PushLine
		err := repos[i].Each(ctx, func(path string, content []byte) {
			contents = append(contents, api.PushLine{PathBase64: []byte(path), ContentBase64: append([]byte{}, content...)})
			references = append(references, api.PushLine{PathBase64: []byte(path), Blob: load.BlobID(content)})
		})
		if err == nil {
			const mostStars, steps = 100_000, 17
			err = importRepo(ctx, cluster, repos[i].Name, api.RepoSettings{Public: true, Stars: mostStars >> (i % steps)}, contents)
		}
		for fork := 0; fork < forks && err == nil; fork++ {
			name := fmt.Sprintf("fork%d-%s", fork, repos[i].Name)
			settings := api.RepoSettings{Public: fork%2 == 0, Fork: true}
			err = importRepo(ctx, cluster, name, settings, references)
			if api.HasCode(err, api.CodeMissingBlobs) { // The shard was too busy to say in time that it has them.
				err = importRepo(ctx, cluster, name, settings, contents)
			}
		}
		if err != nil {
			return fmt.Errorf("loading %s: %w", repos[i].Name, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return cluster.Settle(ctx, true)
}

func importRepo(ctx context.Context, cluster *load.Cluster, name string, settings api.RepoSettings, files []api.PushLine) error {
	state, err := cluster.Repo(ctx, name)
	if err != nil {
		return err
	}
	if state.AcknowledgedCommit == "" {
		if err := cluster.PutRepo(ctx, name, settings); err != nil {
			return err
		}
		if err := push(ctx, cluster, api.PushHeader{Repo: name, Commit: "first", Full: true}, files); err != nil {
			return err
		}
	}
	// A push waits only so long, and forks can name only blobs that are searchable.
	for {
		state, err := cluster.Repo(ctx, name)
		if err != nil || state.IndexedCommit != "" {
			return err
		}
		if !wait.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
}

func push(ctx context.Context, cluster *load.Cluster, header api.PushHeader, files []api.PushLine) error {
	header.Files = len(files)
	lines := func(yield func(api.PushLine, error) bool) {
		for _, file := range files {
			if !yield(file, nil) {
				return
			}
		}
	}
	return cluster.Admin(ctx, func(ctx context.Context, server *client.Client) error {
		_, err := server.Push(ctx, client.Push{Header: header, Lines: lines, Wait: true})
		return err
	})
}

// keepPushing sends a shard's share of the peak's pushes until ctx ends, and returns how many.
func keepPushing(ctx context.Context, cluster *load.Cluster, texts queries.Source) (pushes int, err error) {
	if err := cluster.PutRepo(ctx, pushedRepo, api.RepoSettings{}); err != nil {
		return 0, err
	}
	random, began := rand.New(rand.NewPCG(rand.Uint64(), 0)), time.Now()
	var base *string
	for ; wait.Sleep(ctx, time.Until(began.Add(time.Duration(pushes)*pushGap))); pushes++ {
		commit := fmt.Sprintf("%x", random.Uint64())
		file := api.PushLine{Path: fmt.Sprintf("src/%d.c", pushes%pushedPaths), ContentBase64: append([]byte(commit+"\n"), texts(random)...)}
		err := push(ctx, cluster, api.PushHeader{Repo: pushedRepo, Commit: commit, Base: base, Full: base == nil}, []api.PushLine{file})
		if err != nil && ctx.Err() == nil {
			return pushes, fmt.Errorf("pushing: %w", err)
		}
		base = &commit
	}
	return pushes, nil
}
