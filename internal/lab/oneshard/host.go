package oneshard

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/api"
)

const (
	// A shard of 2,000 has only a few files of each repository. So private code comes in repositories of privateFiles.
	privateFiles, privatePercent = 100, 30
	// Each private repository has one of so many members as a reader. In a full shard, that gives each about 600 files.
	members, memberFiles = 500, 600
	// LargeReader is the user who reads one private repository in largeShare.
	LargeReader = "large"
	largeShare  = 18
	// One fork in privateForks is private, and has a reader who never searches.
	privateForks = 4
)

func member(n uint64) string { return memberNumbered(n % members) }

func memberNumbered(n uint64) string { return fmt.Sprint("member-", n) }

// Host says how source repositories become those of a code host, and what has happened to them since.
// All of it follows from names and paths, so the loader and the judge agree without keeping anything.
//
// A source's files are dealt in runs of privateFiles. Some runs become private repositories, and the
// rest together a public one, with forks. Age changes a file in its repository and in all the forks.
type Host struct {
	Sources []Repo
	Forks   int
	// DeadPerMille is the share of files that pushes have changed. Half were deleted, and half rewritten.
	DeadPerMille int
	// Closed names the sources whose public repository has turned private, with its forks.
	Closed []string
}

// hostedFile is a file as it was first pushed.
type hostedFile struct {
	repo, path string
	content    []byte
	// readers are nil if the repository was public.
	readers []string
}

// deal passes on a source's files.
func deal(ctx context.Context, source Repo, each func(hostedFile)) error {
	count := 0
	return source.Each(ctx, func(path string, content []byte) {
		f := hostedFile{repo: source.Name, path: path, content: content}
		name := fmt.Sprintf("private%d-%s", count/privateFiles, source.Name)
		count++
		if hash := xxhash.Sum64String(name); hash%100 < privatePercent {
			// The second reader gives each repository a reader list of its own.
			f.repo, f.readers = name, []string{member(hash >> 8), fmt.Sprintf("owner-%x", hash)}
			if hash>>32%largeShare == 0 {
				f.readers = append(f.readers, LargeReader)
			}
		}
		each(f)
	})
}

// fate is what age does to a file.
type fate int

const (
	untouched fate = iota
	deleted
	rewritten
)

func (f hostedFile) fateAt(deadPerMille int) fate {
	switch hash := xxhash.Sum64String(f.path); {
	case int(hash%1000) >= deadPerMille:
		return untouched
	case hash>>32%2 == 0:
		return deleted
	}
	return rewritten
}

func (f hostedFile) rewrittenContent() []byte { return slices.Concat(f.content, []byte("\nedited\n")) }

// eachFile passes on a source's files as they are now. Forks have nothing that their parent lacks.
func (h Host) eachFile(ctx context.Context, source Repo, each func(hostedFile)) error {
	return deal(ctx, source, func(f hostedFile) {
		if slices.Contains(h.Closed, f.repo) {
			f.readers = []string{}
		}
		switch f.fateAt(h.DeadPerMille) {
		case untouched:
			each(f)
		case rewritten:
			f.content = f.rewrittenContent()
			each(f)
		case deleted:
		}
	})
}

func (f hostedFile) isReadableBy(user string) bool {
	return f.readers == nil || slices.Contains(f.readers, user)
}

// settings returns those that the file's repository began with.
func (f hostedFile) settings() api.RepoSettings {
	const mostStars, steps = 100_000, 17
	if f.readers == nil {
		return api.RepoSettings{Public: true, Stars: mostStars >> (xxhash.Sum64String(f.repo) % steps)}
	}
	var settings api.RepoSettings
	for _, user := range f.readers {
		settings.Readers = append(settings.Readers, "user:"+user)
	}
	return settings
}

// fork returns the name and the first settings of a public repository's nth fork.
func fork(repo string, n int) (string, api.RepoSettings) {
	name := fmt.Sprintf("fork%d-%s", n, repo)
	if n%privateForks == 1 {
		return name, api.RepoSettings{Fork: true, Readers: []string{fmt.Sprintf("user:owner-%x", xxhash.Sum64String(name))}}
	}
	return name, api.RepoSettings{Fork: true, Public: true}
}
