package oneshard

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/load"
)

// Load brings a cluster to the host's state: it imports what isn't there yet, pushes the changes that age it, and
// closes repositories. It holds so many sources in memory at once. A repository's commit is its age, in parts of 1,000.
func (h Host) Load(ctx context.Context, cluster *load.Cluster, concurrency int) error {
	for _, name := range h.Closed {
		if !slices.ContainsFunc(h.Sources, func(source Repo) bool { return source.Name == name }) {
			return fmt.Errorf("%s can't turn private, since it isn't among the repositories", name)
		}
	}
	return load.Each(ctx, concurrency, slices.Values(h.Sources), func(ctx context.Context, source Repo) error {
		err := h.loadSource(ctx, cluster, source)
		if err == nil {
			err = h.setVisibility(ctx, cluster, source.Name)
		}
		if err != nil {
			return fmt.Errorf("loading %s: %w", source.Name, err)
		}
		return nil
	})
}

func (h Host) loadSource(ctx context.Context, cluster *load.Cluster, source Repo) error {
	const privateAtOnce = 32
	last := source.Name
	if h.Forks > 0 {
		last, _ = fork(source.Name, h.Forks-1)
	}
	state, err := cluster.Repo(ctx, last)
	if err != nil || state.IndexedCommit == strconv.Itoa(h.DeadPerMille) {
		return err
	}
	byRepo := map[string][]hostedFile{}
	collect := func(f hostedFile) { byRepo[f.repo] = append(byRepo[f.repo], f) }
	err = deal(ctx, source, collect)
	if err != nil {
		return err
	}
	public := byRepo[source.Name]
	delete(byRepo, source.Name)
	err = load.Each(ctx, privateAtOnce, maps.Values(byRepo), func(ctx context.Context, files []hostedFile) error {
		return h.loadRepo(ctx, cluster, files[0].repo, files[0].settings(), files)
	})
	if err == nil {
		err = h.loadRepo(ctx, cluster, source.Name, hostedFile{repo: source.Name}.settings(), public)
	}
	for n := 0; n < h.Forks && err == nil; n++ {
		name, settings := fork(source.Name, n)
		err = h.loadRepo(ctx, cluster, name, settings, public)
	}
	return err
}

func (h Host) loadRepo(ctx context.Context, cluster *load.Cluster, name string, settings api.RepoSettings, files []hostedFile) error {
	state, err := cluster.Repo(ctx, name)
	if err != nil {
		return err
	}
	commit := state.AcknowledgedCommit
	if commit == "" {
		commit = "0"
		if err := cluster.PutRepo(ctx, name, settings); err != nil {
			return err
		}
		lines := make([]api.PushLine, len(files))
		for i, f := range files {
			lines[i] = contentLine(f.path, f.content)
		}
		if err := publish(ctx, cluster, api.PushHeader{Repo: name, Commit: commit, Full: true}, lines, settings.Fork); err != nil {
			return err
		}
	}
	age, err := strconv.Atoi(commit)
	if err != nil || age > h.DeadPerMille {
		return fmt.Errorf("%s is at commit %q, from which no push leads to %d dead files in 1,000", name, commit, h.DeadPerMille)
	}
	if age == h.DeadPerMille {
		return nil
	}
	header := api.PushHeader{Repo: name, Commit: strconv.Itoa(h.DeadPerMille), Base: &commit}
	return publish(ctx, cluster, header, changes(files, age, h.DeadPerMille), settings.Fork)
}

func contentLine(path string, content []byte) api.PushLine {
	if content == nil {
		content = []byte{}
	}
	return api.PushLine{PathBase64: []byte(path), ContentBase64: content}
}

// changes returns what happens to files between two ages.
func changes(files []hostedFile, from, to int) (lines []api.PushLine) {
	for _, f := range files {
		switch fate := f.fateAt(to); fate {
		case f.fateAt(from):
		case deleted:
			lines = append(lines, api.PushLine{PathBase64: []byte(f.path), Delete: true})
		default:
			lines = append(lines, contentLine(f.path, f.rewrittenContent()))
		}
	}
	return lines
}

// publish pushes lines, and waits until they are searchable. A fork names its parent's blobs.
func publish(ctx context.Context, cluster *load.Cluster, header api.PushHeader, lines []api.PushLine, isFork bool) error {
	sent := slices.Clone(lines)
	for i, line := range lines {
		if isFork && !line.Delete {
			sent[i] = api.PushLine{PathBase64: line.PathBase64, Blob: load.BlobID(line.ContentBase64)}
		}
	}
	err := push(ctx, cluster, header, sent)
	if api.HasCode(err, api.CodeMissingBlobs) { // The shard was too busy to say in time that it has them.
		err = push(ctx, cluster, header, lines)
	}
	if err != nil {
		return err
	}
	// A push waits only so long, and forks can name only blobs that are searchable.
	for {
		state, err := cluster.Repo(ctx, header.Repo)
		if err != nil || state.IndexedCommit == header.Commit {
			return err
		}
		if !wait.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
}

// setVisibility closes a source's public repository and forks, or opens them again.
func (h Host) setVisibility(ctx context.Context, cluster *load.Cluster, source string) error {
	names := []string{source}
	for n := range h.Forks {
		if name, settings := fork(source, n); settings.Public {
			names = append(names, name)
		}
	}
	public := !slices.Contains(h.Closed, source)
	return cluster.Admin(ctx, func(ctx context.Context, server *client.Client) error {
		for _, name := range names {
			state, err := server.Repo(ctx, name)
			if err == nil && state.Public != public {
				err = server.PatchRepo(ctx, name, api.RepoPatch{Public: &public})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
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
