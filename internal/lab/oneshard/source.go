// Package oneshard measures one shard process, by asking it what a gateway would ask its part of 2,000 shards.
//
// The cluster around it has only that process. Content goes in through the public API, and searches go
// straight to the shard process. The judge reads the content again, and shares only the classifier of languages with Spur.
package oneshard

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/spur-search/spur/internal/lab/bench"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/queries"
)

// generatedRepoBytes is about the mean of the real repositories.
const generatedRepoBytes = 100 << 20

// Repo is a repository whose files can be read any number of times.
type Repo struct {
	Name string
	// Each passes on every file. The content is the callee's to keep.
	Each func(ctx context.Context, file func(path string, content []byte)) error
}

// GitRepos lists the git repositories at dir/OWNER/NAME, which may be bare.
func GitRepos(dir string) ([]Repo, error) {
	names, err := fs.Glob(os.DirFS(dir), "*/*")
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("%s has no repository at OWNER/NAME", dir)
	}
	repos := make([]Repo, len(names))
	for i, name := range names {
		repos[i] = Repo{name, func(ctx context.Context, file func(string, []byte)) error {
			return bench.ReadHead(ctx, filepath.Join(dir, name), file)
		}}
	}
	return repos, nil
}

// GeneratedRepos returns about so many bytes of distinct files. Each repository holds many of the generator's as folders.
func GeneratedRepos(model *corpus.Model, seed uint64, bytes int64) ([]Repo, error) {
	c, err := corpus.New(model, corpus.Spec{Seed: seed, Repos: 2_000_000, MeanFiles: 300})
	if err != nil {
		return nil, err
	}
	count := int((bytes + generatedRepoBytes - 1) / generatedRepoBytes)
	repos := make([]Repo, count)
	for i := range repos {
		repos[i] = Repo{fmt.Sprintf("generated/part-%d", i), func(ctx context.Context, file func(string, []byte)) error {
			left := bytes / int64(count)
			for index := i; left > 0 && ctx.Err() == nil; index += count {
				project := c.Repo(index)
				for n := 0; n < project.OwnLen() && left > 0 && !project.Fork(); n++ {
					content := c.Append(nil, project.File(n).Blob)
					file(project.Name+"/"+project.File(n).Path, content)
					left -= int64(len(content))
				}
			}
			return ctx.Err()
		}}
	}
	return repos, nil
}

// Texts reads repositories into memory, as a source of terms and of pushed files. Each repository is drawn from equally often.
func Texts(ctx context.Context, repos []Repo) (queries.Source, error) {
	const longest = 32 << 10
	var all [][][]byte
	for _, repo := range repos {
		var texts [][]byte
		err := repo.Each(ctx, func(_ string, content []byte) {
			if text := bench.Decode(content[:min(len(content), longest)]); len(text) > 0 {
				texts = append(texts, slices.Clip(text))
			}
		})
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", repo.Name, err)
		}
		if len(texts) == 0 {
			return nil, fmt.Errorf("%s has no text", repo.Name)
		}
		all = append(all, texts)
	}
	return func(random *rand.Rand) []byte { return pick(random, pick(random, all)) }, nil
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }
